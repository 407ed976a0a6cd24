package failure

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

const (
	// Under overload, the lags of healthy nodes reach toleranceFactor times their median. The
	// peaks of the past count only once, so that one disturbance does not hide the next fault.
	toleranceFactor = 3
	// takeoverCost is the stall that a takeover adds on separate machines. Acting when a node has cost as much bounds
	// the total at twice the optimum, whether or not the node would have recovered.
	takeoverCost = 150 * time.Millisecond
	// Above baseCostBytesPerSecond for each node, the backlog and the replay of a takeover raise its
	// cost in proportion, by up to maxCostFactor. journal/decisions/scale.md has the measurements.
	baseCostBytesPerSecond = 2 << 20
	maxCostFactor          = 4
	// Every server and client applies a takeover, so each node beyond baseCostNodeCount adds costPerNode.
	baseCostNodeCount = 64
	costPerNode       = 2 * time.Millisecond
	// A host that joins the takeover of another adds only about this part of takeoverCost.
	sharedTakeoverCost = 0.25
	// A busy host delays its messages, but was not observed to stop them for maxSilence beyond the typical lag.
	maxSilence = 90 * time.Millisecond
	// A node with a high rate has a large heap, and so longer pauses. maxSilence doubles at maxCostFactor.
	silenceCostDivisor = 5
	// Accumulated delay decays with this time constant, so that rare delays never add up to a takeover.
	delayLifetime = 5 * time.Second
	// With minReferenceHosts, one slow host does not decide the median.
	minReferenceHosts = 3

	// A host is busy if one of its nodes journals minBusyBytesPerSecond, and either
	// toleranceFactor times the median, or the commits of most nodes have waited. Its
	// ranges would make their next owner as slow, so it gets busyTolerance, the time for a full window of writes.
	minBusyBytesPerSecond = 4 << 20
	busyTolerance         = 250 * time.Millisecond

	// A node that has received ranges drains their backlog for up to backlogTime, with more writes in flight than its peers.
	// Another takeover would add to that backlog, so its tolerances rise by backlogCostFactor times what load adds to the cost of one.
	backlogTime       = 10 * time.Second
	backlogCostFactor = 2
)

// baseTolerances has the resolution of each measurement. A transfer also needs a watch event and a read.
var baseTolerances = [pathCount]time.Duration{
	replicaPath: protocol.MinLag, commitPath: 2 * protocol.MinLag, peerPath: 2 * protocol.MinLag, configStorePath: 3 * protocol.MinLag,
}

// verdict is the result of the comparison of a node with its group.
type verdict struct {
	medians, tolerances [pathCount]time.Duration
	// excess is the most by which a recent lag exceeds its tolerance.
	excess time.Duration
	// delay is the integral of the squared excess of the lag, so that a long stall weighs more than many short
	// ones. It is 1 once a stall has exceeded the tolerance by the cost of a takeover.
	delay    float64
	isSilent bool
	// silentDomain is nil unless the whole site or rack of the node is overdue.
	silentDomain *silentDomain
	// pauseAllowance raises every tolerance and the limit on silence.
	pauseAllowance time.Duration
	// takeoverCount is that of the Detector's backoff, without the takeovers since the node became late. backoff is its result beyond pauseAllowance.
	takeoverCount int
	backoff       time.Duration
	// healthyTime is the time since the node was last late, or since its journal was first observed.
	healthyTime time.Duration
	wasLate     bool
}

// typicalLags has the median of each path's peaks, and of its present lags.
type typicalLags struct{ peaks, present [pathCount]time.Duration }

func (t *typicalLags) measurePaths(nodes []*node, paths ...path) {
	for _, measured := range paths {
		t.peaks[measured] = getLowerMedian(nodes, func(n *node) time.Duration { return n.peaks[measured].getPeak() })
		t.present[measured] = getLowerMedian(nodes, func(n *node) time.Duration { return n.getRecentLag(measured) })
	}
}

