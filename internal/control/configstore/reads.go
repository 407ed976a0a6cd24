package configstore

import (
	"context"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// readTimeout ends a read that bypasses the mirror while etcd is unavailable.
const readTimeout = 2 * requestTimeout

// ReadState returns a state that includes every change committed before the call. It reads all keys, and bypasses the mirror.
// Concurrent callers share a listing. It fails after readTimeout, unless the listing is only slow.
func (s *Store) ReadState(ctx context.Context) (*cluster.State, error) {
	for {
		slowdown := s.pool.getListingSlowdown()
		attemptContext, cancel := s.scheduler.WithTimeout(ctx, slowdown*readTimeout)
		state, err := s.listings.shareListing(attemptContext, func() (*cluster.State, error) {
			// A slow listing must not get the node sealed.
			state, _, err := s.mirror.readState(attemptContext, false, s.pool.runAttempts)
			return state, err
		})
		cancel()
		if err == nil || ctx.Err() != nil || s.pool.getListingSlowdown() <= slowdown {
			return state, err
		}
	}
}

// sharedListings runs one listing at a time. Its result serves each caller that arrived before it began.
type sharedListings struct {
	startedCount, callerCount atomic.Int64

	// mutex is held during a listing, and guards the remaining fields.
	mutex task.Mutex
	// last is nil unless the listing with the number lastNumber has succeeded, and other callers have waited for it.
	last       *cluster.State
	lastNumber int64
}

func (l *sharedListings) shareListing(ctx context.Context, list func() (*cluster.State, error)) (state *cluster.State, err error) {
	earlierCount := l.startedCount.Load()
	l.callerCount.Add(1)
	if !l.mutex.LockUnlessDone(ctx) {
		l.callerCount.Add(-1)
		return nil, ctx.Err()
	}
	defer l.mutex.Unlock()
	if l.last == nil || l.lastNumber <= earlierCount {
		l.last, l.lastNumber = nil, l.startedCount.Add(1)
		l.last, err = list()
	}
	if err != nil {
		l.last = nil
	}
	state = l.last
	if l.callerCount.Add(-1) == 0 {
		l.last = nil
	}
	return state, err
}

// ReadVersion is ReadState for only the fields Revision, Writers and Checkpointed, whose size does not depend on the ranges.
func (s *Store) ReadVersion(ctx context.Context) (*cluster.State, error) {
	response, err := s.readWithTimeout(ctx, "read the version vector", etcd.GetRequest{Key: savedPrefix, End: etcd.MakePrefixRange(writerPrefix).End})
	if err != nil {
		return nil, err
	}
	return decodeWithoutRanges(response.Entries, response.Revision)
}

// ReadIsOpen is ReadState and State.IsOpen, but reads only the key of the journal.
func (s *Store) ReadIsOpen(ctx context.Context, id cluster.JournalID) (bool, error) {
	response, err := s.readWithTimeout(ctx, "read a journal", etcd.GetRequest{Key: journalKey(id)})
	if err != nil {
		return false, err
	}
	state, err := decodeWithoutRanges(response.Entries, response.Revision)
	return err == nil && state.IsOpen(id) && s.Snapshot().IsOpen(id), err // After a rollback of etcd, only the mirror has the seal.
}

func (s *Store) readWithTimeout(ctx context.Context, operation string, request etcd.GetRequest) (*etcd.GetResponse, error) {
	ctx, cancel := s.scheduler.WithTimeout(ctx, readTimeout)
	defer cancel()
	return s.readLinearizably(ctx, operation, request)
}

func (s *Store) readLinearizably(ctx context.Context, operation string, request etcd.GetRequest) (response *etcd.GetResponse, err error) {
	err = s.pool.retry(ctx, operation, requestHedgeDelay, func(ctx context.Context, member etcd.Member) (err error) {
		response, err = member.Get(ctx, request)
		return err
	})
	return response, err
}

// decodeWithoutRanges returns a state that has only the records of entries. It fails for a key of a range.
func decodeWithoutRanges(entries []*mvccpb.KeyValue, revision int64) (*cluster.State, error) {
	state := cluster.NewState(0, 0)
	state.Revision = revision
	return state, applyEntries(state, entries)
}
