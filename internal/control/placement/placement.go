// Package placement decides which node owns which range. It performs no I/O
// and reads no clock.
package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// DefaultRangesPerNode sizes a new cluster.
	DefaultRangesPerNode = 256
	// NodeCapacity is the rate, in points a second, that placement expects one node to sustain.
	NodeCapacity = 5_000_000
	// MaxKeyStreamCount is the number of streams up to which a placement key is supported.
	MaxKeyStreamCount = 40_000
	// idleRate is the weight, in points a second, of the ranges of one node if they receive no write.
	// It spreads an idle cluster by count, and is negligible beside a load that needs balancing.
	idleRate = 10_000
	// survivorCount is the largest number of nodes that share the ranges of one node.
	survivorCount = 12
	// The nodes of overloaded groups receive ranges if the others are less than 1/minReceiverDivisor of all.
	minReceiverDivisor = 3
	// The limit on the ranges of a node doubles after each such interval in which
	// ranges stay unassigned and no node joins.
	limitDoublingInterval = time.Second
	// After firstRaiseDelay it rises by a quarter, which covers a fifth of the nodes staying down.
	firstRaiseDelay = limitDoublingInterval / 4
)

// Planner holds the measurements that placement depends on. The zero value
// places by range count.
type Planner struct {
	// PointsPerSecond is indexed by range, and may be nil.
	PointsPerSecond []float32
	// HasStaleRates means that the rates are not comparable: the load has just changed, or a range has moved and its new owner has not measured it yet.
	HasStaleRates bool
	// RecentPointsPerSecond is the rate of the whole cluster in the last few seconds. A rising load exceeds the sum of PointsPerSecond for up to a minute.
	RecentPointsPerSecond float64
	// HasUnknownLoad means that the cluster is idle, or that its load has only just begun.
	HasUnknownLoad bool
	// OverloadedGroups are journal groups whose nodes receive no ranges, unless few others can.
	OverloadedGroups map[string]bool
	// Excluded nodes receive no ranges.
	Excluded map[cluster.JournalID]bool
	// Standbys receive no ranges either, and rebalancing moves those that they have.
	Standbys map[cluster.JournalID]bool
	// RecoveringSites take no part in rebalancing. A takeover or a drain can use their nodes.
	RecoveringSites map[cluster.Location]bool
}

func (p Planner) sumRates() (pointsPerSecond float64) {
	for _, rate := range p.PointsPerSecond {
		pointsPerSecond += float64(rate)
	}
	return pointsPerSecond
}

// candidate is a node that can receive ranges.
type candidate struct {
	id     cluster.JournalID
	host   cluster.Location
	site   cluster.Location
	group  string
	weight float64
	ranges []*cluster.Range
}

// plan is a placement in progress.
type plan struct {
	weights    []float64
	candidates []*candidate
}

// newPlan weighs each range by its rate. The unit is the weight of a range without writes.
func (p Planner) newPlan(state *cluster.State) *plan {
	result := &plan{weights: slices.Repeat([]float64{1}, len(state.Ranges))}
	byID := map[cluster.JournalID]*candidate{}
	open := state.ListOpenJournals()
	for _, journal := range open {
		if !journal.Draining && !p.Excluded[journal.ID] && !p.Standbys[journal.ID] {
			byID[journal.ID] = &candidate{id: journal.ID, host: journal.GetHost(), site: journal.Location.GetSite(), group: journal.Group}
			result.candidates = append(result.candidates, byID[journal.ID])
		}
	}
	if len(p.OverloadedGroups) > 0 {
		others := slices.DeleteFunc(slices.Clone(result.candidates), func(c *candidate) bool { return p.OverloadedGroups[c.group] })
		if minReceiverDivisor*len(others) >= len(result.candidates) {
			result.candidates = others
		}
	}
	idleRangeRate := idleRate * float64(max(len(open), 1)) / float64(len(state.Ranges))
	for index, rate := range p.PointsPerSecond {
		result.weights[index] += float64(rate) / idleRangeRate
	}
	for _, r := range state.Ranges {
		if owner := byID[r.Owner]; owner != nil {
			result.add(owner, r)
		}
	}
	return result
}