// listReferenceNodes returns the nodes of g outside the silent domains. Those would raise
// the medians, although the other nodes show that the replicas are not at fault.
func (g *group) listReferenceNodes() []*node {
	return slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n.silentDomain != nil })
}

func listOwners(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.rangeCount == 0 })
}

// selectOwners returns those of nodes that have ranges, or all if those are on too few hosts to be each other's reference.
// A node without ranges commits nothing, so beside a returning site or a standby, every owner would look slow.
func selectOwners(nodes []*node) []*node {
	owners := listOwners(nodes)
	domains := map[cluster.Location]bool{}
	for _, n := range owners {
		domains[n.domain] = true
	}
	if len(domains) < minReferenceHosts {
		return nodes
	}
	return owners
}

// getTypicalLags adds the paths to the replicas of g to lags, which has those that all nodes share.
// The only node of a group would otherwise be its own reference for them.
func (g *group) getTypicalLags(lags typicalLags, references []*node) (peaks, present [pathCount]time.Duration) {
	lags.measurePaths(references, replicaPath)
	lags.measurePaths(selectOwners(references), commitPath)
	peaks, present = lags.peaks, lags.present
	peaks[commitPath] = max(peaks[commitPath], g.replicaLagPeaks.getPeak())
	present[commitPath] = max(present[commitPath], g.replicaLag)
	return peaks, present
}

// compareGroup updates the verdicts of the nodes of g.
func (d *Detector) compareGroup(g *group, clusterLags typicalLags, elapsed time.Duration) {
	// The rate of a slow node is below its load, so each takeover costs at least that of the median node.
	lacksPauses, getRate := d.lacksPauses(g), func(n *node) int64 { return n.bytesPerSecond.getSustained() }
	if lacksPauses { // The sustained rates are zero for the first 2 s.
		getRate = func(n *node) int64 { return n.bytesPerSecond.getPeak() }
	}
	cost := estimateTakeoverCost(getLowerMedian(selectOwners(g.nodes), getRate))
	addedCost := cost - takeoverCost + time.Duration(max(len(d.nodes)-baseCostNodeCount, 0))*costPerNode
	for _, n := range g.nodes {
		n.pauseAllowance = n.host.computePauseAllowance(d.sharedPause, addedCost+n.distances.timing.GetHandoffTime(), lacksPauses)
	}
	g.findSilentDomains()
	references := g.listReferenceNodes()
	medians, present := g.getTypicalLags(clusterLags, references)
	g.updateRecoveryAllowance(elapsed, max(present[replicaPath], present[commitPath]))
	var margins [pathCount]time.Duration
	for measured := range pathCount {
		margins[measured] = medians[measured] + (toleranceFactor-1)*present[measured]
	}
	margins[configStorePath] = max(margins[configStorePath], toleranceFactor*d.commitLatency.getPeak())
	if g.updateCongestion(elapsed, references) {
		margins[commitPath], margins[configStorePath] = max(margins[commitPath], congestionAllowance), max(margins[configStorePath], congestionAllowance)
	}
	silenceLimit := maxSilence + (cost-takeoverCost)/silenceCostDivisor
	maxOverdue := silenceLimit + toleranceFactor*getLowerMedian(references, func(n *node) time.Duration { return n.overdue })
	typicalLag := getLowerMedian(references, func(n *node) time.Duration { return n.replicaPeak })
	isBusy := findBusyDomains(g.nodes, medians[commitPath] > baseTolerances[commitPath])
	for _, n := range g.nodes {
		n.medians = medians
		var busyAllowance time.Duration
		if isBusy[n.domain] {
			busyAllowance = busyTolerance
		}
		allowance, nodeCost := g.recoveryAllowance+busyAllowance+n.pauseAllowance, max(cost, estimateTakeoverCost(n.bytesPerSecond.getSustained()))
		if n.remainingBacklogTime = max(n.remainingBacklogTime-elapsed, 0); n.remainingBacklogTime > 0 || lacksPauses {
			allowance += backlogCostFactor * (nodeCost - takeoverCost)
		}
		for measured := range pathCount {
			n.tolerances[measured] = baseTolerances[measured] + margins[measured] + allowance
		}
		n.accumulateDelay(elapsed, &d.backoff, nodeCost)
		n.isSilent = n.isSilentFor(maxOverdue+typicalLag+g.recoveryAllowance, busyAllowance, &d.backoff)
	}
}

