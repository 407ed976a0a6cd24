package rules

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

// A tail keeps the points from keptSpan before the end of its last job, up to a length of maxTailSpan.
const (
	keptSpan    = lookback + 250*time.Millisecond
	maxTailSpan = maxJobSpan + keptSpan
)

const maxOwnWrites = 256

// feed turns the changes of a subscription into the intervals that instances must evaluate. It keeps
// the newest points, so that live data needs no query. It is not safe for concurrent use.
type feed struct {
	instances []*instance
	ids       []series.StreamID
	tails     map[series.StreamID]*tail
	bindings  *selection.Bindings[tail]
	// instanceTails has the tail of each of the readIDs of each instance.
	instanceTails [][]*tail
	// isOutdated marks each instance that lacks a status stream that has appeared. needsPlan is then notified, as after the deletion of a stream.
	isOutdated []bool
	needsPlan  task.Signal
}

// tail is the end of one stream.
//
// Invariant: points has the stored points from start on, apart from changes that the subscription has yet to deliver. Its elements are never modified.
type tail struct {
	start  int64
	points series.Points
	// readers has the indexes of the instances that read the stream, apart from writer, which is -1 unless one of them stores it.
	readers []int
	writer  int
	// outdated has the instances that assume that the stream does not exist.
	outdated []int
	// ownWrites has the extents of the writes of writer that the subscription has not yet reported.
	ownWrites []series.Interval
}

// expectWrite can forget an earlier write, which then only costs a comparison.
func (t *tail) expectWrite(extent series.Interval) {
	t.ownWrites = append(t.ownWrites[max(0, len(t.ownWrites)-maxOwnWrites):], extent)
}

// takeOwnWrite reports whether all of times are within ownWrites, and forgets those whose last point is among them.
func (t *tail) takeOwnWrite(times []int64) (isOwn bool) {
	isOwn = true
	for _, pointTime := range times {
		index := slices.IndexFunc(t.ownWrites, func(extent series.Interval) bool { return extent.Start <= pointTime && pointTime < extent.End })
		if isOwn = isOwn && index >= 0; index >= 0 && t.ownWrites[index].End == pointTime+1 {
			t.ownWrites = slices.Delete(t.ownWrites, index, index+1)
		}
	}
	return isOwn
}

func newFeed(instances []*instance, needsPlan task.Signal) *feed {
	f := &feed{
		instances: instances, tails: map[series.StreamID]*tail{}, instanceTails: make([][]*tail, len(instances)),
		isOutdated: make([]bool, len(instances)), needsPlan: needsPlan,
	}
	for index, planned := range instances {
		for _, id := range planned.readIDs {
			read := f.addTail(id)
			if f.instanceTails[index] = append(f.instanceTails[index], read); id == planned.output.ID {
				read.writer = index
			} else {
				read.readers = append(read.readers, index)
			}
		}
		for _, id := range planned.absentStatusIDs {
			absent := f.addTail(id)
			absent.outdated = append(absent.outdated, index)
		}
	}
	f.bindings = selection.NewBindings(f.tails)
	return f
}

func (f *feed) addTail(id series.StreamID) *tail {
	if f.tails[id] == nil {
		f.ids, f.tails[id] = append(f.ids, id), &tail{writer: -1}
	}
	return f.tails[id]
}

// subscribe starts each tail after the points that the subscription may not deliver.
func (f *feed) subscribe(ctx context.Context, connection *client.Client, cursor string) (*client.Subscription, error) {
	subscription, err := connection.Subscribe(ctx, client.SubscribeOptions{IDs: f.ids, Cursor: cursor})
	if err != nil {
		return nil, err
	}
	ends, err := connection.NewExecutor().Reader.Ends(ctx, f.ids)
	if err != nil {
		subscription.Close()
		return nil, err
	}
	for index, end := range ends {
		started := f.tails[f.ids[index]]
		if started.start = end; end != series.MinTime {
			f.markOutdated(started)
		}
	}
	return subscription, nil
}

// findInputsEnd returns the end of the points of the instance with an index that precede the subscription.
func (f *feed) findInputsEnd(index int) int64 {
	end := series.MinTime
	for _, read := range f.instanceTails[index] {
		end = max(end, read.start)
	}
	return end
}

func (f *feed) markOutdated(written *tail) {
	for _, index := range written.outdated {
		f.isOutdated[index] = true
		f.needsPlan.Notify()
	}
}

