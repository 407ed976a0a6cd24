package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/dev/synth"
)

const maxRateHz = 1_000_000

var (
	targetedActions = []Action{
		ActionKill, ActionTerminate, ActionWipe, ActionPause, ActionThrottle, ActionPartition, ActionDropSent, ActionDropReceived,
		ActionCutPower, ActionDegradeLink, ActionBlockClients, ActionRestartLoop, ActionReplaceReplica,
	}
	globalActions = []Action{
		ActionStopObjectStore, ActionEvictPageCache, ActionRestoreConfigStore, ActionCopyConfigStore, ActionRollBackConfigStore, ActionUndo,
	}
	conditions = []Condition{ConditionReassigned, ConditionRecovered, ConditionJournalFull, ConditionJournalHalfFull, ConditionJournalMostlyFull}
	interfaces = []Interface{InterfaceFrames, InterfaceRuns, InterfaceHTTP}
)

func (w *Workload) setDefaults() {
	w.Duration = cmp.Or(w.Duration, Duration(30*time.Second))
	w.MaxStall = cmp.Or(w.MaxStall, Duration(30*time.Second))
	w.Cluster.Nodes = cmp.Or(w.Cluster.Nodes, 4)
	w.Cluster.NodesPerHost = cmp.Or(w.Cluster.NodesPerHost, 1)
	w.Cluster.Racks = cmp.Or(w.Cluster.Racks, 1)
	for index := range w.Groups {
		g := &w.Groups[index]
		g.Name = cmp.Or(g.Name, fmt.Sprintf("group-%d", index))
		g.RateHz, g.Collectors = cmp.Or(g.RateHz, 120), cmp.Or(g.Collectors, 1)
		g.Values, g.Timestamps = cmp.Or(g.Values, synth.ValuesFloat32), cmp.Or(g.Timestamps, synth.TimestampsC37118)
		g.Interface, g.FramesPerCall = cmp.Or(g.Interface, InterfaceFrames), cmp.Or(g.FramesPerCall, 1)
		g.SizeRatio = cmp.Or(g.SizeRatio, 1)
		g.Speed, g.Delay = cmp.Or(g.Speed, 1), cmp.Or(g.Delay, Duration(2*time.Second))
	}
	for index, victim := range w.Victims {
		if victim.Hosts == 0 && !victim.AllRemaining {
			w.Victims[index].Count = cmp.Or(victim.Count, 1)
		}
	}
	w.Devices.setDefaults()
	w.updateFaults((*Fault).setDefaults)
}

// updateFaults replaces each fault of w by an updated copy.
func (w *Workload) updateFaults(update func(*Fault)) {
	w.Faults, w.RandomFaults = slices.Clone(w.Faults), slices.Clone(w.RandomFaults)
	for _, faults := range [][]Fault{w.Faults, w.RandomFaults} {
		for index := range faults {
			update(&faults[index])
		}
	}
}

func (f *Fault) setDefaults() {
	if f.Action == ActionThrottle {
		f.Period = cmp.Or(f.Period, Duration(100*time.Millisecond))
		f.StoppedTime = cmp.Or(f.StoppedTime, f.Period*9/10)
	}
	if f.Link.MegabitsPerSecond > 0 {
		f.Link.MaxQueueDelay = cmp.Or(f.Link.MaxQueueDelay, DefaultMaxQueueDelay)
	}
}

func (w *Workload) validate() error {
	switch {
	case w.Duration < 0 || w.MaxStall < 0:
		return fmt.Errorf("duration=%s and max_stall=%s must be positive", w.Duration, w.MaxStall)
	case len(w.Groups) == 0:
		return errors.New("groups is empty")
	case w.Cluster.NodesPerHost < 1 || w.Cluster.Racks < 1:
		return fmt.Errorf("nodes_per_host=%d and racks=%d must be positive", w.Cluster.NodesPerHost, w.Cluster.Racks)
	case w.countVictims() >= w.Cluster.Nodes:
		return fmt.Errorf("%d victims leave none of the %d nodes", w.countVictims(), w.Cluster.Nodes)
	}
	for index, group := range w.Groups {
		if slices.ContainsFunc(w.Groups[:index], func(other Group) bool { return other.Name == group.Name }) {
			return fmt.Errorf("two groups have name=%q", group.Name)
		}
		if err := group.validate(); err != nil {
			return fmt.Errorf("group %q: %w", group.Name, err)
		}
	}
	for _, victim := range w.Victims {
		if victim.Name == "" || victim.Count < 0 || victim.Preload < 0 {
			return fmt.Errorf("victim name=%q count=%d preload=%s: expected a name and no negative number", victim.Name, victim.Count, victim.Preload)
		}
		if victim.Hosts < 0 || (victim.InLeaderRack && victim.Hosts == 0) {
			return fmt.Errorf("victim %q: hosts=%d, expected a positive number", victim.Name, victim.Hosts)
		}
		if victim.AllRemaining && victim.Count+victim.Hosts > 0 {
			return fmt.Errorf("victim %q: all_remaining excludes count and hosts", victim.Name)
		}
	}
	for index, fault := range slices.Concat(w.Faults, w.RandomFaults) {
		if err := fault.validate(); err != nil {
			return fmt.Errorf("fault %d: %w", index, err)
		}
		if index >= len(w.Faults) && fault.Delay <= 0 {
			return fmt.Errorf("fault %d: a random fault needs a positive delay", index)
		}
	}
	return errors.Join(w.Queries.validate(), w.validatePhases(), w.validateBackground(), w.validateEpisodes(),
		w.Cluster.Sites.validate(), w.Cluster.S3.validate(), w.Devices.validate(), w.Reads.validate())
}

