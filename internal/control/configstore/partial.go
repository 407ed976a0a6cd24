package configstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	maxConcurrentRootReads = 16
	// etcd sends the events of a revision just before that becomes readable.
	futureRevisionDelay = 500 * time.Microsecond
)

// rootReader supplies the root keys that a partial mirror needs, because it does not watch them.
//
// The newest root of a range was written by its owner or by the journal of a pending slice, or it is in
// the range's own key. So the owner reads those journals' root keys when it receives the range.
type rootReader struct {
	scheduler task.Scheduler
	owner     atomic.Uint64 // A cluster.JournalID.
	// lastFlush is the root key of the newest flush of this process, or nil.
	lastFlush atomic.Pointer[historySample]
}

// journalSet is the journals whose root keys must be read.
type journalSet map[cluster.JournalID]bool

// journalRoots has all root keys of journals at one revision.
type journalRoots struct {
	journals journalSet
	entries  []*mvccpb.KeyValue
}

func (r *rootReader) getOwner() cluster.JournalID { return cluster.JournalID(r.owner.Load()) }

// getLastFlush returns nil unless the newest flush of this process was one of the journal id.
func (r *rootReader) getLastFlush(id cluster.JournalID) *historySample {
	if last := r.lastFlush.Load(); last != nil && strings.HasPrefix(last.key, formatRootPrefix(id)) {
		return last
	}
	return nil
}

// addPredecessors adds the journals of the slices that entry transfers to the owner.
func (r *rootReader) addPredecessors(journals journalSet, entry *mvccpb.KeyValue, rangeCount int) {
	owner := r.getOwner()
	// The owner is a fixed64 field, so a record without these bytes needs no decoding.
	encodedOwner := binary.LittleEndian.AppendUint64(nil, uint64(owner))
	if !bytes.Contains(entry.Value, encodedOwner) {
		return
	}
	mayBeOwned := func(group *pb.RangeGroup) bool { return bytes.Contains(group.Record, encodedOwner) }
	// Applying entry reports the same error.
	_ = visitRangeList(entry.Value, rangeCount, mayBeOwned, func(_ cluster.RangeEpoch, record *cluster.Range) {
		if record.Owner == owner {
			journals.addSlices(record)
		}
	})
}

func (s journalSet) addSlices(r *cluster.Range) {
	for _, slice := range r.Pending {
		s[slice.Journal] = true
	}
}

// findWritersForEvents returns the journals whose root keys must be applied together with events, which follow state.
func (r *rootReader) findWritersForEvents(state *cluster.State, events []*mvccpb.Event, isFlushing bool) journalSet {
	journals := journalSet{}
	for _, event := range events {
		key := string(event.Kv.Key)
		if strings.HasPrefix(key, transferPrefix) && event.Kv.CreateRevision > state.Revision {
			r.addPredecessors(journals, event.Kv, len(state.Ranges))
		}
		// The deletion of a journal can overtake the response to the flush that released it.
		if strings.HasPrefix(key, journalPrefix) && event.Type == mvccpb.Event_DELETE && isFlushing {
			journals[r.getOwner()] = true
		}
	}
	return journals
}

// completeListing adds the roots of the owner's ranges to state, which was decoded without root keys.
func (r *rootReader) completeListing(ctx context.Context, member etcd.Member, state *cluster.State) error {
	owner, journals := r.getOwner(), journalSet{}
	for _, record := range state.Ranges {
		if record.Owner == owner {
			journals[owner] = true
			journals.addSlices(record)
		}
	}
	entries, err := r.readRoots(ctx, member, journals, state.Revision)
	if err != nil {
		return err
	}
	return applyEntries(state, entries)
}

