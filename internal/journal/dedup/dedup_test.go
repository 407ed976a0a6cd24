package dedup

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

// makeJournal returns mutations of Writers, of HTTP clients, and of single requests whose attempts have different numbers.
func makeJournal(random *rand.Rand) (journaled []Mark) {
	const producerCount, recordCount = 6, 16
	var newest [producerCount]Mark
	for sequence := range uint64(recordCount) {
		producer := random.Uint64N(producerCount)
		mark := newest[producer]
		mark.Producer, mark.Position = producer, cluster.Position{Epoch: 1, Sequence: sequence + 1}
		switch producer % 3 {
		case 0:
			mark.Number++
		case 1:
			if mark.Index++; mark.Digest == 0 || random.IntN(2) == 0 {
				mark.Number, mark.Index, mark.Digest = mark.Number+1+random.Uint64N(4), 1, 7
			}
		default:
			mark.Number, mark.Index = producer+random.Uint64N(4), mark.Index+1
		}
		newest[producer], journaled = mark, append(journaled, mark)
	}
	return journaled
}

func TestOutcomeIsNeverWrongAfterMergesInAnyOrder(t *testing.T) {
	outcomeCounts := map[Outcome]int{}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		journaled := makeJournal(random)
		var table Table
		for _, index := range random.Perm(len(journaled)) {
			limits := Limits{WriterCount: 1 + random.IntN(3), RequestCount: 1 + random.IntN(8), PresentNumber: random.Uint64N(16)}
			decoded, err := Decode(table.Merge(Table{Marks: journaled[index : index+1]}, limits).Encode())
			require.NoError(t, err)
			table = decoded.Merge(Table{}, NoLimits)
		}
		for _, mutation := range journaled {
			mutation.Position.Sequence = random.Uint64N(mutation.Position.Sequence)
			if mutation.hasSingleRequest() {
				mutation.Number = mutation.Producer
			}
			actual := table.FindOutcome(mutation)
			require.NotEqual(t, NotStored, actual, "seed=%d", seed)
			require.True(t, table.GetBounds().Covers(mutation), "seed=%d", seed)
			outcomeCounts[actual]++

			if mutation.IsRequest() {
				mutation.Index += 100
				require.NotEqual(t, Stored, table.FindOutcome(mutation), "seed=%d", seed)
			}
			mutation.Number, mutation.Position.Epoch = 1000, 2
			require.Equal(t, NotStored, table.FindOutcome(mutation), "seed=%d", seed)
		}
	}
	require.Positive(t, outcomeCounts[Stored])
	require.Positive(t, outcomeCounts[Unknown])
}

func TestEvictionFollowsTheJournal(t *testing.T) {
	earlier := Mark{Producer: 1, Number: 20, Index: 1, Position: cluster.Position{Sequence: 1}}
	later := Mark{Producer: 2, Number: 10, Index: 1, Position: cluster.Position{Sequence: 2}}
	for presentNumber, expected := range map[uint64]Mark{20: later, 19: earlier} {
		actual := Table{Marks: []Mark{earlier, later}}.Merge(Table{}, Limits{RequestCount: 1, PresentNumber: presentNumber})
		require.Equal(t, []Mark{expected}, actual.Marks, "presentNumber=%d", presentNumber)
	}
}

func TestCacheEvictsUnchangedMarks(t *testing.T) {
	const idle, active, future = 1, 2, 3
	var cache Cache
	for producer, number := range map[uint64]uint64{idle: 10, active: 11, future: 99} {
		cache.AddMark(Mark{Producer: producer, Number: number, Index: 1})
	}
	cache.EvictPrevious(50)
	cache.AddMark(Mark{Producer: active, Number: 5, Index: 2})
	cache.AddMark(Mark{Producer: 4, Number: 12, Index: 1})
	cache.EvictPrevious(50)
	require.Equal(t, Bounds{MinRequestNumber: 11}, cache.GetEvicted())
	_, isFound := cache.FindMark(future)
	require.True(t, isFound)
	actual, _ := cache.FindMark(active)
	require.Equal(t, Mark{Producer: active, Number: 11, Index: 2}, actual)
}

func TestSummaryEncoding(t *testing.T) {
	// A Writer, the size of the requests, their minimum number, and one request, as release 0.4.0 stores them.
	released, err := hex.DecodeString("0100000000000000" + "0200000000000000" + "1c00000000000000" + "0000000000000000" +
		"0300000000000000" + "0400000000000000" + "0500000000000000" + "06000000")
	require.NoError(t, err)
	expected := Table{Marks: []Mark{{Producer: 1, Number: 2}, {Producer: 4, Number: 5, Index: 6}}, Evicted: Bounds{MinRequestNumber: 3}}
	require.Equal(t, released, expected.EncodeSummary())

	expected.Marks = append(expected.Marks, Mark{Producer: 7, Number: 8, Index: MaxIndex, Digest: 9})
	encoded := expected.EncodeSummary()
	var actual, truncated Table
	actual.AddSummaries(encoded, cluster.Position{})
	require.Equal(t, expected, actual)
	truncated.AddSummaries(encoded[:len(encoded)-1], cluster.Position{})
	require.EqualValues(t, uint64(math.MaxUint64), truncated.Evicted.MinRequestNumber)
}

func TestMarkWithoutADigestCoversNoNumberedRequest(t *testing.T) {
	forged, mutation := Mark{Producer: 1, Number: 5, Index: MaxIndex}, Mark{Producer: 1, Number: 6, Index: 1, Digest: 1}
	if actual := forged.FindOutcome(mutation); actual != NotStored {
		t.Errorf("the outcome is %v, expected NotStored", actual)
	}
}
