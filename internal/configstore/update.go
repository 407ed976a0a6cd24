package configstore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// A stock etcd allows 128 comparisons, 128 operations and 1.5 MiB in a transaction.
	// One of each is reserved for journalDeletionKey, and comparisons for clusterKey and settingsKey.
	maxTransactionComparisons = 125
	maxTransactionBytes       = 1 << 20
	maxConcurrentTransactions = 8
)

// transaction is a batch of steps.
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
	group.SetLimit(maxConcurrentTransactions)
	for _, batch := range batchSteps(steps) {
		group.Go(func() error { return s.commitTransaction(ctx, state, batch) })
	}
	return group.Wait()
}

func (s *Store) commitTransaction(ctx context.Context, state *cluster.State, batch *transaction) error {
	comparisons := []clientv3.Cmp{compareClusterKey(s.identity.Load().clusterValue)}
	for key, revision := range batch.revisions {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
	}
	if batch.createsJournal {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(journalDeletionKey), "<", state.Revision+1))
	}
	if batch.deletesJournal {
		batch.operations = append(batch.operations, clientv3.OpPut(journalDeletionKey, ""))
	}
	// A failed comparison means that a mirrored key is newer than state. Sending
	// the transaction twice is harmless, because the first changes what it compares.
	revision := state.Revision + 1
	err := s.retry(ctx, "commit a transaction", minRequestTimeout, func(ctx context.Context, member *clientv3.Client) error {
		response, err := member.Txn(ctx).If(comparisons...).Then(batch.operations...).Commit()
		if err == nil && response.Succeeded {
			revision = response.Header.Revision
		}
		return err
	})
	if err == nil {
		s.expectRevision(revision)
		_, err = s.WaitUntil(ctx, func(state *cluster.State) bool { return state.Revision >= revision })
	}
	return err
}

func batchSteps(steps []cluster.Step) []*transaction {
	var batches []*transaction
	var current *transaction
	for _, step := range steps {
		if current == nil || len(current.revisions)+len(step.Guards) >= maxTransactionComparisons || current.size > maxTransactionBytes {
			current = &transaction{revisions: map[string]int64{}}
			batches = append(batches, current)
		}
		for _, guard := range step.Guards {
			current.revisions[journalKey(guard.ID)] = guard.Revision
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
