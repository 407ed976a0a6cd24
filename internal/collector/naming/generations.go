package naming

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const (
	// layoutStartTag has period.Boundary in the streams of a later generation.
	layoutStartTag = "layout_start"
	// layoutTimeTag has the time at which the creator of a stream first received its layout. Releases up to 0.5.0 did not set it.
	layoutTimeTag = "layout_time"
	// probedGenerationCount is the number of generations in one lookup. A change of a channel's definition can leave gaps among their streams.
	probedGenerationCount = 8
	// Beyond maxPeriodCount, a group forgets its oldest period whose layout has a later one.
	maxPeriodCount = 32
)

// layout describes a group of stations or channels that only their order identifies.
//
// Invariant: a layout that returns after another has a higher generation, and so other streams, because nothing shows whether it has its former members.
type layout struct {
	// group identifies the group among those of its device. key differs if a member was added, removed or moved.
	group, key  string
	changeCount uint16
	// parentGroup, unless empty, is in every configuration that can have this group. Its periods show when this one has had no members.
	parentGroup string
	// formatFirstName returns the name of the first stream of a generation above 0. It is nil if the group has no such streams.
	formatFirstName func(generation int) string
	// findInitialStream returns the first stream of generation 0, or nil if it does not exist.
	findInitialStream func(ctx context.Context) (*series.Stream, error)
}

// period is a time in which a group has had one layout and one CFGCNT. It lasts until the next one.
type period struct {
	// Start is a result of RecordConfig.
	Start       int64  `json:"start"`
	Key         string `json:"key"`
	ChangeCount uint16 `json:"change_count"`
	Generation  int    `json:"generation,omitzero"`
	// Boundary separates a generation above 0 from the previous one. It is the start of the other layout in between, which
	// precedes every frame of this generation. A slash and the CFGCNT of that layout follow, if the device has since raised it.
	Boundary string `json:"boundary,omitempty"`
}

// deviceHistory has the layouts of one device.
type deviceHistory struct {
	// Digest covers all that the layouts of the latest configuration depend on. It has applied since Start.
	Digest string `json:"digest"`
	Start  int64  `json:"start,omitzero"`
	// FirstTime is that of the first frame of the configuration with the start 0.
	FirstTime int64 `json:"first_time,omitzero"`
	// Periods has those of each group, in time order. No slice is modified.
	Periods map[string][]period `json:"periods,omitempty"`
}

