package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProducerLeavesSpaceOnlyToMuchLighterConnectedOnes(t *testing.T) {
	var table volumeTable
	addProducer := func(producer uint64, sizeBytes int64) *producerVolume {
		volume := table.addSession(producer)
		volume.sizeBytes += sizeBytes
		return volume
	}
	light, similar, heavy := addProducer(1, 16<<20), addProducer(2, 32<<20), addProducer(3, 1600<<20)
	table.decayVolumes()
	require.Zero(t, table.getReservedBytes(light))
	require.Zero(t, table.getReservedBytes(similar))
	require.EqualValues(t, 45<<20, table.getReservedBytes(heavy))
	require.True(t, table.isLight(similar))
	require.False(t, table.isLight(heavy))

	heavy.sessionCount--
	similar.sessionCount--
	table.decayVolumes()
	reconnected := addProducer(3, 0)
	require.Equal(t, light.sizeBytes, table.getReservedBytes(reconnected))

	for range 20 * volumeTicks {
		table.decayVolumes()
	}
	require.Zero(t, table.getReservedBytes(reconnected))
	require.NotContains(t, table.producers, uint64(2))
}