// readRoots returns the root keys of journals at a revision that member has reported.
func (r *rootReader) readRoots(
	ctx context.Context, member etcd.Member, journals journalSet, revision int64,
) ([]*mvccpb.KeyValue, error) {
	ctx, cancel := r.scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ids := slices.Sorted(maps.Keys(journals))
	entries := make([][]*mvccpb.KeyValue, len(ids))
	err := r.scheduler.ForEach(ctx, len(ids), maxConcurrentRootReads, func(ctx context.Context, index int) error {
		request := etcd.GetRequest{Key: formatRootPrefix(ids[index]), IsPrefix: true, IsSerializable: true, Revision: revision}
		response, err := member.Get(ctx, request)
		for errors.Is(err, etcd.ErrFutureRevision) && r.scheduler.Sleep(ctx, futureRevisionDelay) {
			response, err = member.Get(ctx, request)
		}
		if err == nil {
			entries[index] = response.Entries
		}
		return err
	})
	return slices.Concat(entries...), err
}

// LimitMirror makes the mirror omit the flushes of other processes, so that its states are partial.
// Call it before Load, and call SetOwner before each journal is created.
func (s *Store) LimitMirror() {
	s.mirror.roots = &rootReader{scheduler: s.scheduler}
	s.mirror.watches = newWatchLimiter(len(s.pool.members))
}

// SetOwner names the journal whose ranges have current records in a limited mirror.
func (s *Store) SetOwner(id cluster.JournalID) { s.mirror.roots.owner.Store(uint64(id)) }

// CompleteState returns state, unless it is partial. It then returns the later state of readState, which is Store.ReadState.
func CompleteState(
	ctx context.Context, state *cluster.State, readState func(context.Context) (*cluster.State, error),
) (*cluster.State, error) {
	if state.IsPartial {
		return readState(ctx)
	}
	return state, nil
}

// commitOwnFlush is commitRequest for the flush of a limited mirror, whose watches do not show the outcome.
func (s *Store) commitOwnFlush(ctx context.Context, state *cluster.State, flush *batch) error {
	s.mirror.runningFlushCount.Add(1)
	defer s.mirror.runningFlushCount.Add(-1)
	id := flush.flushingJournal
	// No other comparison fails if a rollback of etcd has lost only flushes.
	previous := s.mirror.roots.getLastFlush(id)
	if previous != nil {
		flush.requireRevision(previous.key, previous.entry.ModRevision)
	}
	revision, err := s.sendRequest(ctx, state, []etcd.Transaction{flush.makeTransaction(state)})
	if err != nil {
		return err
	}
	if revision != 0 {
		put := flush.operations[len(flush.operations)-1]
		entry := &mvccpb.KeyValue{Key: []byte(put.Key), Value: []byte(put.Value), CreateRevision: revision, ModRevision: revision}
		return s.applyOwnRoots([]*mvccpb.KeyValue{entry})
	}
	// An earlier attempt or another flush has committed, or a watched key or the previous root key has changed.
	var hasPreviousChanged bool
	err = s.pool.retry(ctx, "read the committed roots", requestHedgeDelay, func(ctx context.Context, member etcd.Member) error {
		response, err := member.Get(ctx, etcd.GetRequest{Key: formatRootPrefix(id), IsPrefix: true})
		if err != nil {
			return err
		}
		hasPreviousChanged = previous != nil && !previous.matches(response.Entries)
		if hasPreviousChanged {
			// CompactRangeKeys changes root keys too, but not at their own revisions.
			if err := verifyHistorySample(ctx, member, *previous); err != nil && !errors.Is(err, etcd.ErrCompacted) {
				return err
			}
		}
		return s.applyOwnRoots(response.Entries)
	})
	if err != nil || hasPreviousChanged {
		return err
	}
	_, err = s.WaitUntil(ctx, func(latest *cluster.State) bool {
		return latest.Revision > state.Revision || latest.Journals[id].FlushRevision > state.Journals[id].FlushRevision
	})
	return err
}

// applyOwnRoots publishes root keys of the flushing journal, which include its newest one if it has any.
func (s *Store) applyOwnRoots(entries []*mvccpb.KeyValue) error {
	var last *historySample
	if len(entries) > 0 {
		newest := slices.MaxFunc(entries, compareModRevisions)
		last = &historySample{key: string(newest.Key), revision: newest.ModRevision, entry: newest}
	}
	s.mirror.roots.lastFlush.Store(last)
	return s.snapshots.applyRoots(entries)
}
