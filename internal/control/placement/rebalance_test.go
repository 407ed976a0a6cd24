package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func findHighestNodeRate(state *cluster.State, rates []float32, omittedRange int) (highest float64) {
	sums := map[cluster.JournalID]float64{}
	for index, r := range state.Ranges {
		if index != omittedRange {
			sums[r.Owner] += float64(rates[index])
			highest = max(highest, sums[r.Owner])
		}
	}
	return highest
}

func TestPlacementKeysBalance(t *testing.T) {
	const nodeCount = 32
	for name, hotRate := range map[string]float32{"small keys": 0, "10,000 streams": 1.2e6, "hot key": 20e6} {
		t.Run(name, func(t *testing.T) {
			random, state := rand.New(rand.NewPCG(1, 2)), makeState(nodeCount, DefaultRangesPerNode)
			planner := Planner{PointsPerSecond: make([]float32, len(state.Ranges))}
			for range 1000 {
				planner.PointsPerSecond[1+random.IntN(len(state.Ranges)-1)] += float32(int64(600) << random.IntN(10))
			}
			mean := planner.sumRates() / nodeCount
			planner.PointsPerSecond[0] = hotRate
			before := findHighestNodeRate(state, planner.PointsPerSecond, 0)
			moveCount := rebalanceOnce(t, planner, state)
			after := findHighestNodeRate(state, planner.PointsPerSecond, 0)
			t.Logf("the busiest node has %.2f times the mean before and %.2f after %d moves", before/mean, after/mean, moveCount)
			require.Less(t, after, 1.12*mean)

			noisy := Planner{PointsPerSecond: slices.Clone(planner.PointsPerSecond)}
			for index := range noisy.PointsPerSecond {
				noisy.PointsPerSecond[index] *= 0.95 + 0.1*random.Float32()
			}
			require.Empty(t, noisy.Rebalance(state), "noise in the rates moves no range")
		})
	}
}

func BenchmarkPlans(b *testing.B) {
	for nodeCount, rangesPerNode := range map[int]int{64: 256, 256: 256, 1024: 128} {
		b.Run(fmt.Sprint("join/nodes=", nodeCount), func(b *testing.B) {
			state := makeState(nodeCount, rangesPerNode)
			for range nodeCount / 8 {
				addNode(state)
			}
			for b.Loop() {
				Planner{}.Rebalance(state)
			}
		})
		for name, lostCount := range map[string]int{"host": 4, "site": nodeCount / 2} {
			b.Run(fmt.Sprint(name, "/nodes=", nodeCount), func(b *testing.B) {
				state := makeState(nodeCount, rangesPerNode)
				for id := range cluster.JournalID(lostCount) {
					state.Journals[id+1].State = cluster.Sealed
				}
				for b.Loop() {
					Planner{}.Reassign(state, 0)
				}
			})
		}
	}
}
