package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestGenerationTableKeepsRecentProducersInBoundedMemory(t *testing.T) {
	const producerCount = 5*rememberedProducers + 1
	var table generationTable
	for producer := range uint64(producerCount) {
		require.NotNil(t, table.advanceGeneration(&pb.WriteHello{Producer: producer, Generation: 2}))
	}
	require.LessOrEqual(t, len(table.recent)+len(table.older), 2*rememberedProducers)
	for producer := uint64(producerCount - rememberedProducers); producer < producerCount; producer++ {
		require.Nil(t, table.advanceGeneration(&pb.WriteHello{Producer: producer, Generation: 1}))
	}
}
