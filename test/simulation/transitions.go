package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
)

func describeRange(r *cluster.Range) string {
	return fmt.Sprintf("range %d (epoch %d, owner %v, flushed %v, pending %v)", r.Index, r.Epoch, r.Owner, r.Flushed, r.Pending)
}

// observeRevision ignores the states during a restore, and the empty cluster that precedes one.
func (k *checker) observeRevision(entries []*mvccpb.KeyValue, revision int64, precedesRollback bool) {
	c, previous := k.cluster, k.state
	c.stateChanged.Notify()
	c.operator.Process.Wake()
	next, err := configstore.DecodeKeys(entries, revision)
	if err != nil || (previous.ClusterID != 0 && next.ClusterID != previous.ClusterID) {
		return
	}
	if k.isRolledBack() && next.Generation == previous.Generation {
		k.checkRolledBackState(next, precedesRollback)
		return
	}
	k.state = next
	if !next.Permits(cluster.FormatVersion5) {
		k.lastVersion4State = next
	}
	k.checkStores(previous)
	if next.Generation == previous.Generation {
		k.checkTransition(previous)
	} else {
		k.checkRestore(previous)
	}
	for _, r := range next.Ranges {
		isDeleted := func(slice cluster.Slice) bool { return next.Journals[slice.Journal] == nil }
		if (r.Owner != 0 && next.Journals[r.Owner] == nil) || slices.ContainsFunc(r.Pending, isDeleted) {
			c.Fail(checkFree, "%s refers to a deleted journal", describeRange(r))
		}
	}
}

// checkTransition checks the transaction that led from previous to k.state.
func (k *checker) checkTransition(previous *cluster.State) {
	for _, replica := range k.state.ListReplicas() {
		if replica.Revision > previous.Revision {
			k.checkReplicaChange(previous.Replicas[replica.ID], replica)
		}
	}
	for _, journal := range k.state.ListJournals() {
		if journal.Revision > previous.Revision {
			k.checkJournalChange(previous.Journals[journal.ID], journal)
		}
	}
	for index, r := range k.state.Ranges {
		if r.GetLastRevision() <= previous.Revision {
			continue
		}
		k.cluster.Log("%s", describeRange(r))
		if before := previous.Ranges[index]; r.Epoch != before.Epoch {
			k.checkRangeTransfer(previous, before, r)
		} else {
			k.checkRangeFlush(previous, before, r)
		}
		k.checkRange(r)
	}
	if k.state.Settings != previous.Settings {
		k.retentions = append(k.retentions, k.state.Settings.Retention)
	}
}

func (k *checker) checkReplicaChange(before, after *cluster.Replica) {
	k.cluster.Log("replica %+v", *after)
	if hasNewAddress := before == nil || before.Address != after.Address; hasNewAddress && k.cluster.acceptLateMachine(after.Address) {
		k.supersededAddresses = slices.DeleteFunc(k.supersededAddresses, func(address string) bool { return address == after.Address })
	}
	if slices.Contains(k.supersededAddresses, after.Address) {
		k.cluster.Fail(checkMembership, "replica changed from %+v to %+v", before, *after)
	}
	if before != nil && before.Address != after.Address {
		k.supersededAddresses = append(k.supersededAddresses, before.Address)
	}
	if before != nil && before.Rebuilding && !after.Rebuilding {
		k.auditDisks()
	}
}

func (k *checker) checkJournalChange(before, after *cluster.Journal) {
	c, history := k.cluster, k.getJournal(after.ID)
	c.Log("journal %+v", *after)
	isReopened := (before == nil && history.wasCreated) || (before != nil && after.State < before.State)
	if isReopened || (history.end != nil && *history.end != after.End) {
		c.Fail(checkJournalState, "journal changed from %+v to %+v", before, *after)
	}
	history.wasCreated = true
	if after.State == cluster.Sealing {
		history.sealBeganAt = c.Now()
	}
	if after.State != cluster.Sealed || history.end != nil {
		return
	}
	c.count("sealed journals")
	if k.onSeal != nil {
		k.onSeal(after)
	}
	if c.Now()-history.sealBeganAt > time.Second {
		c.count("seals that took over 1 s")
	}
	history.end = &after.End
	if after.End < history.lastAcknowledged {
		c.Fail(checkEnd, "journal %v ends at %d, but record %d was acknowledged", after.ID, after.End, history.lastAcknowledged)
	}
	if c.loop.DrawChance(0.2) {
		k.auditDisks()
	}
}

