package subscription

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

const (
	// The histories are discarded when there are minRunHistories more than twice the selected streams.
	minRunHistories = 1024
	// A read costs about the same for one time of a stream as for many. The next one therefore waits readPauseFactor
	// times as long as the last one took, but at most maxReadPause, or until the streams have maxUndecidedTimes on average.
	readPauseFactor   = 3
	maxReadPause      = time.Second
	maxUndecidedTimes = 128
)

// runFilter turns the writes of runs into ordinary writes of the preferred values. A point that loses to
// another run must not reach a subscriber, which would store it. The recent writes of the session decide that for
// live data. For older times, the session sends the stored value instead, before it reports any progress.
type runFilter struct {
	// Both maps are keyed by the elements of rangeGroup.selected, so a stream that is selected again has no history.
	histories map[*pb.Stream]*runHistory
	// undecided has the times to read, and undecidedStreams its keys in the order of the writes.
	undecided           map[*pb.Stream]undecidedTimes
	undecidedStreams    []*pb.Stream
	undecidedPointCount int
	nextReadTime        time.Time
	// outcomes belongs to one mutation.
	outcomes map[*runWrite]runOutcome
}

// runOutcome is the effect of a write on the streams that share a list of writes.
type runOutcome struct {
	preferredTimes    []int64
	writes, forgotten *runWrite
}

func newRunFilter() runFilter {
	return runFilter{histories: map[*pb.Stream]*runHistory{}, undecided: map[*pb.Stream]undecidedTimes{}, outcomes: map[*runWrite]runOutcome{}}
}

// forgetStreams takes the columns of an ordinary write or of a deletion.
func (f *runFilter) forgetStreams(group *rangeGroup, columns *writebuffer.Columns) {
	if len(f.histories) == 0 {
		return
	}
	for _, id := range columns.ListIDs() {
		delete(f.histories, group.selected[id])
	}
}

// limitHistories bounds the histories of streams that are no longer selected.
func (f *runFilter) limitHistories(selectedCount int) {
	if len(f.histories) > minRunHistories+2*selectedCount {
		clear(f.histories)
	}
}

// addWrite returns, for each of streams, the times at which the write is known to be preferred. times strictly increase.
func (f *runFilter) addWrite(streams []*pb.Stream, run series.RunID, times []int64) (preferredTimes [][]int64) {
	defer clear(f.outcomes)
	preferredTimes = make([][]int64, len(streams))
	for index, stream := range streams {
		history := f.histories[stream]
		if history == nil {
			history = &runHistory{lastStoredTime: series.EndOfTime}
			f.histories[stream] = history
		}
		outcome, isKnown := f.outcomes[history.writes]
		if !isKnown {
			outcome = runOutcome{preferredTimes: history.writes.findPreferred(run, times), writes: history.writes}
			if len(outcome.preferredTimes) > 0 {
				outcome.writes, outcome.forgotten = history.writes.prepend(run, outcome.preferredTimes)
			}
			f.outcomes[history.writes] = outcome
		}
		if len(outcome.preferredTimes) == 0 || history.isCompleteAt(outcome.preferredTimes) && !f.mustKeepOrder(stream) {
			preferredTimes[index] = outcome.preferredTimes
		} else {
			f.addUndecided(stream, outcome.preferredTimes, history.isInOrder(outcome.preferredTimes[0]))
		}
		history.writes = outcome.writes
		history.shortenGap(outcome.forgotten)
	}
	return preferredTimes
}

// mustKeepOrder reports whether a write of stream would overtake one that arrived in time order. It may overtake a backlog.
func (f *runFilter) mustKeepOrder(stream *pb.Stream) bool {
	return f.hasUndecided() && f.undecided[stream].hasOrderedWrite
}

func (f *runFilter) addUndecided(stream *pb.Stream, times []int64, isOrdered bool) {
	undecided, isListed := f.undecided[stream]
	if !isListed {
		f.undecidedStreams = append(f.undecidedStreams, stream)
	}
	undecided.times, undecided.hasOrderedWrite = append(undecided.times, times...), undecided.hasOrderedWrite || isOrdered
	f.undecided[stream] = undecided
	f.undecidedPointCount += len(times)
}

func (f *runFilter) hasUndecided() bool { return len(f.undecidedStreams) > 0 }

func (f *runFilter) isFull(pagePoints int) bool {
	return f.undecidedPointCount >= pagePoints+maxUndecidedTimes*len(f.undecidedStreams)
}

func (f *runFilter) isReadDue(now time.Time) bool { return !now.Before(f.nextReadTime) }

// requestRead ends the pause, and reports whether there is anything to read.
func (f *runFilter) requestRead() bool {
	f.nextReadTime = time.Time{}
	return f.hasUndecided()
}

// discardUndecided follows the deletion of the streams ids, which supersedes their writes. They need not be selected any more.
func (f *runFilter) discardUndecided(ids []series.StreamID) {
	if !f.hasUndecided() {
		return
	}
	isDeleted := map[series.StreamID]bool{}
	for _, id := range ids {
		isDeleted[id] = true
	}
	f.undecidedStreams = slices.DeleteFunc(f.undecidedStreams, func(stream *pb.Stream) bool {
		if !isDeleted[series.StreamID(stream.Id)] {
			return false
		}
		f.undecidedPointCount -= len(f.undecided[stream].times)
		delete(f.undecided, stream)
		return true
	})
}

// mergeUndecided replaces the times of each stream by an interval, which takes no further memory.
func (f *runFilter) mergeUndecided() {
	for stream, undecided := range f.undecided {
		f.undecided[stream] = undecided.mergeTimes()
	}
	f.undecidedPointCount = 0
}

// forwardRun sends the points of a run that are known to be preferred.
func (s *sender) forwardRun(group *rangeGroup, source writebuffer.Mutation) error {
	columns, block := s.builder.getProjection(source.Columns, group.selected), &s.builder.block
	if len(columns.streams) == 0 {
		return nil
	}
	if err := block.Parse(source.Points, len(source.Columns.ListIDs())); err != nil {
		return err
	}
	times := slices.Compact(slices.Sorted(slices.Values(block.Times)))
	preferredTimes := s.runs.addWrite(columns.streams, source.GetRunID(), times)
	first := preferredTimes[0]
	switch isUniform := !slices.ContainsFunc(preferredTimes, func(other []int64) bool { return !slices.Equal(other, first) }); {
	case isUniform && len(first) == len(times):
		return s.builder.addProjection(writebuffer.Mutation{Mutation: &pb.Mutation{Points: source.Points}, Columns: source.Columns}, group.selected)
	case isUniform && len(first) > 0:
		frames := selectFrames(block.Frames(columns.sourceColumns...), first)
		s.builder.addMutation(columns.layoutID, &pb.Mutation{Points: batch.Encode(frames, columns.allColumns)})
	case !isUniform:
		for index, stream := range columns.streams {
			if len(preferredTimes[index]) > 0 {
				frames := selectFrames(block.Frames(columns.sourceColumns[index]), preferredTimes[index])
				s.builder.addChange(newWrite(stream, series.Points{Times: frames.Times, Values: frames.Values}))
			}
		}
	}
	return nil
}

// selectFrames returns the frames whose time is among times, which are sorted.
func selectFrames(frames batch.Frames, times []int64) batch.Frames {
	selected := batch.Frames{ColumnCount: frames.ColumnCount}
	for index, time := range frames.Times {
		if _, isFound := slices.BinarySearch(times, time); isFound {
			selected.Times, selected.Values = append(selected.Times, time), append(selected.Values, frames.Slice(index, index+1).Values...)
		}
	}
	return selected
}
