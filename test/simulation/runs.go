package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
)

const (
	checkRuns         = "each acknowledged run reads back exactly, and the lowest one is preferred"
	countCheckedRuns  = "checked streams with runs"
	runCount          = 4
	runWritesPerRound = 8
)

var runsOperation = fault{"conflicting runs", func(c *Cluster) bool {
	if !c.GetState().Permits(cluster.FormatVersion5) {
		return false
	}
	c.startOperation(c.WriteRuns)
	return true
}}

// runContents has the points of each run. The index is the creation time of the run, or 0 for the ordinary writes.
type runContents [runCount]model.Content

func (r *runContents) getPreferred() (preferred model.Content) {
	for index := runCount - 1; index >= 0; index-- {
		for time, value := range r[index] {
			if value != 0 {
				preferred[time] = value
			}
		}
	}
	return preferred
}

// WriteRuns writes overlapping runs to a new stream that a subscriber follows, and then
// an ordinary write and a deletion that it undoes. It checks all versions after each phase.
func (c *Cluster) WriteRuns() { c.runUndoClient((*undoClient).writeRuns) }

func (u *undoClient) writeRuns(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, deletionID := u.cluster, u.cluster.random.Uint64()
	u.runs = new(runContents)
	mirror, err := u.startRunMirror(ctx)
	if err != nil {
		return err
	}
	for range 2 {
		u.writeRunRound(ctx)
		if err := u.checkRuns(ctx); err != nil {
			return err
		}
	}
	mirror.hasOnlyRuns = false
	for _, add := range []func(*producer.Write){u.addOrdinaryPoints, u.addRunPoints, u.drawDeletion(deletionID)} {
		u.waitForWrite(ctx, u.submitWrite(add))
	}
	u.writeRunRound(ctx)
	if err := u.undoDeletion(ctx, deletionID); err != nil {
		return err
	}
	if err := u.checkRuns(ctx); err != nil {
		return err
	}
	u.expected = u.runs.getPreferred()
	for mirror.content != u.expected {
		if !u.scheduler.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the subscriber has %v, expected %v", mirror.content, u.expected)
		}
	}
	c.count(countCheckedRuns)
	return u.checkContent(ctx)
}

func (u *undoClient) writeRunRound(ctx context.Context) {
	var writes []*clientWrite
	for range runWritesPerRound {
		writes = append(writes, u.submitWrite(u.addRunPoints))
		u.scheduler.Sleep(ctx, choose(u.cluster.random, 0, u.cluster.loop.DrawDuration(0, 400*time.Millisecond)))
	}
	for _, write := range writes {
		u.waitForWrite(ctx, write)
	}
}

// addRunPoints gives all runs the value 1 at even times, and their index at odd ones.
func (u *undoClient) addRunPoints(write *producer.Write) {
	index, frames := 1+u.cluster.random.IntN(runCount-1), u.workload.drawFrames(1, 6)
	for row, time := range frames.Times {
		frames.Values[row] = float64(max(index*int(time%2), 1))
		u.runs[index][time-firstTime] = uint32(frames.Values[row])
	}
	write.Run = series.MakeRunID(int64(index), 0)
	write.AddFrames(u.layout, frames)
}

func (u *undoClient) addOrdinaryPoints(write *producer.Write) {
	frames := u.workload.drawFrames(1, 6)
	write.AddFrames(u.layout, frames)
	for index := range u.runs {
		u.runs[index].Apply(model.Mutation{Times: makeTimeSet(frames.Times)})
	}
	u.runs[0].Apply(model.Mutation{Times: makeTimeSet(frames.Times), Value: uint32(frames.Values[0])})
}

func (u *undoClient) checkRuns(ctx context.Context) error {
	actual, err := callUntilAnswered(ctx, u, (*nodeService).queryRuns, &u.stream.ID)
	if err == nil && *actual != *u.runs {
		u.cluster.Fail(checkRuns, "stream %s has %v, expected %v", u.stream.ID, *actual, *u.runs)
	}
	return err
}

// runMirror is what a subscriber has received of a stream with runs.
type runMirror struct {
	content model.Content
	// While the stream has only runs, a value that rises is that of a run that loses.
	hasOnlyRuns bool
}

func (u *undoClient) startRunMirror(ctx context.Context) (*runMirror, error) {
	c, mirror := u.cluster, &runMirror{hasOnlyRuns: true}
	config := c.makeSubscriberConfig(ctx, u.endpoint)
	config.IDs = []series.StreamID{u.stream.ID}
	subscription, err := subscriber.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	if _, err := subscription.WaitUntilStarted(ctx); err != nil {
		return nil, err
	}
	u.scheduler.Go(func() {
		for {
			batch, err := subscription.Next(ctx)
			if ctx.Err() != nil || !c.requireNoError(err) {
				return
			}
			for _, change := range batch.Changes {
				mirror.applyChange(c, change)
			}
		}
	})
	return mirror, nil
}

func (m *runMirror) applyChange(c *Cluster, change series.Change) {
	if change.Kind != series.PointsWritten {
		m.content.Apply(model.Mutation{Times: makeClippedSet(change.Interval)})
	}
	for frame, time := range change.Times {
		previous, value := m.content[time-firstTime], uint32(change.Values[frame])
		if m.hasOnlyRuns && previous != 0 && value > previous {
			c.Fail(checkRuns, "the subscriber has received run %d after run %d at time=%d", value, previous, time-firstTime)
		}
		m.content[time-firstTime] = value
	}
}

// queryRuns is queryStream for all versions.
func (s *nodeService) queryRuns(ctx context.Context, id *series.StreamID) (*runContents, error) {
	states, release, err := s.SnapshotStreams(ctx, []series.StreamID{*id})
	if err != nil {
		return nil, err
	}
	defer release()
	return readRuns(ctx, s.GetTreeStore().(*tree.Store), states[0], *id)
}

func readRuns(ctx context.Context, trees *tree.Store, state tree.RangeState, id series.StreamID) (*runContents, error) {
	contents := new(runContents)
	reader, err := trees.OpenStream(ctx, state, id)
	if err != nil {
		return nil, err
	}
	return contents, reader.WithMaxSectionBytes(maxSectionBytes).RawVersions(ctx, series.AllTime, func(points multirun.Points) error {
		for index, time := range points.Times {
			contents[points.GetRun(index).CreationTime()][time-firstTime] = uint32(points.Values[index])
		}
		return nil
	})
}

// checkStoredRuns requires that the roots in the cluster's object store have all versions of the finished clients.
func (k *checker) checkStoredRuns(clients []*undoClient, getRoot func(rangeIndex uint32) []byte) {
	trees := tree.NewSerialStore(k.cluster.operator.Process.GetScheduler(), k.cluster.Bucket.Objects)
	for _, u := range clients {
		if u.runs == nil {
			continue
		}
		state := tree.RangeState{Root: getRoot(series.RangeOf(u.stream.ID, len(k.state.Ranges)))}
		if actual, err := readRuns(context.Background(), trees, state, u.stream.ID); err != nil || *actual != *u.runs {
			k.cluster.Fail(checkRuns, "a root of stream %s has %v (%v), expected %v", u.stream.ID, actual, err, u.runs)
		}
	}
}
