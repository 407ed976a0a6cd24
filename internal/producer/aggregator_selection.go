package producer

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

const (
	// Each aggregator sends every owner 67 messages a second, so all producers prefer the same few.
	ownersPerAggregator = 16
	minAggregators      = 2
	// An aggregator that has failed is not selected for exclusionDuration.
	exclusionDuration = 30 * time.Second

	// A dial of an aggregator times out after aggregatorDialTimeout for each recent failure, up to maxTimeoutFactor.
	aggregatorDialTimeout = 500 * time.Millisecond
	maxTimeoutFactor      = 16
)

type exclusion struct {
	address string
	endsAt  time.Time
}

// rankAggregators orders nodes by the preference of producer. The first preferredCount
// are the same for all producers, and on different hosts if possible. previousCount is the last result, or zero.
func rankAggregators(nodes []route.Node, producer uint64, previousCount int) (preferredCount int) {
	sortByHash := func(nodes []route.Node, seed uint64) {
		hashes := map[string]uint64{}
		for _, node := range nodes {
			digest := xxhash.NewWithSeed(seed)
			_, _ = digest.WriteString(node.Address)
			hashes[node.Address] = digest.Sum64()
		}
		slices.SortFunc(nodes, func(a, b route.Node) int { return cmp.Compare(hashes[a.Address], hashes[b.Address]) })
	}
	sortByHash(nodes, 0)
	hostCounts, indexesOnHost := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		indexesOnHost[node.Address] = hostCounts[node.Host]
		hostCounts[node.Host]++
	}
	slices.SortStableFunc(nodes, func(a, b route.Node) int { return indexesOnHost[a.Address] - indexesOnHost[b.Address] })
	preferredCount = max(len(nodes)/ownersPerAggregator, minAggregators)
	if preferredCount == previousCount-1 {
		preferredCount++ // Otherwise the loss of any one node could move all sessions of an aggregator, during its takeover.
	}
	preferredCount = min(preferredCount, len(nodes))
	sortByHash(nodes[:preferredCount], producer)
	return preferredCount
}

// chooseAggregators returns the primary and the standby, which share as few failure domains as possible.
func (q *Queue) chooseAggregators(owners []route.Node) []route.Node {
	preferredCount := rankAggregators(owners, q.config.Producer, q.aggregation.preferredCount)
	q.aggregation.preferredCount = preferredCount
	var candidates []route.Node
	for index, node := range owners {
		isExcluded := slices.ContainsFunc(q.aggregation.exclusions, func(e exclusion) bool { return e.address == node.Address })
		if !isExcluded && (index < preferredCount || len(candidates) < minAggregators) {
			candidates = append(candidates, node)
		}
	}
	if len(candidates) < minAggregators {
		return candidates
	}
	primary := candidates[0]
	standby := slices.MinFunc(candidates[1:], func(a, b route.Node) int {
		return route.CountSharedDomains(a, primary) - route.CountSharedDomains(b, primary)
	})
	return []route.Node{primary, standby}
}

// selectAggregators follows each change of the owners or the exclusions.
func (q *Queue) selectAggregators(now time.Time) {
	state := &q.aggregation
	if !state.isEnabled {
		return
	}
	owners := q.routing.routes.ListNodes()
	// The oldest exclusions end early if too few nodes remain.
	excessCount := len(state.exclusions) - max(len(owners)-minAggregators, 0)
	state.exclusions = state.exclusions[max(excessCount, 0):]
	state.selected = nil
	for _, node := range q.chooseAggregators(owners) {
		state.selected = append(state.selected, q.getAggregator(now, node.Address))
	}
	q.applyAggregators(now)
}

// applyAggregators closes the aggregators that are not needed, passes the others to the selector, and moves the links.
func (q *Queue) applyAggregators(now time.Time) {
	state := &q.aggregation
	awaitsPrimary := len(state.selected) > 0 && !state.selected[0].isConnected
	var connected, dialing []string
	var open []*Aggregator
	for _, a := range slices.Concat(state.selected, state.open) {
		// A node that has lost its ranges is degraded or stopping.
		canServe := a.isConnected && !a.isClosed && q.routing.routes.HasOwner(a.Address)
		switch {
		case slices.Contains(open, a):
			continue
		case !slices.Contains(state.selected, a) && (!canServe || !awaitsPrimary):
			a.isClosed = true
			q.expirePings(now, a)
			q.addAction(Action{Kind: CloseAggregator, Aggregator: a})
			continue
		case a.isConnected:
			connected = append(connected, a.Address)
		default:
			dialing = append(dialing, a.Address)
		}
		open = append(open, a)
	}
	state.open, state.isActive = open, state.isActive || len(connected) > 0
	if !state.isActive {
		dialing = nil
	}
	q.paths.SetAggregators(append(connected, dialing...))
	for _, l := range q.links {
		q.followPath(now, l)
	}
}

func (q *Queue) findAggregator(address string) *Aggregator {
	for _, a := range q.aggregation.open {
		if a.Address == address && !a.isClosed {
			return a
		}
	}
	return nil
}

// getAggregator connects to address if necessary.
func (q *Queue) getAggregator(now time.Time, address string) *Aggregator {
	if a := q.findAggregator(address); a != nil {
		return a
	}
	state := &q.aggregation
	delay := reconnectBackoff.DrawDelay(q.random, len(state.exclusions))
	a := &Aggregator{Address: address, StartAt: now.Add(delay), isAwaited: true, sessions: map[uint64]*Session{}, pings: map[uint64]*route.Probe{}}
	state.open = append(state.open, a)
	q.addAction(Action{Kind: OpenAggregator, Aggregator: a})
	return a
}

// HandleAggregatorFailure processes the failure of the connection of a, or of the attempt to open it.
func (q *Queue) HandleAggregatorFailure(now time.Time, a *Aggregator, failure *series.Error) {
	if a.isClosed {
		return
	}
	a.isClosed = true // The moves of its links then schedule no batch.
	if !failure.Retryable() {
		q.aggregation.refusedUntil = now.Add(exclusionDuration)
		q.stopAggregation(now) // Only an owner can refuse a write permanently.
		return
	}
	q.endTrial(now)
	q.excludeAggregator(now, a)
}

// excludeAggregator replaces a. It does not end a trial: aggregators are slow
// when many producers start together, which is when direct connections cost most.
func (q *Queue) excludeAggregator(now time.Time, a *Aggregator) {
	a.isClosed = true
	q.aggregation.exclusions = append(q.aggregation.exclusions, exclusion{a.Address, now.Add(exclusionDuration)})
	q.selectAggregators(now)
}

// checkAggregators runs at each tick.
func (q *Queue) checkAggregators(now time.Time) {
	state := &q.aggregation
	if len(state.exclusions) > 0 && now.After(state.exclusions[0].endsAt) {
		state.exclusions = state.exclusions[1:]
		q.selectAggregators(now)
	}
	for _, a := range slices.Clone(state.open) {
		if a.isAwaited && now.After(a.StartAt) {
			a.silentTime += TickInterval
		}
		timeout := route.ProbeTimeout + q.estimateUploadTime(a)
		if !a.isConnected {
			timeout = time.Duration(min(1+len(state.exclusions), maxTimeoutFactor)) * aggregatorDialTimeout
		}
		if a.silentTime > timeout && !a.isClosed {
			q.excludeAggregator(now, a)
			continue
		}
		q.expirePings(now, a)
		if len(a.unopenedSessions) > 0 {
			q.scheduleBatch(a)
		}
	}
}
