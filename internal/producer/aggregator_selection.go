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

	// An aggregator has failed if it sends nothing for these times after a dial, or as
	// the challenger in a race. The times rise with the recent failures.
	aggregatorDialTimeout    = 500 * time.Millisecond
	aggregatorSilenceTimeout = 100 * time.Millisecond
	maxTimeoutFactor         = 16
)

type exclusion struct {
	address string
	endsAt  time.Time
}

// rankAggregators orders nodes by the preference of producer. The first preferredCount
// are the same for all producers, and on different hosts if possible.
func rankAggregators(nodes []route.Node, producer uint64) (preferredCount int) {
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
	preferredCount = min(max(len(nodes)/ownersPerAggregator, minAggregators), len(nodes))
	sortByHash(nodes[:preferredCount], producer)
	return preferredCount
}

// chooseAggregators returns the primary and the standby, which share as few failure domains as possible.
func (q *Queue) chooseAggregators(owners []route.Node) []route.Node {
	preferredCount := rankAggregators(owners, q.config.Producer)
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
	if now.Before(state.refusedUntil) {
		owners = slices.DeleteFunc(owners, func(node route.Node) bool { return q.findAggregator(node.Address) == nil })
	}
	state.selected = nil
	for _, node := range q.chooseAggregators(owners) {
		state.selected = append(state.selected, q.getAggregator(now, node.Address))
	}
	for _, a := range slices.Clone(state.open) {
		if !q.routing.routes.HasOwner(a.Address) { // A node that has lost its ranges is degraded or stopping.
			q.closeAggregator(now, a)
		}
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
	delay := reconnectBackoff.DrawDelay(q.random, state.failureCount)
	a := &Aggregator{Address: address, StartAt: now.Add(delay), isAwaited: true, sessions: map[uint64]*Session{}, pings: map[uint64]*ping{}}
	state.open = append(state.open, a)
	q.addAction(Action{Kind: OpenAggregator, Aggregator: a})
	return a
}

// findAlternative returns the first selected aggregator that is connected and is not current, or nil.
func (q *Queue) findAlternative(current *Aggregator) *Aggregator {
	for _, a := range q.aggregation.selected {
		if a != current && a.isConnected {
			return a
		}
	}
	return nil
}

// findDefaultAggregator returns the aggregator for a link that has none, or nil if none is selected.
func (q *Queue) findDefaultAggregator() *Aggregator {
	if len(q.aggregation.selected) == 0 {
		return nil
	}
	return cmp.Or(q.findAlternative(nil), q.aggregation.selected[0])
}

// closeAggregator moves the links of a, which is not selected.
func (q *Queue) closeAggregator(now time.Time, a *Aggregator) {
	index := slices.Index(q.aggregation.open, a)
	if index < 0 {
		return
	}
	q.aggregation.open = slices.Delete(q.aggregation.open, index, index+1)
	a.isClosed = true
	q.addAction(Action{Kind: CloseAggregator, Aggregator: a})
	q.moveLinks(now, a, q.findDefaultAggregator())
}

func (q *Queue) moveLinks(now time.Time, source, target *Aggregator) {
	for _, l := range q.links {
		if l.aggregator == source {
			q.moveLink(now, l, target)
		}
	}
}

// HandleAggregatorFailure processes the failure of the connection of a, or of the attempt to open it.
// A failure that is not retryable means that the node refuses the credentials, or predates aggregation.
func (q *Queue) HandleAggregatorFailure(now time.Time, a *Aggregator, failure *series.Error) {
	if a.isClosed {
		return
	}
	a.isClosed = true // The moves of its links then schedule no batch.
	q.endTrial(now)
	if !failure.Retryable() {
		q.aggregation.refusedUntil = now.Add(exclusionDuration)
		q.moveLinks(now, a, nil) // Only an owner can refuse a write permanently.
	}
	q.excludeAggregator(now, a)
}

// excludeAggregator replaces a. It does not end a trial: aggregators are slow
// when many producers start together, which is when direct connections cost most.
func (q *Queue) excludeAggregator(now time.Time, a *Aggregator) {
	a.isClosed = true
	state := &q.aggregation
	state.failureCount++
	state.exclusions = append(state.exclusions, exclusion{a.Address, now.Add(exclusionDuration)})
	q.selectAggregators(now)
	q.closeAggregator(now, a)
}

// checkAggregators runs at each tick.
func (q *Queue) checkAggregators(now time.Time) {
	state := &q.aggregation
	if len(state.exclusions) > 0 && now.After(state.exclusions[0].endsAt) {
		state.exclusions = state.exclusions[1:]
		state.failureCount = len(state.exclusions)
		q.selectAggregators(now)
	}
	if !state.refusedUntil.IsZero() && now.After(state.refusedUntil) {
		state.refusedUntil = time.Time{}
		q.selectAggregators(now)
	}
	for _, a := range slices.Clone(state.open) {
		if a.isAwaited && now.After(a.StartAt) {
			a.silentTime += TickInterval
		}
		hasLinks := slices.ContainsFunc(q.links, func(l *link) bool { return l.aggregator == a })
		switch {
		case a.isAwaited && a.silentTime > q.getSilenceTimeout(a):
			q.excludeAggregator(now, a)
		case !slices.Contains(state.selected, a) && !hasLinks:
			q.closeAggregator(now, a)
		case len(a.unopenedSessions) > 0:
			q.scheduleBatch(a)
		}
	}
}

func (q *Queue) getSilenceTimeout(a *Aggregator) time.Duration {
	factor := time.Duration(min(1+q.aggregation.failureCount, maxTimeoutFactor))
	allowance := winningFactor*q.getExpectedDelay() + q.estimateUploadTime(a)
	if !a.isConnected {
		return factor*aggregatorDialTimeout + allowance
	}
	return factor*aggregatorSilenceTimeout + allowance
}
