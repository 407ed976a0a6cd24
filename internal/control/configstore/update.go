package configstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// A seal waits behind the requests of a large flush, at about 30 ms each.
const maxConcurrentRequests = 2

const refusalDelay = 250 * time.Millisecond

// Update commits the steps of decide until it returns none, and returns the
// state on which it did so. That state includes the committed steps.
func (s *Store) Update(ctx context.Context, decide cluster.Decision) (*cluster.State, error) {
	for {
		state := s.Snapshot()
		steps, err := decide(state)
		if err != nil || len(steps) == 0 {
			return state, err
		}
		if err := s.Commit(ctx, state, steps); err != nil {
			return nil, err
		}
	}
}

// Commit attempts steps that were decided on state, and waits until the mirror shows the outcome: the
// steps, or the changes that they conflict with. It may omit some of a very large number of steps.
// It also omits a step that etcd refuses by itself.
func (s *Store) Commit(ctx context.Context, state *cluster.State, steps []cluster.Step) error {
	err := s.commitInParts(ctx, state, steps)
	if errors.Is(err, etcd.ErrRefused) {
		slog.Error("a change of the config store is impossible; check --max-txn-ops and --max-request-bytes of etcd", "error", err)
		s.scheduler.Sleep(ctx, refusalDelay) // Most callers decide again at once.
		return ctx.Err()
	}
	return err
}

// commitInParts halves steps while etcd refuses them, so that a refused one blocks no other.
func (s *Store) commitInParts(ctx context.Context, state *cluster.State, steps []cluster.Step) error {
	err := s.commitBatches(ctx, state, steps)
	if !errors.Is(err, etcd.ErrRefused) {
		return err
	}
	parts := splitSteps(state, steps)
	if parts == nil {
		return err
	}
	err = nil
	for _, part := range parts {
		err = cmp.Or(s.commitInParts(ctx, state, part), err)
	}
	return err
}

func (s *Store) commitBatches(ctx context.Context, state *cluster.State, steps []cluster.Step) error {
	batches := batchSteps(state, steps)
	flushIndex := slices.IndexFunc(batches, func(b *batch) bool { return b.flushingJournal != 0 })
	if state.IsPartial && flushIndex >= 0 {
		if err := s.commitOwnFlush(ctx, state, batches[flushIndex]); err != nil {
			return err
		}
		batches = slices.Delete(batches, flushIndex, flushIndex+1)
	}
	requests := batchTransactions(batches, state)
	return s.scheduler.ForEach(ctx, len(requests), maxConcurrentRequests, func(ctx context.Context, index int) error {
		return s.commitRequest(ctx, state, requests[index])
	})
}

func (s *Store) commitRequest(ctx context.Context, state *cluster.State, transactions []etcd.Transaction) error {
	revision, err := s.sendRequest(ctx, state, transactions)
	if err != nil {
		return err
	}
	// A failed comparison means that a mirrored key is newer than state.
	revision = max(revision, state.Revision+1)
	_, err = s.WaitUntil(ctx, func(state *cluster.State) bool { return state.Revision >= revision })
	return err
}

// sendRequest returns the revision of the transactions that succeeded, or zero. Sending
// a transaction twice is harmless, because the first changes what it compares.
func (s *Store) sendRequest(ctx context.Context, state *cluster.State, transactions []etcd.Transaction) (revision int64, err error) {
	// The keys that a step compares depend on the format version on which it was decided.
	hasSameVersion := etcd.Comparison{Kind: etcd.ModRevisionAtMost, Key: clusterKey, Revision: state.Revision}
	request := etcd.Transaction{If: []etcd.Comparison{s.history.makeGuard(), hasSameVersion}, Nested: transactions}
	send := s.sendTransaction
	if state.Permits(cluster.FormatVersion3) {
		send = s.sendWithWriters
	}
	response, err := send(ctx, request)
	if err != nil || !slices.Contains(response.NestedSucceeded, true) {
		return 0, err
	}
	return response.Revision, nil
}

func (s *Store) sendTransaction(ctx context.Context, request etcd.Transaction) (response *etcd.TransactionResponse, err error) {
	var refusal error
	err = s.pool.retry(ctx, "commit a transaction", requestHedgeDelay, func(ctx context.Context, member etcd.Member) (err error) {
		response, err = member.Commit(ctx, request)
		if errors.Is(err, etcd.ErrRefused) {
			refusal, err = err, nil
		}
		return err
	})
	return response, cmp.Or(err, refusal)
}
