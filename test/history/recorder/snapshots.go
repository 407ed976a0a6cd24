package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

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
	r.addRead(&history.Read{Span: created.creation, Stream: created.streams[0].Name, Reader: "snapshots", Failure: series.AsError(err)})
}

// ReadSnapshots records reads of each snapshot that is kept, and of the changes since.
// Other packages call it only after Stop.
func (r *Recorder) ReadSnapshots(ctx context.Context) (err error) {
	for _, snapshot := range r.snapshots {
		view, openError := r.connection.OpenSnapshot(ctx, snapshot.Name)
		for _, stream := range snapshot.streams {
			read := &history.Read{Span: snapshot.creation, Stream: stream.Name, Reader: "snapshots",
				Interval: snapshot.Interval, Snapshot: snapshot.Name}
			failure := openError
			if failure == nil {
				// A point outside the snapshot's interval is then a violation.
				read.Points, failure = view.Raw(ctx, stream.ID, series.AllTime)
			}
			read.Failure = series.AsError(failure)
			r.addRead(read)
			err = errors.Join(err, failure)
		}
		err = errors.Join(err, r.queryChanges(ctx, snapshot))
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
