package configstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/retry"
)

const (
	// savedPrefix has the keys of cluster.CheckpointProgress. It sorts after rootPrefix, so no node watches it.
	savedPrefix     = statePrefix + "~saved/"
	checkpointedKey = savedPrefix + "revision"
	// attemptKey is written at the start of a checkpoint. It only keeps nodes from saving at the same time.
	attemptKey = savedPrefix + "attempt"
	// failedAttemptValue replaces the empty value of attemptKey after a failure.
	failedAttemptValue = "failed"
	// lastFlushKey exists only in checkpoints, whose records have no revisions.
	lastFlushKey = savedPrefix + "flush"

	// minAttemptTimeout is the wait for the checkpoint of another node, which may have stopped.
	minAttemptTimeout = time.Second
	// progressTimeout bounds the wait while the checkpointed revision is unchanged. Otherwise one checkpoint that lasted
	// through an outage, or successive attempts of nodes that cannot reach the object store, would extend it without limit.
	progressTimeout = 10 * time.Second
)

var attemptPollBackoff = retry.Backoff{Initial: 10 * time.Millisecond, Max: 100 * time.Millisecond}

var errMarkerConflict = errors.New("another transaction has preceded the marker")

func applyProgress(progress *cluster.CheckpointProgress, entry *mvccpb.KeyValue) (err error) {
	switch string(entry.Key) {
	case checkpointedKey:
		progress.Revision, err = strconv.ParseInt(string(entry.Value), 10, 64)
		progress.RecordRevision = entry.ModRevision
	case attemptKey:
		progress.AttemptRevision, progress.HasAttemptFailed = entry.ModRevision, string(entry.Value) == failedAttemptValue
	case lastFlushKey:
		progress.LastFlushRevision, err = strconv.ParseInt(string(entry.Value), 10, 64)
	}
	return err
}

// listProgressEntries returns the keys and values of savedPrefix for a checkpoint of state.
func listProgressEntries(state *cluster.State) (entries [][2]string) {
	if revision := state.Checkpointed.Revision; revision != 0 {
		entries = append(entries, [2]string{checkpointedKey, strconv.FormatInt(revision, 10)})
	}
	if revision := state.GetLastFlushRevision(); revision != 0 && state.Permits(cluster.FormatVersion5) {
		entries = append(entries, [2]string{lastFlushKey, strconv.FormatInt(revision, 10)})
	}
	return entries
}

// AdvanceCheckpointedRevision returns the checkpointed revision once that is at least requiredRevision, which must be committed. Unless another
// node is doing so, it passes the current state to save, which must append it to the chain. It requires format version 5.
func (s *Store) AdvanceCheckpointedRevision(
	ctx context.Context, requiredRevision int64, save func(context.Context, *cluster.State) error,
) (int64, error) {
	var previous cluster.CheckpointProgress
	attemptTime, progressTime := s.scheduler.Now(), s.scheduler.Now()
	for pollCount := 1; ; pollCount++ {
		progress, err := s.readProgress(ctx)
		if err != nil || progress.Revision >= requiredRevision {
			return progress.Revision, err
		}
		if progress.AttemptRevision != previous.AttemptRevision {
			attemptTime = s.scheduler.Now()
		}
		if progress.Revision != previous.Revision {
			progressTime = s.scheduler.Now()
		}
		previous = progress
		attemptTimeout := max(minAttemptTimeout, s.Snapshot().GetCheckpointDelay(), 2*time.Duration(s.checkpointDuration.Load()))
		isOverdue := s.scheduler.Since(attemptTime).Abs() >= attemptTimeout || s.scheduler.Since(progressTime).Abs() >= progressTimeout
		if progress.AttemptRevision <= progress.Revision || progress.HasAttemptFailed || isOverdue {
			if revision, err := s.attemptCheckpoint(ctx, progress, save); !errors.Is(err, errMarkerConflict) {
				return revision, err
			}
		}
		if !attemptPollBackoff.Wait(ctx, s.scheduler, pollCount) {
			return 0, ctx.Err()
		}
	}
}

func (s *Store) readProgress(ctx context.Context) (progress cluster.CheckpointProgress, _ error) {
	entries, err := s.readKeys(ctx, savedPrefix)
	for _, entry := range entries {
		err = errors.Join(err, applyProgress(&progress, entry))
	}
	return progress, err
}