func (p *plan) add(c *candidate, r *cluster.Range) cluster.Move {
	c.ranges = append(c.ranges, r)
	c.weight += p.weights[r.Index]
	return cluster.Move{RangeEpoch: cluster.RangeEpoch{Range: r.Index, Epoch: r.Epoch}, Target: c.id}
}

func compareWeight(a, b *candidate) int { return cmp.Compare(a.weight, b.weight) }

// sortSuccessors puts the lightest candidates first. Each one adds shareWeight to the later ones of
// its host, so that the replays of a takeover use the processors of as many hosts as they can.
func sortSuccessors(candidates []*candidate, shareWeight float64) {
	slices.SortStableFunc(candidates, compareWeight)
	hostWeights, weights := map[cluster.Location]float64{}, map[*candidate]float64{}
	for _, c := range candidates {
		weights[c] = c.weight + hostWeights[c.host]
		hostWeights[c.host] += shareWeight
	}
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(weights[a], weights[b]) })
}

// spread assigns ranges, heaviest first, to the lightest of the targetCount
// lightest nodes. A node that has rangeLimit ranges is replaced by the next.
func (p *plan) spread(ranges []*cluster.Range, targetCount, rangeLimit int) []cluster.Move {
	isFull := func(c *candidate) bool { return len(c.ranges) >= rangeLimit }
	available := slices.DeleteFunc(slices.Clone(p.candidates), isFull)
	var totalWeight float64
	for _, r := range ranges {
		totalWeight += p.weights[r.Index]
	}
	sortSuccessors(available, totalWeight/float64(max(targetCount, 1)))
	slices.SortStableFunc(ranges, func(a, b *cluster.Range) int { return cmp.Compare(p.weights[b.Index], p.weights[a.Index]) })
	moves := slices.Grow([]cluster.Move(nil), len(ranges))
	for _, r := range ranges {
		if len(available) == 0 {
			break
		}
		target := slices.MinFunc(available[:min(targetCount, len(available))], compareWeight)
		moves = append(moves, p.add(target, r))
		if isFull(target) {
			available = slices.DeleteFunc(available, func(c *candidate) bool { return c == target })
		}
	}
	return moves
}

// spreadByOwner spreads the ranges of each former owner by themselves. Each pair of a former owner and a
// successor costs a read of roots, and a new layout for the unacknowledged writes of every client.
func (p *plan) spreadByOwner(ranges []*cluster.Range, targetCount, rangeLimit int) (moves []cluster.Move) {
	moves = slices.Grow(moves, len(ranges))
	byOwner := map[cluster.JournalID][]*cluster.Range{}
	for _, r := range ranges {
		byOwner[r.Owner] = append(byOwner[r.Owner], r)
	}
	// Once every node has a share of the takeover, further pairs make no replay faster.
	targetCount = min(targetCount, len(p.candidates)/max(len(byOwner), 1)+1)
	isEmpty := func(c *candidate) bool { return len(c.ranges) == 0 }
	for index, owner := range slices.Sorted(maps.Keys(byOwner)) {
		emptyCount := len(p.candidates) - len(slices.DeleteFunc(slices.Clone(p.candidates), isEmpty))
		successorCount := targetCount
		if emptyCount > 0 && emptyCount <= len(byOwner)-index && len(byOwner) > 1 {
			successorCount = 1 // After a mass failure, each node that returns replaces one former owner.
		}
		moves = append(moves, p.spread(byOwner[owner], successorCount, rangeLimit)...)
	}
	return moves
}

