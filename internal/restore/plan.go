package restore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

// The epochs of generation g start at g<<epochBits, above those of every earlier one.
const epochBits = 32

// disk is the answer of a replica.
type disk struct {
	// checkpoint is nil if the disk is new, is damaged or belongs to another cluster.
	checkpoint *cluster.State
	journals   []*pb.JournalInventory
}

// journalData is what the replicas together hold of a journal.
type journalData struct {
	group  string
	known  span.Set
	commit uint64
	epochs map[cluster.RangeEpoch]bool
}

// planner builds the first state of a generation. It performs no I/O.
type planner struct {
	base     *cluster.State
	disks    map[cluster.ReplicaID]*disk
	journals map[cluster.JournalID]*journalData
	next     *cluster.State
	// risks lists the reasons for which acknowledged writes may be missing from next.
	risks []string
}

// planState returns a state in which every journal is sealed, and each range has
// the root of base and a pending slice for each later epoch that left data. base
// must be the newest known state. Every range is owned by the new, empty journal
// placeholder, so the controller assigns it as in any takeover.
func planState(base *cluster.State, disks map[cluster.ReplicaID]*disk, generation uint64, placeholder cluster.JournalID) (_ *cluster.State, risks []string) {
	p := &planner{base: base, disks: disks, journals: map[cluster.JournalID]*journalData{}, next: cluster.NewState(base.ClusterID, len(base.Ranges))}
	p.next.Generation, p.next.Settings, p.next.Replicas = generation, base.Settings, base.Replicas
	p.next.Journals[placeholder] = &cluster.Journal{ID: placeholder, Node: "(restore)", State: cluster.Sealed}
	p.mergeDisks()
	p.checkGroups()
	later := map[uint32][]cluster.Slice{}
	for id, data := range p.journals {
		for key := range data.epochs {
			if int(key.Range) < len(base.Ranges) && key.Epoch > base.Ranges[key.Range].Epoch {
				later[key.Range] = append(later[key.Range], cluster.Slice{Journal: id, Epoch: key.Epoch})
			}
		}
	}
	for index, before := range base.Ranges {
		r := &cluster.Range{Index: before.Index, Epoch: generation << epochBits, Owner: placeholder, Root: before.Root, Flushed: before.Flushed}
		for _, slice := range before.Pending {
			slice.End = min(slice.End, p.sealJournal(slice.Journal, slice.End))
			r.Pending = append(r.Pending, slice)
		}
		unended := slices.SortedFunc(slices.Values(later[before.Index]), func(a, b cluster.Slice) int { return cmp.Compare(a.Epoch, b.Epoch) })
		if before.Owner != 0 {
			unended = slices.Insert(unended, 0, cluster.Slice{Journal: before.Owner, Epoch: before.Epoch})
		}
		for _, slice := range unended {
			// After a handoff, a journal has no further mutation of that epoch.
			slice.End = p.sealJournal(slice.Journal, 0)
			r.Pending = append(r.Pending, slice)
		}
		if oldest := r.GetOldestEpoch(); oldest != r.Flushed.Epoch {
			r.Flushed = cluster.Position{Epoch: oldest}
		}
		p.next.Ranges[index] = r
	}
	slices.Sort(p.risks)
	return p.next, slices.Compact(p.risks)
}

func (p *planner) addRisk(format string, arguments ...any) {
	p.risks = append(p.risks, fmt.Sprintf(format, arguments...))
}

func (p *planner) mergeDisks() {
	for replica, current := range p.disks {
		if current.checkpoint == nil && len(current.journals) > 0 {
			p.addRisk("replica %v has journals but no valid checkpoint of this cluster, so it may have freed data that the restored state needs", replica)
		}
		for _, inventory := range current.journals {
			id := cluster.JournalID(inventory.Journal)
			if p.journals[id] == nil {
				p.journals[id] = &journalData{group: replica.Group, epochs: map[cluster.RangeEpoch]bool{}}
			}
			data := p.journals[id]
			data.commit = max(data.commit, inventory.Commit)
			for _, known := range inventory.Known {
				data.known.Add(span.FromMessage(known))
			}
			for position, index := range inventory.Ranges {
				data.epochs[cluster.RangeEpoch{Range: index, Epoch: inventory.Epochs[position]}] = true
			}
		}
	}
}

// checkGroups applies the seal rule for restarted replicas: all must answer, and
// fewer than a majority may have lost their disks.
func (p *planner) checkGroups() {
	lostCounts := map[string]int{}
	for id, replica := range listNeededReplicas(p.base) {
		current := p.disks[id]
		if current == nil {
			p.addRisk("replica %v at %s did not answer: start it, with an empty directory if its disk is lost", id, replica.Address)
			continue
		}
		if current.checkpoint != nil && !replica.Rebuilding && current.checkpoint.Replicas[id] != nil && current.checkpoint.Replicas[id].DiskID == replica.DiskID {
			continue
		}
		if lostCounts[id.Group]++; lostCounts[id.Group] == cluster.Majority(replica.GroupSize) {
			p.addRisk("a majority of journal group %s lost its disks, with the writes that were not flushed at revision %d", id.Group, p.base.Revision)
		}
	}
	for _, data := range p.journals {
		if p.base.ListMembers(data.group) == nil {
			p.addRisk("journal group %s holds data, but some of its replicas are unknown: name them with --replica", data.group)
		}
	}
}

// listNeededReplicas omits the replicas of drained groups.
func listNeededReplicas(state *cluster.State) map[cluster.ReplicaID]*cluster.Replica {
	replicas := maps.Clone(state.Replicas)
	maps.DeleteFunc(replicas, func(id cluster.ReplicaID, _ *cluster.Replica) bool { return state.IsGroupDrained(id.Group) })
	return replicas
}

// sealJournal returns the end of a journal: the one that base has decided, or
// else that of the records without a gap. The records up to needed are committed.
func (p *planner) sealJournal(id cluster.JournalID, needed uint64) uint64 {
	data := cmp.Or(p.journals[id], &journalData{})
	sealed := p.next.Journals[id]
	if sealed == nil {
		sealed = new(*cmp.Or(p.base.Journals[id], &cluster.Journal{ID: id, Node: "(unknown)", Group: data.group}))
		prefix, _ := data.known.Find(1)
		if sealed.State == cluster.Sealed {
			needed, sealed.End = sealed.End, min(sealed.End, prefix.Last)
		} else {
			needed, sealed.End = max(needed, data.commit), prefix.Last
		}
		if p.base.ListMembers(sealed.Group) == nil {
			sealed.End = 0 // No node could read it.
		}
		sealed.State, p.next.Journals[id] = cluster.Sealed, sealed
	}
	if sealed.End < needed {
		p.addRisk("no replica has record %d of journal %v of node %s, which was committed", sealed.End+1, id, sealed.Node)
	}
	return sealed.End
}