func estimateTakeoverCost(bytesPerSecond int64) time.Duration {
	factor := float64(bytesPerSecond) / baseCostBytesPerSecond
	return time.Duration(float64(takeoverCost) * min(max(factor, 1), maxCostFactor))
}

func findBusyDomains(nodes []*node, isSaturated bool) map[cluster.Location]bool {
	getRate := func(n *node) int64 { return n.bytesPerSecond.getPeak() }
	minRate := int64(minBusyBytesPerSecond)
	if !isSaturated {
		minRate = max(minRate, toleranceFactor*getLowerMedian(nodes, getRate))
	}
	isBusy := map[cluster.Location]bool{}
	for _, n := range nodes {
		if getRate(n) >= minRate {
			isBusy[n.domain] = true
		}
	}
	return isBusy
}

func getLowerMedian[Value ~int64](nodes []*node, getValue func(*node) Value) Value {
	values := make([]Value, len(nodes))
	for index, n := range nodes {
		values[index] = getValue(n)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// getRecentLag includes what the replicas have measured between their reports.
func (n *node) getRecentLag(measured path) time.Duration {
	if measured == replicaPath {
		return n.replicaPeak
	}
	return n.lags[measured]
}

func (n *node) accumulateDelay(elapsed time.Duration, backoff *backoff, cost time.Duration) {
	n.excess = 0
	for measured := range pathCount {
		n.excess = max(n.excess, n.getRecentLag(measured)-n.tolerances[measured])
	}
	n.healthyTime += elapsed
	takeoverCount := backoff.takeoverCount
	if n.excess > 0 {
		n.healthyTime, n.wasLate = 0, true
		takeoverCount = min(takeoverCount, n.takeoverCount) // A later takeover has not caused this lag.
	}
	n.takeoverCount, n.backoff = takeoverCount, max(backoff.getDuration(takeoverCount)-n.pauseAllowance, 0)
	relativeExcess := max(n.excess-n.backoff, 0).Seconds() / cost.Seconds()
	n.delay *= 1 - elapsed.Seconds()/delayLifetime.Seconds()
	n.delay += 3 * relativeExcess * relativeExcess * elapsed.Seconds() / cost.Seconds()
	if n.rangeCount == 0 {
		n.delay = 0 // It has delayed no write.
	}
}

// isLate reports whether a path exceeds its tolerance now, or the node is about to count as silent.
func (n *node) isLate() bool {
	if n.isOverdue() {
		return true
	}
	for measured := range pathCount {
		if n.lags[measured] > n.tolerances[measured] {
			return true
		}
	}
	return false
}

// isSuspect is false for a node that has recovered, because a takeover would not undo its delay.
func (n *node) isSuspect(maxDelay float64) bool {
	return n.rangeCount > 0 && (n.isSilent || (n.delay >= maxDelay && n.isLate()))
}

func (n *node) describeLatePaths() string {
	if n.isOverdue() {
		silence := (n.overdue + protocol.MaxEchoGap).Round(time.Millisecond)
		return fmt.Sprintf("it sent nothing to its journal group for %v, so it is frozen or cut off", silence)
	}
	var descriptions []string
	for measured := range pathCount {
		if lag := n.getRecentLag(measured); lag > n.tolerances[measured] {
			descriptions = append(descriptions, fmt.Sprintf("%s %v, against up to %v on other nodes",
				pathDescriptions[measured], lag.Round(time.Millisecond), n.medians[measured].Round(time.Millisecond)))
		}
	}
	return strings.Join(descriptions, "; ")
}
