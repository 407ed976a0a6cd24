package configstore

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
)

// maxListedRangeBytes bounds the index and the epoch of a range, and the framing of its group.
const maxListedRangeBytes = 32

// rangeBatch collects the transfers or the flushes of one journal's ranges in one new key.
type rangeBatch struct {
	*batch
	source  cluster.JournalID
	first   *cluster.Range
	isFlush bool
	list    pb.RangeList
	groups  map[string]*pb.RangeGroup // By their records.
	// lastTransfers has the last transfer to each owner. The next one usually has the same record and guards.
	lastTransfers map[cluster.JournalID]*listedStep
}

type listedStep struct {
	cluster.Step
	group *pb.RangeGroup
}

// batchRangeSteps returns a batch for each journal whose ranges change, and the steps that are in none.
// A batch also has the steps on its journal. It omits the ranges that exceed the limits of a transaction,
// which the caller decides again, because a second batch of that journal would conflict with the first.
func batchRangeSteps(state *cluster.State, steps []cluster.Step) (batches []*batch, remaining []cluster.Step) {
	for index := range steps {
		if steps[index].Range == nil {
			remaining = append(remaining, steps[index])
		}
	}
	var ordered []*rangeBatch
	bySource := map[cluster.JournalID]*rangeBatch{}
	for _, step := range steps {
		if step.Range == nil {
			continue
		}
		current := state.Ranges[step.Range.Index]
		isFlush := step.Range.Epoch == current.Epoch
		b := bySource[current.Owner]
		if b == nil {
			b = &rangeBatch{batch: newBatch(), source: current.Owner, first: step.Range, isFlush: isFlush,
				groups: map[string]*pb.RangeGroup{}, lastTransfers: map[cluster.JournalID]*listedStep{}}
			bySource[current.Owner] = b
			ordered = append(ordered, b)
			remaining = b.addJournalSteps(state, remaining)
		}
		if b.isFlush == isFlush && b.hasCapacityFor(step) {
			b.addRange(step)
		}
	}
	for _, b := range ordered {
		b.operations = append(b.operations, makePut(b.formatKey(state), marshalMessage(&b.list)))
		batches = append(batches, b.batch)
	}
	return batches, remaining
}

// addJournalSteps adds the steps on the source journal, and returns the others. It
// also adds the comparisons that replace those of the ranges' own keys.
func (b *rangeBatch) addJournalSteps(state *cluster.State, steps []cluster.Step) (remaining []cluster.Step) {
	if b.source == 0 {
		b.requireNoCreationAfter(transferPrefix, state.Revision)
		return steps
	}
	writesJournal := false
	for _, step := range steps {
		if step.GetJournalID() == b.source {
			b.addStep(step)
			writesJournal = writesJournal || step.Journal != nil
		} else {
			remaining = append(remaining, step)
		}
	}
	journal := state.Journals[b.source]
	if b.isFlush {
		b.flushingJournal = b.source
		b.requireRevision(journalKey(b.source), journal.Revision)
		b.requireNoCreationAfter(formatRootPrefix(b.source), journal.FlushRevision)
	} else if !writesJournal {
		// The new revision fails every transfer and flush that was decided before this transfer.
		b.addStep(cluster.Step{Journal: journal})
	}
	return remaining
}

func (b *rangeBatch) requireNoCreationAfter(prefix string, revision int64) {
	b.comparisons = append(b.comparisons, etcd.Comparison{Kind: etcd.PrefixCreatedAtMost, Key: prefix, Revision: revision})
}

func (b *rangeBatch) addRange(step cluster.Step) {
	var group *pb.RangeGroup
	if b.isFlush {
		group = b.addRecord(step, encodeRoot(step.Range))
	} else if last := b.lastTransfers[step.Range.Owner]; last != nil && last.isSameTransfer(step) {
		group = last.group
	} else {
		group = b.addRecord(step, encodeTransfer(step.Range))
		b.lastTransfers[step.Range.Owner] = &listedStep{step, group}
	}
	group.Ranges = append(group.Ranges, step.Range.Index)
	group.Epochs = append(group.Epochs, step.Range.Epoch)
	b.valueBytes += maxListedRangeBytes
}

// addRecord adds the guards of step, and returns the group of its record.
func (b *rangeBatch) addRecord(step cluster.Step, record string) *pb.RangeGroup {
	b.addGuards(step)
	group := b.groups[record]
	if group == nil {
		group = &pb.RangeGroup{Record: []byte(record)}
		b.groups[record] = group
		b.list.Groups = append(b.list.Groups, group)
		b.valueBytes += len(record)
	}
	return group
}

// isSameTransfer reports whether next has the guards of s, and the same result of encodeTransfer.
func (s *listedStep) isSameTransfer(next cluster.Step) bool {
	isSameSlice := func(a, b cluster.Slice) bool {
		a.Epoch, b.Epoch = s.Range.Epoch-a.Epoch, next.Range.Epoch-b.Epoch
		return a == b
	}
	return slices.Equal(s.Guards, next.Guards) && slices.Equal(s.ReplicaGuards, next.ReplicaGuards) &&
		s.SettingsGuard == next.SettingsGuard && s.StoresGuard == next.StoresGuard &&
		s.Range.Owner == next.Range.Owner && s.Range.Unknown == next.Range.Unknown && slices.EqualFunc(s.Range.Pending, next.Range.Pending, isSameSlice)
}

// formatKey returns a key that is absent whenever the comparisons hold.
func (b *rangeBatch) formatKey(state *cluster.State) string {
	if b.isFlush {
		return fmt.Sprintf("%s%d", formatRootPrefix(b.source), state.Journals[b.source].FlushRevision)
	}
	return fmt.Sprintf("%s%d-%d", transferPrefix, b.first.Index, b.first.Epoch)
}
