package restore

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

// listNeededReplicas returns the replicas in order, without the excluded ones and those of drained groups.
func listNeededReplicas(state *cluster.State) []*cluster.Replica {
	isUnneeded := func(replica *cluster.Replica) bool {
		return replica.IsExcluded || state.IsGroupDrained(replica.ID.Group)
	}
	return slices.DeleteFunc(state.ListReplicas(), isUnneeded)
}

func describeSilentReplica(replica *cluster.Replica) string {
	return fmt.Sprintf("replica %v at %q did not answer: start it with this config store, and with an empty directory if its disk is lost",
		replica.ID, replica.Address)
}

func describeLostGroup(group string, state *cluster.State) string {
	return fmt.Sprintf("a majority of journal group %s lost its disks, with the writes that were not flushed at revision %d", group, state.Revision)
}

// describeLostGroups returns a risk for each group in which isLost accepts a majority of the voters of a present or a later journal.
func describeLostGroups(state *cluster.State, isLost func(*cluster.Replica) bool) (risks []string) {
	journals := state.ListJournals()
	for _, replica := range listNeededReplicas(state) {
		journals = append(journals, &cluster.Journal{Group: replica.ID.Group, NonVoters: state.GetExcludedMembers(replica.ID.Group)})
	}
	for _, journal := range journals {
		voters := state.ListVoters(journal)
		voterCount := len(voters)
		risk := describeLostGroup(journal.Group, state)
		keptCount := len(slices.DeleteFunc(voters, isLost))
		if voterCount-keptCount >= cluster.Majority(voterCount) && !slices.Contains(risks, risk) {
			risks = append(risks, risk)
		}
	}
	return risks
}

// isRegisteredAs reports whether the disk is the one that record names. record may be nil.
func (d *disk) isRegisteredAs(record *cluster.Replica) bool {
	return cluster.Registration{StoredDiskID: d.id, Address: d.address}.Continues(record)
}

// hasFinishedRebuild reports whether the disk, which may be nil, is that of record and has caught up in generation.
// Only a restore begins another rebuild under the same ID.
func (d *disk) hasFinishedRebuild(record *cluster.Replica, generation uint64) bool {
	return d != nil && d.id != 0 && d.id == record.DiskID && d.rebuiltAt != nil && d.rebuiltAt.Generation == generation
}

// isNewTo is also true for a disk that has joined a rolled-back config store, which is reported as a divergence.
func (d *disk) isNewTo(base *cluster.State) bool {
	return d.id == 0 || (d.checkpoint != nil && lineage.CheckDescent(base, d.checkpoint) != nil)
}

// computeRank orders the disks that answer for one member. A superseded one has the lowest rank.
func (d *disk) computeRank(base *cluster.State) int {
	record := base.Replicas[d.replica]
	isAtRegisteredAddress := record != nil && record.Address == d.address
	switch {
	case d.isRegisteredAs(record) && isAtRegisteredAddress:
		return 4
	case d.isRegisteredAs(record): // It has moved, or is a copy that lacks the later writes.
		return 3
	case isAtRegisteredAddress:
		return 2
	case d.isNewTo(base):
		return 1
	default:
		return 0
	}
}

// chooseDisks returns one disk for each member that answered. A superseded disk
// answers too if its machine runs, and is used only if the registered one is absent.
func chooseDisks(base *cluster.State, answers []answer) map[cluster.ReplicaID]*disk {
	disks := map[cluster.ReplicaID]*disk{}
	for _, next := range answers {
		found := next.disk
		if found == nil {
			continue
		}
		if chosen := disks[found.replica]; chosen == nil || found.computeRank(base) > chosen.computeRank(base) {
			disks[found.replica] = found
		}
	}
	return disks
}

// checkEarlierGenerations reports each disk with records that an earlier restore did not inspect.
// Its group can have continued the former history since then, and no plan replays those writes.
func (p *planner) checkEarlierGenerations(answers []answer) {
	for _, next := range answers {
		found := next.disk
		if found != nil && found.checkpoint != nil && found.checkpoint.Generation < p.base.Generation &&
			len(found.journals) > 0 && !found.isRegisteredAs(p.base.Replicas[found.replica]) {
			p.addRisk("replica %v at %q has records of generation %d, and the restore of generation %d did not include that disk, so writes that only it holds are lost",
				found.replica, found.address, found.checkpoint.Generation, p.base.Generation)
		}
	}
}

// planReplicas registers exactly the disks that answered. A replica that did not may belong
// to a cluster that still runs, so the restored one keeps neither its address nor its disk,
// and forgets a group of which no member answered. If neither a registered disk nor a member of a
// used group answered, the cluster can be a copy, so it forgets the drained groups too.
//
// It applies the seal rule for restarted replicas: all must answer, and fewer than a majority may have lost their disks.
func (p *planner) planReplicas() {
	hasAnswered, keepsDrainedGroups := map[string]bool{}, false
	for id, found := range p.disks {
		hasAnswered[id.Group] = true
		record := p.base.Replicas[id]
		isUsedMember := record != nil && !p.base.IsGroupDrained(id.Group)
		keepsDrainedGroups = keepsDrainedGroups || isUsedMember || found.isRegisteredAs(record)
	}
	for id, record := range p.base.Replicas {
		if keepsDrainedGroups && p.base.IsGroupDrained(id.Group) {
			p.next.Replicas[id] = record // No server contacts it.
		} else if record.IsExcluded && hasAnswered[id.Group] {
			// The restore has not inspected its disk, so only an empty one can return.
			p.next.Replicas[id] = &cluster.Replica{ID: id, GroupSize: record.GroupSize, Location: record.Location, IsExcluded: true, Rebuilding: true}
		}
	}
	isLost := map[cluster.ReplicaID]bool{}
	for _, before := range listNeededReplicas(p.base) {
		record, found := *before, p.disks[before.ID]
		switch {
		case found == nil:
			p.addRisk("%s", describeSilentReplica(before))
			record.Address, record.DiskID, record.Rebuilding = "", 0, true
		case !found.isRegisteredAs(before):
			// Only a new disk, or another one at the registered address, shows that the registered disk is lost.
			if !found.isNewTo(p.base) && before.Address != "" && found.address != before.Address {
				p.addRisk("%s", describeSilentReplica(before))
			}
			record.Address, record.DiskID, record.Rebuilding = found.address, found.id, true
		case found.address != before.Address:
			record = *cluster.Registration{StoredDiskID: found.id, Address: found.address}.Move(before)
		}
		if found.hasFinishedRebuild(before, p.base.Generation) {
			record.Rebuilding = false
		}
		if found != nil && before.HasSavedStartAfter(found.checkpoint) {
			// It lacks the writes since that start. With the token, it would refuse the restored state.
			record.Rebuilding, record.SavedStartToken = true, 0
		}
		if hasAnswered[record.ID.Group] {
			p.next.Replicas[record.ID] = &record
		}
		isLost[record.ID] = found != nil && record.Rebuilding
	}
	p.risks = append(p.risks, describeLostGroups(p.base, func(replica *cluster.Replica) bool { return isLost[replica.ID] })...)
	for _, data := range p.journals {
		if p.base.ListMembers(data.group) == nil {
			p.addRisk("journal group %s holds data, but some of its replicas are unknown: name them with --replica", data.group)
		}
	}
}
