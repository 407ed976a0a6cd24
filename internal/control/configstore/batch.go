package configstore

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

const (
	// A request nests this many full transactions, or more smaller ones, so that a takeover
	// is one revision for every mirror and client. See journal/decisions/control-plane-cost.md.
	maxRequestTransactions = 8
	// A stock etcd allows 1.5 MiB in a request, and 128 comparisons and operations in a
	// transaction, less the operations of its parent. The parent has two comparisons, and one for each writer.
	// Three more are reserved for journalDeletionKey, settingsKey and the key of the writer.
	maxTransactionComparisons = 128 - maxRequestTransactions - 2 - 3
	maxRequestBytes           = 1 << 20
)

// batch is a list of steps that succeeds or fails as a whole.
type batch struct {
	comparisons []etcd.Comparison
	isCompared  map[etcd.Comparison]bool
	operations  []etcd.Operation
	valueBytes  int

	createsJournal, deletesJournal bool
	// flushingJournal is zero unless the last operation creates a root key.
	flushingJournal cluster.JournalID
}

func newBatch() *batch { return &batch{isCompared: map[etcd.Comparison]bool{}} }

func batchSteps(state *cluster.State, steps []cluster.Step) []*batch {
	batches, steps := batchRangeSteps(state, steps)
	var current *batch
	for _, step := range steps {
		if current == nil || !current.hasCapacityFor(step) {
			current = newBatch()
			batches = append(batches, current)
		}
		current.addStep(step)
	}
	return batches
}

// batchTransactions returns the nested transactions of each request.
func batchTransactions(batches []*batch, state *cluster.State) (requests [][]etcd.Transaction) {
	var requestBytes, largestComparisonCount int
	for _, next := range batches {
		last := len(requests) - 1
		largestComparisonCount = max(largestComparisonCount, len(next.comparisons))
		transactionLimit := maxRequestTransactions + maxTransactionComparisons - largestComparisonCount
		fits := last >= 0 && len(requests[last]) < transactionLimit && requestBytes+next.valueBytes <= maxRequestBytes
		// etcd refuses a request that puts journalDeletionKey twice.
		if !fits || next.deletesJournal {
			requests = append(requests, nil)
			requestBytes, largestComparisonCount = 0, len(next.comparisons)
			last++
		}
		requests[last] = append(requests[last], next.makeTransaction(state))
		requestBytes += next.valueBytes
	}
	return requests
}

func (b *batch) hasCapacityFor(step cluster.Step) bool {
	guardCount := len(step.Guards) + len(step.ReplicaGuards)
	return len(b.comparisons)+guardCount < maxTransactionComparisons && b.valueBytes <= maxRequestBytes
}

func (b *batch) hasCapacityForOperation(operation etcd.Operation) bool {
	return len(b.operations) < maxTransactionComparisons && b.valueBytes+len(operation.Value) <= maxRequestBytes
}

// appendOperation adds operation to the last of batches, or to a new one if a request could not hold that.
func appendOperation(batches []*batch, operation etcd.Operation, expectedRevision int64) []*batch {
	if len(batches) == 0 || !batches[len(batches)-1].hasCapacityForOperation(operation) {
		batches = append(batches, newBatch())
	}
	batches[len(batches)-1].addOperation(operation, expectedRevision)
	return batches
}

func (b *batch) addGuards(step cluster.Step) {
	for _, guard := range step.Guards {
		b.requireRevision(journalKey(guard.ID), guard.Revision)
	}
	for _, guard := range step.ReplicaGuards {
		b.requireRevision(replicaKey(guard.ID), guard.Revision)
	}
	if step.SettingsGuard != nil {
		b.requireRevision(settingsKey, step.SettingsGuard.Revision)
	}
	if step.StoresGuard != nil {
		b.requireRevision(storesKey, step.StoresGuard.Revision)
	}
}

func (b *batch) addOperation(operation etcd.Operation, expectedRevision int64) {
	b.requireRevision(operation.Key, expectedRevision)
	b.operations = append(b.operations, operation)
	b.valueBytes += len(operation.Value)
}

func (b *batch) addStep(step cluster.Step) {
	b.addGuards(step)
	operation, revision := encodeStep(step)
	b.addOperation(operation, revision)
	b.createsJournal = b.createsJournal || (step.Journal != nil && revision == 0)
	b.deletesJournal = b.deletesJournal || step.DeleteJournal != nil
}

func (b *batch) requireRevision(key string, revision int64) {
	comparison := etcd.Comparison{Kind: etcd.ModRevisionEquals, Key: key, Revision: revision}
	if !b.isCompared[comparison] {
		b.isCompared[comparison] = true
		b.comparisons = append(b.comparisons, comparison)
	}
}

// makeTransaction takes the state on which the steps were decided.
func (b *batch) makeTransaction(state *cluster.State) etcd.Transaction {
	transaction := etcd.Transaction{If: b.comparisons, Then: b.operations}
	if b.createsJournal {
		hasNoLaterDeletion := etcd.Comparison{Kind: etcd.ModRevisionAtMost, Key: journalDeletionKey, Revision: state.Revision}
		transaction.If = append(transaction.If, hasNoLaterDeletion)
	}
	if b.deletesJournal {
		transaction.Then = append(transaction.Then, makePut(journalDeletionKey, ""))
	}
	return transaction
}

func encodeStep(step cluster.Step) (operation etcd.Operation, expectedRevision int64) {
	switch {
	case step.Journal != nil:
		return makePut(journalKey(step.Journal.ID), encodeJournal(step.Journal)), step.Journal.Revision
	case step.DeleteJournal != nil:
		return etcd.Operation{Kind: etcd.Delete, Key: journalKey(step.DeleteJournal.ID)}, step.DeleteJournal.Revision
	case step.Settings != nil:
		return makePut(settingsKey, encodeSettings(step.Settings)), step.Settings.Revision
	case step.Stores != nil:
		return makePut(storesKey, encodeStores(step.Stores)), step.Stores.Revision
	case step.Tokens != nil:
		return makePut(tokensKey, encodeTokens(step.Tokens)), step.Tokens.Revision
	case step.Quarantine != nil:
		return makePut(quarantinePrefix+step.Quarantine.Node, encodeQuarantine(step.Quarantine)), step.Quarantine.Revision
	case step.DeleteQuarantine != nil:
		return etcd.Operation{Kind: etcd.Delete, Key: quarantinePrefix + step.DeleteQuarantine.Node}, step.DeleteQuarantine.Revision
	case step.Snapshot != nil:
		return makePut(snapshotPrefix+step.Snapshot.Name, encodeSnapshot(step.Snapshot)), step.Snapshot.Revision
	case step.DeleteSnapshot != nil:
		return etcd.Operation{Kind: etcd.Delete, Key: snapshotPrefix + step.DeleteSnapshot.Name}, step.DeleteSnapshot.Revision
	default:
		return makePut(replicaKey(step.Replica.ID), encodeReplica(step.Replica)), step.Replica.Revision
	}
}