func (k *checker) checkRangeTransfer(previous *cluster.State, before, after *cluster.Range) {
	c, history := k.cluster, k.ranges[after.Index]
	source := k.state.Journals[before.Owner] // A takeover decides the end in the same transaction.
	isValid := after.Epoch == before.Epoch+1 && previous.IsOpen(after.Owner) && bytes.Equal(before.Root, after.Root)
	if source != nil {
		keepsSlices := len(after.Pending) == len(before.Pending)+1 && after.Flushed == before.Flushed
		isValid = isValid && keepsSlices && source.State != cluster.Sealing
	}
	if !isValid {
		c.Fail(checkTransfer, "%s of journal %+v became %s", describeRange(before), source, describeRange(after))
		return
	}
	history.ownerAddresses = append(history.ownerAddresses, previous.Journals[after.Owner].Address)
	if source == nil {
		return
	}
	history.ends[before.Epoch] = after.Pending[len(before.Pending)].End
	if source.State == cluster.Open {
		c.count("range handoffs")
	} else {
		c.count("range takeovers")
	}
	if len(before.Pending) > 0 {
		c.count("range transfers during a replay")
	}
}

func (k *checker) checkRangeFlush(previous *cluster.State, before, after *cluster.Range) {
	k.cluster.count("range flushes")
	hasOpenOwner := after.Owner == before.Owner && previous.IsOpen(after.Owner)
	replayedCount := len(before.Pending) - len(after.Pending)
	keepsLaterSlices := replayedCount >= 0 && slices.Equal(after.Pending, before.Pending[replayedCount:])
	hasAdvanced := !after.Flushed.Before(before.Flushed) && after.Flushed.Epoch == after.GetOldestEpoch()
	if !hasOpenOwner || !keepsLaterSlices || !hasAdvanced {
		k.cluster.Fail(checkFlush, "%s became %s", describeRange(before), describeRange(after))
	}
	if len(after.Pending) > 0 && replayedCount == 0 {
		k.cluster.count("partial replay steps")
	}
	if replayedCount > 1 {
		k.cluster.count("replay steps of several slices")
	}
}

// checkRestore adopts the ends of a new generation, which may differ from the lost ones in unacknowledged writes.
func (k *checker) checkRestore(previous *cluster.State) {
	c := k.cluster
	c.count("restores")
	k.supersededAddresses = nil
	for _, replica := range k.state.ListReplicas() {
		c.Log("restored replica %+v", *replica)
	}
	for _, journal := range k.state.ListJournals() {
		c.Log("restored journal %+v", *journal)
		history := k.getJournal(journal.ID)
		history.wasCreated, history.end = true, &journal.End
	}
	for _, target := range k.streams {
		restored := k.state.Ranges[target.rangeIndex]
		for _, write := range target.writes[target.countWritesUpTo(restored.Flushed):] {
			k.ranges[target.rangeIndex].ends[write.position.Epoch] = 0 // Unless it has a slice.
		}
	}
	for index, r := range k.state.Ranges {
		c.Log("restored %s", describeRange(r))
		k.ranges[index].ends[previous.Ranges[index].Epoch] = 0
		for _, slice := range r.Pending {
			k.ranges[index].ends[slice.Epoch] = slice.End
		}
		k.checkRange(r)
	}
	if retention := k.state.Settings.Retention; !slices.Contains(k.retentions, retention) {
		c.Fail(checkSettings, "the retention is %v, expected one of %v", retention, k.retentions)
	}
	k.auditDisks()
}