// RecordConfig takes the configurations of a device in the order in which they apply, each with the time of its first frame.
// It returns the argument start of ResolveStreams: 0 for the first one, and then that time, unless the clock has gone back.
// The result stays the same while the layouts do, also through a restart, so that live frames have the schema of their backlog.
func (r *Resolver) RecordConfig(deviceName string, config *c37118.Config, frameTime int64) (start int64) {
	var described []byte
	for _, station := range config.Stations {
		described = fmt.Appendf(described, "%q %d %d %q", station.Name, station.IDCode, station.ChangeCount, station.Digitals)
		for _, phasor := range station.Phasors {
			described = fmt.Appendf(described, "%q %t", phasor.Name, phasor.IsCurrent)
		}
		for _, analog := range station.Analogs {
			described = fmt.Appendf(described, "%q", analog.Name)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	history, digest := r.histories[deviceName], formatHash(described)
	if history.Digest != digest {
		if history.Digest == "" {
			history.FirstTime = frameTime
		} else {
			history.Start = max(frameTime, history.Start+1)
		}
		history.Digest = digest
		r.histories[deviceName], r.needsSave = history, true
	}
	return history.Start
}

// hashGeneration returns what distinguishes the streams of a generation above 0.
func hashGeneration(key string, generation int) string {
	return formatHash(fmt.Appendln(nil, key, generation))
}

// countPeriodsUntil returns the number of periods that start at or before start.
func countPeriodsUntil(periods []period, start int64) int {
	if index := slices.IndexFunc(periods, func(next period) bool { return next.Start > start }); index >= 0 {
		return index
	}
	return len(periods)
}

// proposePeriod returns the period of l that includes start, as far as periods show it. The start 0 precedes all others.
func (l layout) proposePeriod(periods []period, start int64) (_ period, isRecorded bool) {
	proposed, earlier := period{Start: start, Key: l.key, ChangeCount: l.changeCount}, periods[:countPeriodsUntil(periods, start)]
	if index := slices.IndexFunc(periods, func(next period) bool { return next.Key == l.key }); start == 0 && index >= 0 {
		return periods[index], true
	}
	if last := len(earlier) - 1; last >= 0 && earlier[last].Key == l.key {
		proposed.Generation, proposed.Boundary = earlier[last].Generation, earlier[last].Boundary
		return proposed, earlier[last].ChangeCount == l.changeCount
	}
	if slices.ContainsFunc(earlier, func(next period) bool { return next.Key == l.key }) {
		proposed.Boundary = l.formatBoundary(earlier[len(earlier)-1])
		for _, other := range periods {
			if other.Key == l.key {
				proposed.Generation = max(proposed.Generation, other.Generation+1)
			}
		}
	}
	return proposed, false
}

// findReplacedPeriod returns the period of another layout that l follows at start.
func (l layout) findReplacedPeriod(history map[string][]period, start int64) (_ period, exists bool) {
	periods := history[l.group]
	if len(periods) == 0 {
		periods = history[l.parentGroup]
	}
	count := countPeriodsUntil(periods, start)
	if start == 0 || count == 0 || periods[count-1].Key == l.key {
		return period{}, false
	}
	return periods[count-1], true
}

func hasHadMembers(history map[string][]period) bool {
	emptyKey := formatHash(nil)
	for _, periods := range history {
		if slices.ContainsFunc(periods, func(next period) bool { return next.Key != emptyKey }) {
			return true
		}
	}
	return false
}

// formatBoundary returns period.Boundary for a use of l that follows between.
func (l layout) formatBoundary(between period) string {
	if between.ChangeCount < l.changeCount {
		return fmt.Sprint(between.Start, "/", between.ChangeCount)
	}
	return fmt.Sprint(between.Start)
}

// formatLayoutTime returns the value of layoutTimeTag for a configuration that has applied since start.
func (r *Resolver) formatLayoutTime(deviceName string, start int64) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return fmt.Sprint(cmp.Or(start, r.histories[deviceName].FirstTime))
}

// lookUpStream returns nil if no stream has that name.
func (r *Resolver) lookUpStream(ctx context.Context, name string) (*series.Stream, error) {
	stored, err := r.claimStreams(ctx, []series.Stream{series.Named(name)})
	if err != nil {
		return nil, err
	}
	return stored[0], nil
}

// hasEarlierUse reports whether the streams of generation were created for a use of l before betweenStart, when the group had another layout.
// Their existence alone also fits another collector that has received the same change. Without layoutTimeTag that is unknown:
// a collector, whose frames are recent, then avoids them, and an import, whose capture can be as old as they are, continues them.
func (r *Resolver) hasEarlierUse(ctx context.Context, l layout, generation int, betweenStart int64) (_ bool, err error) {
	var stored *series.Stream
	if generation == 0 {
		stored, err = l.findInitialStream(ctx)
	} else {
		stored, err = r.lookUpStream(ctx, l.formatFirstName(generation))
	}
	if stored == nil {
		return false, err
	}
	if layoutTime, err := strconv.ParseInt(stored.Tags[layoutTimeTag], 10, 64); err == nil {
		return layoutTime < betweenStart, nil
	}
	return generation == 0 && !r.isImport, nil
}

// skipLaterUses returns the first generation from the given one on whose streams were not created for a use of l after start.
// A collector that has missed the use at start can have taken its generation before the backlog of this one arrives.
func (r *Resolver) skipLaterUses(ctx context.Context, l layout, generation int, start int64) (int, error) {
	for ; generation > 0; generation++ {
		stored, err := r.lookUpStream(ctx, l.formatFirstName(generation))
		if stored == nil {
			return generation, err
		}
		if byCount, byTime := l.followsBoundary(stored.Tags[layoutStartTag], start); byCount || byTime {
			break
		}
	}
	return generation, nil
}

// resolveGenerations returns the period of each of layouts, which are those of a configuration that has applied since start.
// A group with a parentGroup and without members is recorded only if it has had some.
func (r *Resolver) resolveGenerations(ctx context.Context, deviceName string, layouts []layout, start int64) ([]period, error) {
	proposed := make([]period, len(layouts))
	var added, probed []int
	previousPeriods := map[int]period{} // For each of layouts that replaces another.
	r.mutex.Lock()
	history := r.histories[deviceName].Periods
	startTime, isNewDevice := cmp.Or(start, r.histories[deviceName].FirstTime), !hasHadMembers(history)
	for index, current := range layouts {
		var isRecorded bool
		periods := history[current.group]
		if proposed[index], isRecorded = current.proposePeriod(periods, start); isRecorded {
			continue
		}
		if current.formatFirstName != nil {
			probed = append(probed, index)
			if previous, exists := current.findReplacedPeriod(history, start); exists {
				previous.Start = cmp.Or(previous.Start, r.histories[deviceName].FirstTime)
				previousPeriods[index] = previous
			}
		}
		if current.formatFirstName != nil || len(periods) > 0 || current.parentGroup == "" {
			added = append(added, index)
		}
	}
	r.mutex.Unlock()
	for len(probed) > 0 { // Another collector can have seen a layout return.
		var candidates []series.Stream
		for _, index := range probed {
			for offset := range probedGenerationCount {
				candidates = append(candidates, series.Named(layouts[index].formatFirstName(proposed[index].Generation+1+offset)))
			}
		}
		stored, err := r.claimStreams(ctx, candidates)
		if err != nil {
			return nil, err
		}
		var raised []int
		for position, index := range probed {
			known := proposed[index].Generation
			for offset, stream := range stored[position*probedGenerationCount:][:probedGenerationCount] {
				if stream == nil {
					continue
				}
				byCount, byTime := layouts[index].followsBoundary(stream.Tags[layoutStartTag], startTime)
				if r.isImport && byCount != byTime {
					return nil, fmt.Errorf("the layout of %s has had several uses, and CFGCNT %d and the time %d select different ones "+
						"(tag %s: %s): import with another --prefix", layouts[index].group, layouts[index].changeCount, startTime, layoutStartTag, stream.Tags[layoutStartTag])
				}
				// A CFGCNT is more reliable than the clock of a device. But a device can reset it, so for a collector that is new to the device, either suffices.
				if byCount || byTime && isNewDevice {
					proposed[index].Generation, proposed[index].Boundary = known+1+offset, stream.Tags[layoutStartTag]
				}
			}
			if proposed[index].Generation > known {
				raised = append(raised, index)
			}
		}
		probed = raised
	}
	for index, previous := range previousPeriods { // The history can lack an earlier use.
		isUsed, err := r.hasEarlierUse(ctx, layouts[index], proposed[index].Generation, previous.Start)
		if err != nil {
			return nil, err
		}
		if isUsed {
			proposed[index].Generation, proposed[index].Boundary = proposed[index].Generation+1, layouts[index].formatBoundary(previous)
		}
		r.mutex.Lock()
		isSuperseded := r.histories[deviceName].Start > start // That can have changed while the lookups have waited for the cluster.
		r.mutex.Unlock()
		if isSuperseded {
			if proposed[index].Generation, err = r.skipLaterUses(ctx, layouts[index], proposed[index].Generation, start); err != nil {
				return nil, err
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range added {
		r.recordPeriod(deviceName, layouts[index].group, proposed[index])
	}
	return proposed, nil
}

// followsBoundary reports whether l, whose first frame has startTime, is not that of an earlier backlog or capture.
// If boundary has no CFGCNT, byCount equals byTime.
func (l layout) followsBoundary(boundary string, startTime int64) (byCount, byTime bool) {
	timeText, countText, hasCount := strings.Cut(boundary, "/")
	boundaryTime, _ := strconv.ParseInt(timeText, 10, 64)
	boundaryCount, _ := strconv.Atoi(countText)
	byTime = startTime >= boundaryTime
	return hasCount && int(l.changeCount) > boundaryCount || !hasCount && byTime, byTime
}

// recordPeriod requires the mutex.
func (r *Resolver) recordPeriod(deviceName, group string, added period) {
	history := r.histories[deviceName]
	periods := slices.Clone(history.Periods[group])
	periods = slices.Insert(periods, countPeriodsUntil(periods, added.Start), added)
	for index := 0; index < len(periods) && len(periods) > maxPeriodCount; index++ {
		if slices.ContainsFunc(periods[index+1:], func(later period) bool { return later.Key == periods[index].Key }) {
			periods = slices.Delete(periods, index, index+1)
		}
	}
	if history.Periods == nil {
		history.Periods = map[string][]period{}
	}
	history.Periods[group] = periods
	r.histories[deviceName], r.needsSave = history, true
}
