package workload

import (
	"math"
	"slices"
	"time"
)

// The least values that scaling produces.
const (
	minNodeCount     = 4
	minHostsPerSite  = 3
	minRangesPerNode = 16
	minJournalQuota  = 1 << 20
	minQueryRate     = 10
)

// Scale returns w with the numbers of nodes, ranges, streams, collectors, devices, exports, extracted
// streams and queries, and the journal sizes, multiplied by factor. Enough nodes remain for its faults.
// The bandwidth of a link keeps its proportion to the streams of a host.
func (w Workload) Scale(factor float64) Workload {
	if factor == 1 {
		return w
	}
	scale := func(count, minimum int) int {
		return max(int(math.Round(float64(count)*factor)), min(count, minimum))
	}
	successorCount := 0
	for _, fault := range w.Faults {
		if slices.Contains(fault.Targets, TargetSuccessor) {
			successorCount++
		}
	}
	const defaultRangesPerNode = 256
	if w.Cluster.Ranges == 0 {
		w.Cluster.Ranges = defaultRangesPerNode * w.Cluster.Nodes
	}
	// Hosts shrink to one node before their number falls below what the victims need.
	original := w.Cluster
	w.Cluster.NodesPerHost = 1
	minHostCount := max(minNodeCount, w.countVictims()+successorCount+2)
	if slices.ContainsFunc(w.Victims, func(victim Victim) bool { return victim.InLeaderRack }) {
		minHostCount = max(minHostCount, w.countVictims()*w.Cluster.Racks)
	}
	minHostCount = max(minHostCount, minHostsPerSite*w.Cluster.Sites.GetLayout().GetFullSiteCount())
	w.Cluster.Nodes = scale(w.Cluster.Nodes, minHostCount)
	w.Cluster.NodesPerHost = min(original.NodesPerHost, max(1, w.Cluster.Nodes/minHostCount))
	hostLoadFactor := factor * w.Cluster.getHostShare() / original.getHostShare()
	w.updateFaults(func(fault *Fault) { fault.Link.MegabitsPerSecond *= hostLoadFactor })
	w.Cluster.Ranges = scale(w.Cluster.Ranges, minRangesPerNode*w.Cluster.Nodes)
	w.Cluster.JournalQuota = Size(scale(int(w.Cluster.JournalQuota), minJournalQuota))
	if factor < 1 {
		w.Cluster.ServerCores = 0
	}
	w.Groups, w.Victims = slices.Clone(w.Groups), slices.Clone(w.Victims)
	for index, group := range w.Groups {
		w.Groups[index].Streams, w.Groups[index].Collectors = scale(group.Streams, 1), scale(group.Collectors, 1)
	}
	for index, victim := range w.Victims {
		w.Victims[index].PreloadJournalBytes = Size(scale(int(victim.PreloadJournalBytes), 1))
	}
	if w.Devices != nil {
		w.Devices = new(*w.Devices)
		w.Devices.Count, w.Devices.SteppingCount = scale(w.Devices.Count, 2), scale(w.Devices.SteppingCount, 1)
	}
	w.Reads = w.Reads.scaleStreams(scale)
	w.Exports.Concurrency = scale(w.Exports.Concurrency, 1)
	w.Extracts.Streams = scale(w.Extracts.Streams, 1)
	w.Capacity *= factor
	w.Queries.PerSecond = max(w.Queries.PerSecond*factor, min(w.Queries.PerSecond, minQueryRate))
	return w
}

// getHostShare returns the fraction of the nodes that one host has.
func (c Cluster) getHostShare() float64 { return float64(c.NodesPerHost) / float64(c.Nodes) }

// WithDuration returns w with another duration. A shorter one also shortens the
// calibration, the phases, the background delay, the control time and the fault schedule in proportion.
func (w Workload) WithDuration(duration time.Duration) Workload {
	factor := min(1, float64(duration)/float64(w.Duration))
	shorten := func(original *Duration) { *original = Duration(float64(*original) * factor) }
	w.Duration = Duration(duration)
	shorten(&w.Calibration)
	shorten(&w.BackgroundDelay)
	shorten(&w.Extracts.Period)
	if w.Episodes != nil {
		w.Episodes = new(*w.Episodes)
		shorten(&w.Episodes.Control)
		w.Episodes.Control = max(w.Episodes.Control, Duration(PreparationTime))
	}
	if w.Devices != nil {
		w.Devices = new(*w.Devices)
		w.Devices.Kills = slices.Clone(w.Devices.Kills)
		for index := range w.Devices.Kills {
			shorten(&w.Devices.Kills[index].Delay)
			shorten(&w.Devices.Kills[index].Duration)
		}
	}
	w.Phases = slices.Clone(w.Phases)
	for index := range w.Phases {
		shorten(&w.Phases[index].Duration)
	}
	w.updateFaults(func(fault *Fault) {
		shorten(&fault.Delay)
		shorten(&fault.Duration)
	})
	return w
}

// FiltersPackets reports whether a fault of w needs a packet filter.
func (w Workload) FiltersPackets() bool {
	filtersPackets := func(fault Fault) bool { return fault.Action.FiltersPackets() }
	return w.EmulatesLinks() || slices.ContainsFunc(slices.Concat(w.Faults, w.RandomFaults), filtersPackets)
}

// DegradesLinks reports whether a fault of w needs an emulated link.
func (w Workload) DegradesLinks() bool { return w.Episodes != nil || w.HasAction(ActionDegradeLink) }

// EmulatesLinks reports whether a fault or the sites of w need an emulated link.
func (w Workload) EmulatesLinks() bool { return w.DegradesLinks() || w.Cluster.Sites != nil }
