package marks

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestOutcomeIsNeverWrongAfterMergesInAnyOrder(t *testing.T) {
	const producerCount, recordCount = 6, 12
	outcomeCounts := map[Outcome]int{}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var journaled []Mark
		var highestNumbers [producerCount]uint64
		for sequence := range uint64(recordCount) {
			producer := random.Uint64N(producerCount)
			highestNumbers[producer]++
			journaled = append(journaled, Mark{producer, highestNumbers[producer], cluster.Position{Epoch: 1, Sequence: sequence + 1}})
		}
		var table Table
		for _, index := range random.Perm(recordCount) {
			var err error
			table, err = Decode(table.Merge(Table{Marks: journaled[index : index+1]}, 1+random.IntN(producerCount)).Encode())
			require.NoError(t, err)
		}
		for _, mark := range journaled {
			sentAfter := cluster.Position{Epoch: 1, Sequence: random.Uint64N(mark.Position.Sequence)}
			actual := table.FindOutcome(mark.Producer, mark.Number, sentAfter)
			require.NotEqual(t, NotStored, actual, "seed=%d", seed)
			require.NotEqual(t, Stored, table.FindOutcome(mark.Producer, highestNumbers[mark.Producer]+1, sentAfter), "seed=%d", seed)
			require.Equal(t, NotStored, table.FindOutcome(mark.Producer, recordCount+1, cluster.Position{Epoch: 1, Sequence: recordCount}))
			outcomeCounts[actual]++
		}
	}
	require.Positive(t, outcomeCounts[Stored])
	require.Positive(t, outcomeCounts[Unknown])
}
