package recorder

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const (
	undoClientCount = 4
	undoInterval    = 200 * time.Millisecond
	// A deletion is undone after up to maxUndoDelay, so that faults and flushes can come between the two.
	maxUndoDelay   = 2 * time.Second
	undoPointCount = 30
)

// startUndoClient deletes new points of its own stream, overwrites two thirds of them, and undoes the deletion.
// The history has the undo as a write of the first third. The second third is overwritten before the undo, and must
// never return. The last third is overwritten after the undo's call, so it may return until that is acknowledged.
func (r *Recorder) startUndoClient(stream series.Stream) {
	p := r.newProducer(stream.Name, 4, client.WriterOptions{})
	r.startLoop(undoInterval, func(random *rand.Rand) {
		deleted := makeRun(random, stream, r.getElapsed(), undoPointCount)
		overwriteThird := func(index int) {
			times := deleted.Points.Times[index*undoPointCount/3:][:undoPointCount/3]
			run := makeRun(random, stream, 0, len(times))
			run.Points.Times = times
			p.writeRuns(run)
		}
		interval := series.Interval{Start: deleted.Points.Times[0], End: deleted.Points.Times[undoPointCount-1] + 1}
		readInterval := func() {
			read := &history.Read{Stream: stream.Name, Reader: "undo", Interval: interval}
			_ = r.readWithClient(r.lifetime, read) // The history has the error.
		}
		p.writeRuns(deleted)
		p.submit(func() (*client.Ack, error) { return p.writer.DeleteInterval(p.lifetime, stream, interval) },
			&history.Write{Stream: stream.Name, Deleted: &interval})
		overwriteThird(1)
		if err := p.writer.Flush(r.lifetime); err != nil {
			return
		}
		task.System.Sleep(r.running, time.Duration(random.Int64N(int64(maxUndoDelay))))
		complete := r.beginWrites(&history.Write{Stream: stream.Name, Producer: "undo", Points: deleted.Points.Slice(0, undoPointCount/3)})
		p.recordPossibleWrite(stream, deleted.Points.Slice(2*undoPointCount/3, undoPointCount))
		var undo sync.WaitGroup
		undo.Go(func() { complete(r.undoAll(stream)) })
		time.Sleep(time.Duration(random.Int64N(int64(undoInterval / 4))))
		readInterval()
		overwriteThird(2)
		undo.Wait()
		readInterval()
	})
}

// recordPossibleWrite lets points take effect from now until a later write of p to their times is acknowledged.
func (p *producer) recordPossibleWrite(stream series.Stream, points series.Points) {
	complete := p.beginWrites(&history.Write{Stream: stream.Name, Producer: p.name, Points: points})
	complete(&series.Error{Code: series.CodeUnavailable, Message: "an undo may restore these points", MayBeStored: true})
}

// undoAll retries until all deletions from stream are undone, because a failed undo may have had a part of its effect.
func (r *Recorder) undoAll(stream series.Stream) error {
	var deletions []series.Deletion
	for {
		var err error
		if deletions == nil {
			deletions, err = r.connection.ListDeletions(r.lifetime, series.DeletionFilter{Streams: []series.StreamID{stream.ID}})
		}
		if err == nil {
			err = r.connection.UndoDeletions(r.lifetime, deletions)
		}
		if err == nil || !series.AsError(err).Retryable() || !task.System.Sleep(r.lifetime, undoInterval) {
			return err
		}
	}
}