func (w *Workload) validatePhases() error {
	hasCapacity := w.Calibration > 0 || w.Capacity > 0
	switch {
	case w.Calibration < 0 || w.Capacity < 0:
		return fmt.Errorf("calibration=%s and capacity=%v must not be negative", w.Calibration, w.Capacity)
	case len(w.Phases) > 0 && !hasCapacity:
		return errors.New("phases needs a calibration or a capacity")
	case hasCapacity && !slices.ContainsFunc(w.Groups, func(group Group) bool { return group.InFlight > 0 }):
		return errors.New("a calibration or a capacity needs a group with in_flight")
	}
	for index, phase := range w.Phases {
		if phase.Load <= 0 || phase.Duration <= 0 {
			return fmt.Errorf("phase %d: load=%v and duration=%s must be positive", index, phase.Load, phase.Duration)
		}
	}
	return nil
}

func (w *Workload) validateBackground() error {
	if w.BackgroundDelay < 0 || w.BackgroundDelay >= w.Duration {
		return fmt.Errorf("background_delay=%s, expected at least 0 and less than duration=%s", w.BackgroundDelay, w.Duration)
	}
	if subscriptions := w.Subscriptions; subscriptions.Count < 0 || subscriptions.Streams < 0 {
		return fmt.Errorf("subscriptions count=%d and streams=%d must not be negative", subscriptions.Count, subscriptions.Streams)
	}
	if extracts := w.Extracts; extracts != (Extracts{}) && (extracts.Period <= 0 || extracts.Span <= 0 || extracts.Streams <= 0) {
		return fmt.Errorf("extracts period=%s, span=%s and streams=%d must be positive", extracts.Period, extracts.Span, extracts.Streams)
	}
	if exports := w.Exports; exports.Concurrency < 0 || (exports.Concurrency > 0 && exports.Span <= 0) {
		return fmt.Errorf("exports concurrency=%d and span=%s must be positive", exports.Concurrency, exports.Span)
	}
	return nil
}

// countVictims returns the number of nodes that the victims of a fixed size reserve.
func (w *Workload) countVictims() (count int) {
	for _, victim := range w.Victims {
		count += cmp.Or(victim.Hosts*w.Cluster.NodesPerHost, victim.Count)
	}
	return count
}

