package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGenerationTableKeepsRecentProducersInBoundedMemory(t *testing.T) {
	const producerCount = 5*rememberedProducers + 1
	var table generationTable
	for producer := range uint64(producerCount) {
		require.True(t, table.advanceGeneration(producer, 2))
	}
	require.LessOrEqual(t, len(table.recent)+len(table.older), 2*rememberedProducers)
	for producer := uint64(producerCount - rememberedProducers); producer < producerCount; producer++ {
		require.False(t, table.advanceGeneration(producer, 1))
	}
}