// Evacuate spreads ranges of the node source over other nodes. The source may be unable to reach
// another journal group, so a replay from one goes to the nodes that write to it, if there are any.
func (p Planner) Evacuate(state *cluster.State, source cluster.JournalID, ranges []*cluster.Range) []cluster.Move {
	plan := p.newPlan(state)
	plan.candidates = slices.DeleteFunc(plan.candidates, func(c *candidate) bool { return c.id == source })
	getGroup := func(id cluster.JournalID) string {
		if journal := state.Journals[id]; journal != nil {
			return journal.Group
		}
		return ""
	}
	byGroup := map[string][]*cluster.Range{}
	for _, r := range ranges {
		var preferredGroup string
		if len(r.Pending) > 0 && getGroup(r.Pending[0].Journal) != getGroup(source) {
			preferredGroup = getGroup(r.Pending[0].Journal)
		}
		byGroup[preferredGroup] = append(byGroup[preferredGroup], r)
	}
	var moves []cluster.Move
	candidates := plan.candidates
	for _, group := range slices.Sorted(maps.Keys(byGroup)) {
		plan.candidates = slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return c.group != group })
		if len(plan.candidates) == 0 {
			plan.candidates = candidates
		}
		moves = append(moves, plan.spread(byGroup[group], survivorCount, len(state.Ranges)+1)...)
	}
	return moves
}

// ListOrphans returns the ranges that can be reassigned: their owner's journal
// has a decided end, or they never had an owner.
func ListOrphans(state *cluster.State) []*cluster.Range {
	isSealed := map[cluster.JournalID]bool{} // Usually empty, which makes the scan fast.
	for id, journal := range state.Journals {
		if journal.State == cluster.Sealed {
			isSealed[id] = true
		}
	}
	var orphans []*cluster.Range
	for _, r := range state.Ranges {
		if r.Owner == 0 || isSealed[r.Owner] {
			orphans = append(orphans, r)
		}
	}
	return orphans
}

// Reassign transfers orphaned ranges to survivors. waited is the time for which
// ranges have been orphaned since a node last joined. It raises the limit on
// the ranges of a node, which keeps the first node that returns from a mass
// failure from inheriting everything.
func (p Planner) Reassign(state *cluster.State, waited time.Duration) []cluster.Step {
	orphans := ListOrphans(state)
	if len(orphans) == 0 {
		return nil
	}
	nodeNames, formerOwners := map[string]bool{}, map[cluster.JournalID]bool{}
	for _, journal := range state.Journals {
		nodeNames[journal.Node] = true
	}
	for _, r := range orphans {
		formerOwners[r.Owner] = true
	}
	nodeCount, targetCount := max(len(nodeNames), 1), survivorCount
	if formerOwners[0] {
		nodeCount, targetCount = max(nodeCount, len(state.Ranges)/DefaultRangesPerNode), len(state.Journals)
	}
	nodeCount = max(nodeCount-len(p.Standbys), 1)
	doublings := min(int(max(waited, 0)/limitDoublingInterval), 16)
	isMassFailure := 2*len(orphans) > len(state.Ranges) && 2*len(formerOwners) > nodeCount
	if !isMassFailure && !formerOwners[0] {
		doublings += 2
	}
	share := (len(state.Ranges) + nodeCount - 1) / nodeCount
	rangeLimit := share << doublings
	if doublings == 0 && waited >= firstRaiseDelay {
		rangeLimit += rangeLimit / 4
	}

	plan := p.newPlan(state)
	moves, remaining := plan.returnRestoredRanges(state, orphans, waited < limitDoublingInterval)
	returns, remaining := plan.returnRangesAfterRestart(state, remaining, share, waited < firstRaiseDelay)
	moves = slices.Concat(moves, returns, plan.spreadByOwner(remaining, targetCount, rangeLimit))
	steps, guards := slices.Grow([]cluster.Step(nil), len(moves)), map[cluster.JournalID][]*cluster.Journal{}
	for _, move := range moves {
		r := state.Ranges[move.Range]
		var end uint64
		if r.Owner != 0 {
			end = state.Journals[r.Owner].End
		}
		if guards[move.Target] == nil {
			guards[move.Target] = []*cluster.Journal{state.Journals[move.Target]}
		}
		steps = append(steps, cluster.Step{Guards: guards[move.Target], Range: r.Transfer(move.Target, end)})
	}
	return steps
}