func (s *Store) readKeys(ctx context.Context, prefix string) ([]*mvccpb.KeyValue, error) {
	response, err := s.readLinearizably(ctx, "read the progress of the checkpoints", etcd.GetRequest{Key: prefix, IsPrefix: true})
	if err != nil {
		return nil, err
	}
	return response.Entries, nil
}

// attemptCheckpoint records the revision of its marker, and only in a history that has the marker.
// Up to that revision, such a history is the one that was saved, even if etcd was rolled back meanwhile.
func (s *Store) attemptCheckpoint(
	ctx context.Context, progress cluster.CheckpointProgress, save func(context.Context, *cluster.State) error,
) (int64, error) {
	startTime := s.scheduler.Now()
	marker, err := s.commitAsWriter(ctx, s.writers.takeWriter(), attemptKey, progress.AttemptRevision, "")
	if err != nil {
		return 0, err
	}
	state, err := s.readStateWithMarker(ctx, marker)
	if err == nil {
		err = save(ctx, state)
	}
	if err != nil {
		s.recordFailedAttempt(ctx, marker, marker.revision)
		return 0, err
	}
	s.checkpointDuration.Store(int64(s.scheduler.Since(startTime)))
	// If a slower node has recorded its revision meanwhile, this one is repeated.
	if progress = state.Checkpointed; progress.Revision >= marker.revision {
		s.writers.releaseWriter(marker)
		return progress.Revision, nil
	}
	recorder, err := s.commitAsWriter(ctx, marker, checkpointedKey, progress.RecordRevision, strconv.FormatInt(marker.revision, 10))
	if errors.Is(err, errMarkerConflict) { // The caller does not repeat it if the other node's revision suffices.
		s.recordFailedAttempt(ctx, s.writers.takeWriter(), marker.revision)
	}
	if err != nil {
		return 0, err
	}
	s.writers.releaseWriter(recorder)
	return marker.revision, nil
}

// recordFailedAttempt ends the wait of other nodes for the attempt at attemptRevision. If it fails, their timeout does.
func (s *Store) recordFailedAttempt(ctx context.Context, previous writer, attemptRevision int64) {
	if ctx.Err() != nil {
		s.writers.releaseWriter(previous)
	} else if recorder, err := s.commitAsWriter(ctx, previous, attemptKey, attemptRevision, failedAttemptValue); err == nil {
		s.writers.releaseWriter(recorder)
	}
}

// ReadMarkedState is ReadState after a transaction of its own, which no other history has. Without that, a state
// just after a rollback would be an ancestor of the lost states too, whose objects look like garbage by it.
func (s *Store) ReadMarkedState(ctx context.Context) (*cluster.State, error) {
	for ctx.Err() == nil {
		taken := s.writers.takeWriter()
		marker, err := s.commitAsWriter(ctx, taken, "", 0, "")
		if err == nil {
			defer s.writers.releaseWriter(marker)
			return s.readStateWithMarker(ctx, marker)
		}
		if taken.revision == 0 || !errors.Is(err, errMarkerConflict) {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func (s *Store) readStateWithMarker(ctx context.Context, marker writer) (*cluster.State, error) {
	state, err := s.ReadState(ctx)
	if err == nil && state.Writers[marker.id] != marker.revision {
		return nil, fmt.Errorf("the config store went backward: it lacks the change that had the revision %d", marker.revision)
	}
	return state, err
}

// commitAsWriter commits the next transaction of previous, which puts key unless that is empty. It returns errMarkerConflict unless key
// has expectedRevision, and the history has exactly the previous transaction. After a success, the caller must release the result.
func (s *Store) commitAsWriter(ctx context.Context, previous writer, key string, expectedRevision int64, value string) (writer, error) {
	writerKey, change := formatWriterKey(previous.id), newBatch()
	change.addOperation(makePut(writerKey, ""), previous.revision)
	if key != "" {
		change.addOperation(makePut(key, value), expectedRevision)
	}
	response, err := s.sendTransaction(ctx, etcd.Transaction{If: append(change.comparisons, s.history.makeGuard()), Then: change.operations})
	if err != nil {
		return writer{}, err
	}
	if response.Succeeded {
		return writer{previous.id, response.Revision}, nil
	}
	entries, err := s.readKeys(ctx, writerKey)
	switch {
	case err != nil:
		return writer{}, err
	case len(entries) > 0 && entries[0].ModRevision > previous.revision: // A duplicate has committed.
		return writer{previous.id, entries[0].ModRevision}, nil
	case len(entries) > 0 && entries[0].ModRevision == previous.revision:
		s.writers.releaseWriter(previous)
	}
	return writer{}, errMarkerConflict
}
