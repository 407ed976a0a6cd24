package placement

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// Rebalancing starts when the weight of a node deviates from the mean by
// triggerDeviation, and moves ranges until all are within targetDeviation.
const (
	triggerDeviation = 0.25
	targetDeviation  = 0.05
)

// Rebalance returns the handoffs that empty the standbys, or else even out the nodes, by source node. It
// moves no range that is being replayed.
func (p Planner) Rebalance(state *cluster.State) map[cluster.JournalID][]cluster.Move {
	plan := p.newPlan(state)
	plan.candidates = slices.DeleteFunc(plan.candidates, func(c *candidate) bool { return p.RecoveringSites[c.site] })
	if moves := plan.emptyStandbys(state, p.Standbys); len(moves) > 0 {
		return moves
	}
	if len(plan.candidates) < 2 {
		return nil
	}
	// Moving by stale rates would make more rates stale, and never settle. Only a
	// node that has just joined, or is returning from quarantine, cannot wait for the measurement.
	isReturning := func(c *candidate) bool { return len(c.ranges) == 0 }
	if p.HasStaleRates && !slices.ContainsFunc(plan.candidates, isReturning) {
		return nil
	}
	mean := plan.computeAttainableMean()
	moves := map[cluster.JournalID][]cluster.Move{}
	sources := slices.Clone(plan.candidates)
	lastTargets := map[*candidate]*candidate{}
	for tolerance := triggerDeviation; len(sources) > 0; {
		heaviest, lightest := slices.MaxFunc(sources, compareWeight), slices.MinFunc(plan.candidates, compareWeight)
		isBalanced := heaviest.weight <= mean*(1+tolerance) && lightest.weight >= mean*(1-tolerance)
		if isBalanced || heaviest.weight-lightest.weight <= mean*tolerance {
			break
		}
		position := plan.chooseRange(heaviest, heaviest.weight-lightest.weight)
		if position < 0 {
			sources = slices.DeleteFunc(sources, func(c *candidate) bool { return c == heaviest })
			continue
		}
		r := heaviest.ranges[position]
		heaviest.ranges = slices.Delete(heaviest.ranges, position, position+1)
		heaviest.weight -= plan.weights[r.Index]
		// Each pair of a source and a target costs a read of roots, a replay step and new layouts.
		target := lastTargets[heaviest]
		if target == nil || target.weight+plan.weights[r.Index] > min(mean, heaviest.weight) {
			target = lightest
		}
		lastTargets[heaviest] = target
		moves[heaviest.id] = append(moves[heaviest.id], plan.add(target, r))
		tolerance = targetDeviation
	}
	return moves
}

func (p *plan) emptyStandbys(state *cluster.State, standbys map[cluster.JournalID]bool) map[cluster.JournalID][]cluster.Move {
	if len(standbys) == 0 {
		return nil
	}
	ranges := slices.DeleteFunc(slices.Clone(state.Ranges), func(r *cluster.Range) bool { return !standbys[r.Owner] || len(r.Pending) > 0 })
	return p.planHandoffs(state, ranges)
}

// planHandoffs spreads ranges over the candidates, and returns the moves by source node.
func (p *plan) planHandoffs(state *cluster.State, ranges []*cluster.Range) map[cluster.JournalID][]cluster.Move {
	moves := map[cluster.JournalID][]cluster.Move{}
	for _, move := range p.spreadByOwner(ranges, survivorCount, len(state.Ranges)+1) {
		source := state.Ranges[move.Range].Owner
		moves[source] = append(moves[source], move)
	}
	return moves
}

// computeAttainableMean omits each range that outweighs the mean, with one node for it. Such a range is
// a hot placement key, which cannot be divided, and the other nodes would otherwise never reach the mean.
func (p *plan) computeAttainableMean() float64 {
	var total float64
	var weights []float64
	for _, c := range p.candidates {
		total += c.weight
		for _, r := range c.ranges {
			weights = append(weights, p.weights[r.Index])
		}
	}
	slices.Sort(weights)
	nodeCount := float64(len(p.candidates))
	for _, weight := range slices.Backward(weights) {
		if weight <= total/nodeCount || nodeCount == 1 {
			break
		}
		total, nodeCount = total-weight, nodeCount-1
	}
	return total / nodeCount
}

// chooseRange returns the position of the range of source whose move reduces
// the weight difference most, or -1 if no move reduces it by a quarter of its weight.
func (p *plan) chooseRange(source *candidate, difference float64) int {
	best, bestRemainder := -1, difference
	for position, r := range source.ranges {
		weight := p.weights[r.Index]
		remainder := math.Abs(difference - 2*weight)
		if r.Owner == source.id && len(r.Pending) == 0 && remainder < bestRemainder && remainder < difference-weight/4 {
			best, bestRemainder = position, remainder
		}
	}
	return best
}
