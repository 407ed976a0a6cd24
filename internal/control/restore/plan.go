package restore

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
)

// journalData is what the replicas together hold of a journal.
type journalData struct {
	group  string
	known  span.Set
	commit uint64
	epochs map[cluster.RangeEpoch]bool
	// lastInFile is the highest sequence number in any segment file.
	lastInFile uint64
	// logged has an element for each segment of each replica that has no file of it.
	logged []span.Span
}

// findEndLimit returns the end of a seal that no checkpoint shows, or else math.MaxUint64. A replica that knew
// that end wrote the last segment's file up to it, and one that did not still has later records of the segment.
func (d *journalData) findEndLimit() uint64 {
	for _, segment := range d.logged {
		if segment.First <= d.lastInFile && d.lastInFile < segment.Last {
			return d.lastInFile
		}
	}
	return math.MaxUint64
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
func planState(base *cluster.State, answers []answer, generation uint64, placeholder cluster.JournalID) (_ *cluster.State, risks []string) {
	p := &planner{base: base, disks: chooseDisks(base, answers),
		journals: map[cluster.JournalID]*journalData{}, next: cluster.NewState(base.ClusterID, len(base.Ranges))}
	p.next.Generation, p.next.Settings = generation, base.Settings
	p.next.Unknown, p.next.UnknownKeys = base.Unknown, base.UnknownKeys
	p.next.Snapshots, p.next.Promotions = base.Snapshots, base.Promotions
	p.next.Journals[placeholder] = &cluster.Journal{ID: placeholder, Node: cluster.RestoreNodeName, State: cluster.Sealed}
	p.mergeDisks()
	p.checkOwners()
	p.checkEarlierGenerations(answers)
	p.planReplicas()
	later := map[uint32][]cluster.Slice{}
	for _, id := range slices.Sorted(maps.Keys(p.journals)) {
		for key := range p.journals[id].epochs {
			if int(key.Range) < len(base.Ranges) && key.Epoch > base.Ranges[key.Range].Epoch {
				later[key.Range] = append(later[key.Range], cluster.Slice{Journal: id, Epoch: key.Epoch})
			}
		}
	}
	for index, before := range base.Ranges {
		r := &cluster.Range{Index: before.Index, Epoch: cluster.GetFirstEpoch(generation), Owner: placeholder,
			Root: before.Root, Flushed: before.Flushed, Marks: before.Marks, Unknown: before.Unknown}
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
	if base.Stores.HasSecondCopy() {
		p.keepFlushedJournals()
	}
	slices.Sort(p.risks)
	return p.next, slices.Compact(p.risks)
}

// keepFlushedJournals adds the journals of base to which no range refers. They are the second copy of their flushes, and the
// replicas delete a journal that the state omits. This restore needs none of their records, so a missing one is no risk.
func (p *planner) keepFlushedJournals() {
	risks := slices.Clip(p.risks)
	for _, journal := range p.base.ListJournals() {
		if p.journals[journal.ID] != nil && p.next.ListMembers(journal.Group) != nil {
			p.sealJournal(journal.ID, 0)
		}
	}
	p.risks = risks
}

func (p *planner) addRisk(format string, arguments ...any) {
	p.risks = append(p.risks, fmt.Sprintf(format, arguments...))
}

func (p *planner) mergeDisks() {
	for _, replica := range slices.SortedFunc(maps.Keys(p.disks), cluster.CompareReplicaIDs) {
		current := p.disks[replica]
		if current.checkpoint == nil && len(current.journals) > 0 {
			p.addRisk("replica %v has journals but no valid checkpoint of this cluster, so it may have freed data that the restored state needs", replica)
		}
		// Only the disk's own checkpoint is certain to have the same history as that state.
		if saved := cmp.Or(current.checkpoint, p.base); current.hasFreedAfter(saved) {
			p.addRisk("replica %v has freed records by generation %d revision %d, but its checkpoint has generation %d revision %d",
				replica, current.freedBy.Generation, current.freedBy.Revision, saved.Generation, saved.Revision)
		}
		for _, inventory := range current.journals {
			id := cluster.JournalID(inventory.Journal)
			if p.journals[id] == nil {
				p.journals[id] = &journalData{group: replica.Group, epochs: map[cluster.RangeEpoch]bool{}}
			}
			data := p.journals[id]
			data.commit = max(data.commit, inventory.Commit)
			data.lastInFile = max(data.lastInFile, inventory.LastInFile)
			for _, segment := range inventory.Logged {
				data.logged = append(data.logged, span.FromMessage(segment))
			}
			for _, known := range inventory.Known {
				data.known.Add(span.FromMessage(known))
			}
			for position, index := range inventory.Ranges {
				data.epochs[cluster.RangeEpoch{Range: index, Epoch: inventory.Epochs[position]}] = true
			}
		}
	}
}

// checkOwners finds the writes of a history that no checkpoint shows, by an epoch that two journals have.
func (p *planner) checkOwners() {
	owners := map[cluster.RangeEpoch]cluster.JournalID{}
	for _, id := range slices.Sorted(maps.Keys(p.journals)) {
		for key := range p.journals[id].epochs {
			isRepeated := owners[key] != 0 && cluster.GetGeneration(key.Epoch) == p.base.Generation
			if isRepeated || p.base.CheckOwner(key, id) != nil {
				p.addRisk("the journals have diverged: %v has writes of an epoch that another journal has too", id)
			}
			owners[key] = id
		}
	}
}

// sealJournal returns the end of a journal: the one that base has decided, or
// else that of the records without a gap. The records up to needed are committed.
func (p *planner) sealJournal(id cluster.JournalID, needed uint64) uint64 {
	data := cmp.Or(p.journals[id], &journalData{})
	endLimit := data.findEndLimit()
	sealed := p.next.Journals[id]
	if sealed == nil {
		sealed = new(*cmp.Or(p.base.Journals[id], &cluster.Journal{ID: id, Node: "(unknown)", Group: data.group}))
		prefix, _ := data.known.Find(1)
		if sealed.State == cluster.Sealed {
			needed, sealed.End = sealed.End, min(sealed.End, prefix.Last)
		} else {
			needed, sealed.End = max(needed, data.commit), prefix.Last
		}
		sealed.End = min(sealed.End, endLimit)
		if p.next.ListMembers(sealed.Group) == nil {
			sealed.End = 0 // No node could read it.
		}
		sealed.State, p.next.Journals[id] = cluster.Sealed, sealed
	}
	if sealed.End < min(needed, endLimit) {
		p.addRisk("no replica has record %d of journal %v of node %s, which was committed", sealed.End+1, id, sealed.Node)
	}
	return sealed.End
}
