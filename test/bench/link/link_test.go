package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/bench/workload"
)

// sendBurst returns the delay of each delivered one of packetCount simultaneous packets of 1,000 bytes.
func sendBurst(config workload.Link, packetCount int) (delaysMs []int64) {
	direction, now := shaper{config: config, random: rand.New(rand.NewPCG(1, 2))}, time.Now()
	for range packetCount {
		arrival, isDelivered := direction.schedulePacket(now, 1000)
		if isDelivered {
			delaysMs = append(delaysMs, arrival.Sub(now).Milliseconds())
		}
	}
	return delaysMs
}

func TestPacketsQueueForBandwidthUntilTheQueueIsFull(t *testing.T) {
	const millisecond = workload.Duration(time.Millisecond)
	actual := sendBurst(workload.Link{MegabitsPerSecond: 8, MaxQueueDelay: 2 * millisecond, Delay: 300 * millisecond}, 10)
	require.Equal(t, []int64{301, 302, 303}, actual)
}

func TestLossFractionOfThePacketsIsDropped(t *testing.T) {
	require.InDelta(t, 95_000, len(sendBurst(workload.Link{LossFraction: 0.05}, 100_000)), 300)
}