// applyChanges calls mark for each instance whose result changes can affect, with the times of that result.
// An instance's own writes affect nothing, but any other change of its output must be repaired, such as an undo.
// The loss of all points of an input withdraws no change of an alarm.
func (f *feed) applyChanges(changes []series.Change, mark func(index int, interval series.Interval)) {
	var intervals intervalSet
	for offset := range changes {
		change, previous := &changes[offset], -1
		intervals = listChangedIntervals(intervals[:0], change)
		if change.Kind == series.StreamDeleted {
			f.needsPlan.Notify()
		}
		markInstance := func(index int) {
			if index >= 0 && index != previous && (!deletesAllPoints(change) || !f.instances[index].rule.isAlarm()) {
				for _, interval := range intervals {
					mark(index, f.instances[index].addMargins(interval))
				}
				previous = index
			}
		}
		for column, changed := range f.bindings.Resolve(change) {
			if changed == nil {
				continue
			}
			if change.Kind != series.PointsWritten {
				changed.discardPoints()
				markInstance(changed.writer)
			} else if f.markOutdated(changed); len(changed.readers) > 0 {
				changed.addPoints(change, column)
			}
			if change.Kind == series.PointsWritten && changed.writer >= 0 && !changed.takeOwnWrite(change.Times) {
				markInstance(changed.writer)
			}
			for _, index := range changed.readers {
				markInstance(index)
			}
		}
	}
}

// deletesAllPoints includes the deletion of a stream, and the repair that gives up its catalog.
func deletesAllPoints(change *series.Change) bool {
	return change.Kind != series.PointsWritten && change.Interval == series.AllTime
}

func listChangedIntervals(intervals intervalSet, change *series.Change) intervalSet {
	if change.Kind != series.PointsWritten {
		return append(intervals, change.Interval)
	}
	if len(change.Times) > 0 {
		if extent := (series.Interval{Start: slices.Min(change.Times), End: slices.Max(change.Times) + 1}); measureInterval(extent) <= uint64(maxJobSpan) {
			return append(intervals, extent)
		}
	}
	for _, timestamp := range change.Times {
		intervals.add(series.Interval{Start: timestamp, End: timestamp + 1})
	}
	return intervals
}

// addPoints appends new points, and ignores repeated ones. Any other write makes the tail start after it.
func (t *tail) addPoints(change *series.Change, column int) {
	for row, timestamp := range change.Times {
		value, count := change.Values[row*len(change.Streams)+column], len(t.points.Times)
		if timestamp < t.start {
			continue
		}
		if count == 0 || timestamp > t.points.Times[count-1] {
			t.points.Times, t.points.Values = append(t.points.Times, timestamp), append(t.points.Values, value)
		} else if index, exists := slices.BinarySearch(t.points.Times, timestamp); !exists || math.Float64bits(t.points.Values[index]) != math.Float64bits(value) {
			t.moveStart(timestamp + 1)
		}
	}
	if count := len(t.points.Times); count > 0 && uint64(t.points.Times[count-1]-t.points.Times[0]) > uint64(maxTailSpan+time.Second) {
		t.moveStart(t.points.Times[count-1] - int64(maxTailSpan))
	}
}

func (t *tail) discardPoints() {
	if count := len(t.points.Times); count > 0 {
		t.moveStart(t.points.Times[count-1] + 1)
	}
}

func (t *tail) moveStart(start int64) {
	t.start, t.points = start, slicePoints(t.points, series.Interval{Start: start, End: series.EndOfTime})
}

// newJob returns a job that has its points, unless one of its inputs needs a query. The points of the output are then empty.
func (f *feed) newJob(index int, interval series.Interval) job {
	created := job{index: index, instance: f.instances[index], interval: interval}
	start, points := created.instance.addMargins(interval).Start, make([]series.Points, len(f.instanceTails[index]))
	keptStart, isCovered := widenInterval(series.Interval{Start: interval.End}, keptSpan).Start, true
	for offset, read := range f.instanceTails[index] {
		if read.writer == index {
			continue
		}
		isCovered, points[offset] = isCovered && start >= read.start, read.points
		if count := len(read.points.Times); count > 0 && keptStart > read.start && keptStart <= read.points.Times[count-1] {
			read.moveStart(keptStart)
		}
	}
	if isCovered {
		created.points = points
	}
	return created
}