func (g Group) validate() error {
	fractions := []float64{g.LateFraction, g.ResentFraction, g.OverwrittenFraction, g.DroppedFraction}
	switch {
	case g.Collectors < 1 || g.Streams < g.Collectors:
		return fmt.Errorf("streams=%d collectors=%d, expected at least one stream for each collector", g.Streams, g.Collectors)
	case g.SizeRatio < 1:
		return fmt.Errorf("size_ratio=%v, expected at least 1", g.SizeRatio)
	case g.PlacementKey != "" && g.SequentialIDs:
		return fmt.Errorf("placement_key=%q excludes sequential_ids", g.PlacementKey)
	case g.RateHz < 1 || g.RateHz > maxRateHz:
		return fmt.Errorf("rate_hz=%d, expected 1 to %d", g.RateHz, maxRateHz)
	case g.FramesPerCall < 1 || g.Speed < 0 || g.StreamsPerCall < 0 || g.InFlight < 0 || g.Delay < 0:
		return errors.New("frames_per_call, speed, streams_per_call, in_flight and delay must not be negative")
	case !slices.Contains(interfaces, g.Interface):
		return fmt.Errorf("interface=%q, expected one of %q", g.Interface, interfaces)
	case !slices.Contains(synth.TimestampModels, g.Timestamps):
		return fmt.Errorf("timestamps=%q, expected one of %q", g.Timestamps, synth.TimestampModels)
	case slices.Min(fractions) < 0 || fractions[0]+fractions[1]+fractions[2]+fractions[3] > 1:
		return fmt.Errorf("the late, resent, overwritten and dropped fractions %v must not be negative or add up to more than 1", fractions)
	case g.NaNFraction < 0 || g.NaNFraction > 1:
		return fmt.Errorf("nan_fraction=%v, expected 0 to 1", g.NaNFraction)
	case g.ClockStep.Size != 0 && (g.CountFrames(g.ClockStep.Period) < g.FramesPerCall || -g.ClockStep.Size >= g.ClockStep.Period):
		return fmt.Errorf("clock_step period=%s must exceed one batch and a backward size=%s", g.ClockStep.Period, g.ClockStep.Size)
	case g.Descending && g.Values == synth.ValuesWalk:
		return errors.New("a walk cannot be generated in descending order")
	case g.Interface == InterfaceHTTP && (g.OverwrittenFraction > 0 || g.ClockStep.Size < 0 || g.NaNFraction > 0 || g.SequentialIDs):
		return errors.New("interface=\"http\" supports no overwrites, backward clock steps, NaN or sequential IDs")
	}
	return g.Fleet("", 0).Validate()
}

func (q Queries) validate() error {
	if q.PerSecond < 0 || (q.PerSecond > 0 && len(q.Mix) == 0) || (q.ZipfExponent != 0 && q.ZipfExponent <= 1) {
		return fmt.Errorf("queries per_second=%v zipf_exponent=%v with %d in mix: expected a mix and an exponent of 0 or above 1", q.PerSecond, q.ZipfExponent, len(q.Mix))
	}
	for _, query := range slices.Concat(q.Mix, q.VictimMix) {
		if query.Weight <= 0 || query.Span <= 0 || query.Width < 0 {
			return fmt.Errorf("query weight=%v span=%s width=%s: expected positive values", query.Weight, query.Span, query.Width)
		}
	}
	return nil
}

func (f Fault) validate() error {
	isTargeted := slices.Contains(targetedActions, f.Action)
	switch {
	case f.Action != "" && !isTargeted && !slices.Contains(globalActions, f.Action):
		return fmt.Errorf("action=%q, expected one of %q", f.Action, slices.Concat(targetedActions, globalActions))
	case f.Action != ActionUndo && isTargeted != (len(f.Targets) > 0):
		return fmt.Errorf("action=%q has %d targets; exactly the actions %q need targets", f.Action, len(f.Targets), targetedActions)
	case f.WaitFor != "" && !slices.Contains(conditions, f.WaitFor):
		return fmt.Errorf("wait_for=%q, expected one of %q", f.WaitFor, conditions)
	case f.Delay < 0 || f.Duration < 0:
		return fmt.Errorf("delay=%s and duration=%s must not be negative", f.Delay, f.Duration)
	}
	return f.validateParameters()
}

func (f Fault) validateParameters() error {
	isPeriodic := f.Action == ActionThrottle || f.Action == ActionRestartLoop
	switch link := f.Link; {
	case isPeriodic && (f.StoppedTime < 0 || f.StoppedTime >= f.Period):
		return fmt.Errorf("stopped_time=%s, expected at least 0 and less than period=%s", f.StoppedTime, f.Period)
	case !isPeriodic && (f.Period != 0 || f.StoppedTime != 0):
		return fmt.Errorf("action=%q takes no period or stopped_time", f.Action)
	case f.Cores < 0 || (f.Cores > 0 && f.Action != ActionThrottle):
		return fmt.Errorf("cores=%d, expected a positive number and action=%q", f.Cores, ActionThrottle)
	case f.Clients < 0 || (f.Clients > 0 && f.Action != ActionBlockClients):
		return fmt.Errorf("clients=%d, expected a positive number and action=%q", f.Clients, ActionBlockClients)
	case (f.Action == ActionDegradeLink) == (link == Link{}):
		return fmt.Errorf("action=%q has link=%+v; exactly the action %q needs a link", f.Action, link, ActionDegradeLink)
	case min(link.MegabitsPerSecond, link.LossFraction) < 0 || min(link.MaxQueueDelay, link.Delay) < 0:
		return fmt.Errorf("link=%+v must have no negative number", link)
	case link.LossFraction > 1:
		return fmt.Errorf("loss_fraction=%v, expected 0 to 1", link.LossFraction)
	}
	return nil
}
