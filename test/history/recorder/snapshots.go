package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/history"
)

const (
	snapshotInterval = 700 * time.Millisecond
	// maxKeptSnapshots includes the first one, which is never deleted.
	maxKeptSnapshots = 3
)

// recordedSnapshot is a snapshot whose creation was acknowledged, and the streams that are read from it.
type recordedSnapshot struct {
	series.Snapshot
	creation history.Span
	streams  []series.Stream
}

// startSnapshotClient creates, reads and deletes snapshots.
func (r *Recorder) startSnapshotClient() {
	r.startLoop(snapshotInterval, func(random *rand.Rand) {
		r.createSnapshot(random)
		_ = r.ReadSnapshots(r.lifetime) // The history has the errors.
		if len(r.snapshots) > maxKeptSnapshots {
			name := r.snapshots[1].Name
			r.snapshots = append(r.snapshots[:1], r.snapshots[2:]...)
			_ = r.connection.DeleteSnapshot(r.lifetime, name) // A remaining snapshot is harmless.
		}
	})
}

func (r *Recorder) createSnapshot(random *rand.Rand) {
	created := recordedSnapshot{streams: []series.Stream{r.getFocus(r.contended), pick(random, r.contended)}}
	for range 4 {
		created.streams = append(created.streams, pick(random, r.streams))
	}
	var selection series.SnapshotSelection
	if len(r.snapshots) > 0 && random.IntN(2) == 0 {
		selection.Filter.Prefix = r.prefix
		selection.Interval = &r.makeRecentRead(created.streams[0]).Interval
	}
	created.creation = history.Span{Call: r.getElapsed()}
	snapshot, err := r.connection.CreateSnapshot(r.lifetime, fmt.Sprintf("history-%x", rand.Uint64()), selection)
	created.Snapshot, created.creation.Return = snapshot, r.getElapsed()
	if err == nil {
		r.snapshots = append(r.snapshots, created)
		return
	}
	r.recordFailure(created, err)
}

// ReadSnapshots records reads of each snapshot that is kept, and of the changes since.
// Other packages call it only after Stop.
func (r *Recorder) ReadSnapshots(ctx context.Context) (err error) {
	for _, snapshot := range r.snapshots {
		view, failure := r.connection.OpenSnapshot(ctx, snapshot.Name)
		if failure == nil {
			failure = r.readSnapshot(ctx, view, snapshot)
		} else {
			r.recordFailure(snapshot, failure)
		}
		err = errors.Join(err, failure, r.queryChanges(ctx, snapshot))
	}
	return err
}

func (r *Recorder) queryChanges(ctx context.Context, since recordedSnapshot) error {
	span := history.Span{Call: r.getElapsed()}
	results, err := r.connection.Changes(ctx, series.ListIDs(since.streams), series.AllTime, since.Name)
	span.Return = r.getElapsed()
	if err != nil {
		r.addRead(&history.Read{Span: span, Stream: since.streams[0].Name, Reader: "changes", Failure: series.AsError(err)})
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, intervals := range results {
		query := &history.ChangeQuery{Span: span, Stream: since.streams[index].Name, Since: since.creation, Intervals: intervals}
		r.history.ChangeQueries = append(r.history.ChangeQueries, query)
	}
	return nil
}

// RecordCopy calls makeCopy, which copies all data to another cluster. Its result records
// reads of every stream through a client of that cluster, as reads of a snapshot.
func (r *Recorder) RecordCopy(makeCopy func()) (readCopy func(context.Context, *client.Client) error) {
	creation := history.Span{Call: r.getElapsed()}
	makeCopy()
	creation.Return = r.getElapsed()
	copied := recordedSnapshot{series.Snapshot{Name: "copy", Interval: series.AllTime}, creation, r.streams}
	return func(ctx context.Context, view *client.Client) error { return r.readSnapshot(ctx, view, copied) }
}

func (r *Recorder) readSnapshot(ctx context.Context, view *client.Client, snapshot recordedSnapshot) (err error) {
	for _, stream := range snapshot.streams {
		// A point outside the snapshot's interval is a violation.
		points, failure := view.Raw(ctx, stream.ID, series.AllTime)
		r.addRead(&history.Read{Span: snapshot.creation, Stream: stream.Name, Reader: "snapshots", Snapshot: snapshot.Name,
			Interval: snapshot.Interval, Points: points, Failure: series.AsError(failure)})
		err = errors.Join(err, failure)
	}
	return err
}

func (r *Recorder) recordFailure(snapshot recordedSnapshot, err error) {
	r.addRead(&history.Read{Span: snapshot.creation, Stream: snapshot.streams[0].Name, Reader: "snapshots", Failure: series.AsError(err)})
}
