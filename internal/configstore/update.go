package configstore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// A request nests several transactions, so that a takeover or a flush is one revision
	// for every mirror and client. See journal/control-plane-cost.md.
	maxRequestTransactions = 8
	// A stock etcd allows 1.5 MiB in a request, and 128 comparisons and operations in a
	// transaction, less the operations of its parent. Two are reserved for
	// journalDeletionKey and settingsKey.
	maxTransactionComparisons = 128 - maxRequestTransactions - 2
	maxRequestBytes           = 1 << 20
	// A seal waits behind the requests of a large flush, at about 30 ms each.
	maxConcurrentRequests = 2
)

// transaction is a batch of steps, which succeeds or fails as a whole.
type transaction struct {
	revisions  map[string]int64 // The expected revision of each compared key.
	operations []clientv3.Op
	size       int

	createsJournal, deletesJournal bool
}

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

// Commit attempts steps that were decided on state, and waits until the mirror
// shows the outcome: the steps, or the changes that they conflict with.
func (s *Store) Commit(ctx context.Context, state *cluster.State, steps []cluster.Step) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, request := range batchTransactions(batchSteps(steps), state) {
		group.Go(func() error { return s.commitRequest(ctx, state, request) })
	}
	return group.Wait()
}

func (s *Store) commitRequest(ctx context.Context, state *cluster.State, transactions []clientv3.Op) error {
	// A failed comparison means that a mirrored key is newer than state. Sending
	// a transaction twice is harmless, because the first changes what it compares.
	revision := state.Revision + 1
	err := s.retry(ctx, "commit a transaction", minRequestTimeout, func(ctx context.Context, member *clientv3.Client) error {
		response, err := member.Txn(ctx).If(compareClusterKey(s.identity.Load().clusterValue)).Then(transactions...).Commit()
		if err != nil {
			return err
		}
		for _, nested := range response.Responses {
			if nested.GetResponseTxn().Succeeded {
				revision = response.Header.Revision
			}
		}
		return nil
	})
	if err == nil {
		s.expectRevision(revision)
		_, err = s.WaitUntil(ctx, func(state *cluster.State) bool { return state.Revision >= revision })
	}
	return err
}

// batchTransactions returns the nested transactions of each request.
func batchTransactions(transactions []*transaction, state *cluster.State) (requests [][]clientv3.Op) {
	var size int
	for _, next := range transactions {
		// etcd refuses a request that puts journalDeletionKey twice.
		if size += next.size; requests == nil || len(requests[len(requests)-1]) == maxRequestTransactions || size > maxRequestBytes || next.deletesJournal {
			requests, size = append(requests, nil), next.size
		}
		requests[len(requests)-1] = append(requests[len(requests)-1], next.encode(state))
	}
	return requests
}

func (t *transaction) encode(state *cluster.State) clientv3.Op {
	var comparisons []clientv3.Cmp
	for key, revision := range t.revisions {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
	}
	if t.createsJournal {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(journalDeletionKey), "<", state.Revision+1))
	}
	operations := t.operations
	if t.deletesJournal {
		operations = append(operations, clientv3.OpPut(journalDeletionKey, ""))
	}
	return clientv3.OpTxn(comparisons, operations, nil)
}

func batchSteps(steps []cluster.Step) []*transaction {
	var batches []*transaction
	var current *transaction
	for _, step := range steps {
		guardCount := len(step.Guards) + len(step.ReplicaGuards)
		if current == nil || len(current.revisions)+guardCount >= maxTransactionComparisons || current.size > maxRequestBytes {
			current = &transaction{revisions: map[string]int64{}}
			batches = append(batches, current)
		}
		for _, guard := range step.Guards {
			current.revisions[journalKey(guard.ID)] = guard.Revision
		}
		for _, guard := range step.ReplicaGuards {
			current.revisions[replicaKey(guard.ID)] = guard.Revision
		}
		if step.SettingsGuard != nil {
			current.revisions[settingsKey] = step.SettingsGuard.Revision
		}
		operation, revision := encodeStep(step)
		current.revisions[string(operation.KeyBytes())] = revision
		current.operations = append(current.operations, operation)
		current.size += len(operation.ValueBytes())
		current.createsJournal = current.createsJournal || (step.Journal != nil && revision == 0)
		current.deletesJournal = current.deletesJournal || step.DeleteJournal != nil
	}
	return batches
}

func encodeStep(step cluster.Step) (operation clientv3.Op, expectedRevision int64) {
	switch {
	case step.Range != nil:
		return clientv3.OpPut(rangeKey(step.Range.Index), encodeRange(step.Range)), step.Range.Revision
	case step.Journal != nil:
		return clientv3.OpPut(journalKey(step.Journal.ID), encodeJournal(step.Journal)), step.Journal.Revision
	case step.DeleteJournal != nil:
		return clientv3.OpDelete(journalKey(step.DeleteJournal.ID)), step.DeleteJournal.Revision
	case step.Settings != nil:
		return clientv3.OpPut(settingsKey, encodeSettings(step.Settings)), step.Settings.Revision
	default:
		return clientv3.OpPut(replicaKey(step.Replica.ID), encodeReplica(step.Replica)), step.Replica.Revision
	}
}
