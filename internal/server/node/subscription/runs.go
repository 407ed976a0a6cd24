package subscription

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	// streamsPerSnapshot bounds the memory of one read of undecided points.
	streamsPerSnapshot = 256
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
	undecided           map[*pb.Stream][]int64
	undecidedStreams    []*pb.Stream
	undecidedPointCount int
	nextReadTime        time.Time
	// outcomes belongs to one mutation.
	outcomes map[*runWrite]runOutcome
}

// runOutcome is the effect of a write on the streams that share a list of writes.
type runOutcome struct {
	preferredTimes []int64
	writes         *runWrite
}

func newRunFilter() runFilter {
	return runFilter{histories: map[*pb.Stream]*runHistory{}, undecided: map[*pb.Stream][]int64{}, outcomes: map[*runWrite]runOutcome{}}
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
			outcome = runOutcome{history.writes.findPreferred(run, times), history.writes}
			if len(outcome.preferredTimes) > 0 {
				outcome.writes = history.writes.prepend(run, outcome.preferredTimes)
			}
			f.outcomes[history.writes] = outcome
		}
		if len(outcome.preferredTimes) == 0 || history.isCompleteFrom(outcome.preferredTimes[0]) {
			preferredTimes[index] = outcome.preferredTimes
		} else {
			f.addUndecided(stream, outcome.preferredTimes)
		}
		history.writes = outcome.writes
	}
	return preferredTimes
}

func (f *runFilter) addUndecided(stream *pb.Stream, times []int64) {
	if f.undecided[stream] == nil {
		f.undecidedStreams = append(f.undecidedStreams, stream)
	}
	f.undecided[stream] = append(f.undecided[stream], times...)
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

// sendUndecided sends the stored values at the undecided times, which belong to the first group, and then reports its progress.
// They can be newer than its position. That is harmless, because the entries up to their snapshot follow.
func (s *sender) sendUndecided(ctx context.Context) error {
	if !s.runs.hasUndecided() {
		return nil
	}
	startTime := s.Scheduler.Now()
	for s.runs.hasUndecided() {
		if err := admission.RunInClass(ctx, admission.Query, s.addUndecidedPage); err != nil {
			return err
		}
		s.isHeartbeatDue = true
		if err := s.sendIfDue(); err != nil {
			return err
		}
	}
	s.runs.nextReadTime = s.Scheduler.Now().Add(min(readPauseFactor*s.Scheduler.Since(startTime), maxReadPause))
	return nil
}

// addUndecidedPage decides the first streams, which have about Limits.PagePoints undecided times.
func (s *sender) addUndecidedPage(ctx context.Context) error {
	filter, pointCount := &s.runs, 0
	var ids []series.StreamID
	for _, stream := range filter.undecidedStreams {
		ids, pointCount = append(ids, stream.ToSeries().ID), pointCount+len(filter.undecided[stream])
		if len(ids) == streamsPerSnapshot || pointCount >= s.Limits.PagePoints {
			break
		}
	}
	streams, points, lastTimes := filter.undecidedStreams[:len(ids)], make([]series.Points, len(ids)), make([]int64, len(ids))
	err := readSnapshot(ctx, s.Server, s.Log.senderSnapshots, s.Source.SnapshotStreams, ids, func(ctx context.Context, index int, state tree.RangeState) (err error) {
		points[index], lastTimes[index], err = s.readUndecided(ctx, state, ids[index], filter.undecided[streams[index]])
		return err
	})
	if err == nil {
		err = s.Log.confirmLive(s.groups[0]) // Otherwise the snapshots can have points of an undo, which no entry has.
	}
	if err != nil {
		return err
	}
	for index, stream := range streams {
		if history := filter.histories[stream]; history != nil {
			history.lastStoredTime = min(history.lastStoredTime, lastTimes[index])
		}
		for start := 0; start < len(points[index].Times); start += batch.MaxPoints {
			s.builder.addChange(newWrite(stream, points[index].Slice(start, min(start+batch.MaxPoints, len(points[index].Times)))))
		}
		delete(filter.undecided, stream)
	}
	filter.undecidedStreams, filter.undecidedPointCount = filter.undecidedStreams[len(ids):], filter.undecidedPointCount-pointCount
	return nil
}

// readUndecided returns the points of a stream at times, which it reorders, and the last time of the stream.
func (s *sender) readUndecided(ctx context.Context, state tree.RangeState, id series.StreamID, times []int64,
) (points series.Points, lastTime int64, err error) {
	reader, err := s.Trees.OpenStream(ctx, state, id)
	if err == nil {
		lastTime, err = reader.FindNearestTime(ctx, series.EndOfTime, series.Backward)
	}
	if series.HasCode(err, series.CodeNotFound) {
		return points, math.MinInt64, nil
	}
	if err == nil {
		slices.Sort(times)
		points, err = reader.ReadAt(ctx, slices.Compact(times))
	}
	return points, lastTime, err
}
