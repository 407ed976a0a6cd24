package gc

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Pins is what a node may still read or commit.
type Pins struct {
	// SettledFlushes bounds the settled flushes: each with a lower number has
	// either committed or can never commit.
	SettledFlushes uint64
	// Roots holds, for each range, the roots that running queries and flushes read, and the one that the next will.
	Roots map[uint32][][]byte
}

// StateReader is the collector's access to the config store.
type StateReader interface {
	// Snapshot returns a state that may be stale.
	Snapshot() *cluster.State
	// ReadState returns a state that includes every change committed before the call.
	ReadState(ctx context.Context) (*cluster.State, error)
}

// Cluster is the collector's access to the config store and the nodes.
type Cluster interface {
	StateReader
	// GetPins fails unless the answer comes from the writer of journal, after
	// its mirror of the config store reached revision.
	GetPins(ctx context.Context, journal *cluster.Journal, revision int64) (Pins, error)
	// Relocate asks the writer of journal to copy the reachable blobs of its
	// ranges out of the named objects.
	Relocate(ctx context.Context, journal *cluster.Journal, names []string) error
}

// view is the evidence for one cycle. It applies only to objects whose flush
// began before the view was read: it takes an unknown journal to be sealed.
type view struct {
	state          *cluster.State
	settledFlushes map[cluster.JournalID]uint64
	pinnedRoots    map[uint32][][]byte // Without the roots of state.
}

// readView depends on its order. A flush that settled before the state was read
// is in that state or never will be. A root that the state no longer has is
// reported in the second round, or will never be read.
func (c *Collector) readView(ctx context.Context) (*view, error) {
	v := &view{settledFlushes: map[cluster.JournalID]uint64{}, pinnedRoots: map[uint32][][]byte{}}
	err := c.visitPins(ctx, c.cluster.Snapshot(), func(id cluster.JournalID, pins Pins) {
		v.settledFlushes[id] = pins.SettledFlushes
	})
	if err != nil {
		return nil, err
	}
	v.state, err = c.cluster.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return v, c.visitPins(ctx, v.state, v.addPinnedRoots)
}

func (v *view) addPinnedRoots(_ cluster.JournalID, pins Pins) {
	for index, roots := range pins.Roots {
		for _, root := range roots {
			isSame := func(other []byte) bool { return bytes.Equal(root, other) }
			if !slices.ContainsFunc(v.getCommittedRoots(index), isSame) && !slices.ContainsFunc(v.pinnedRoots[index], isSame) {
				v.pinnedRoots[index] = append(v.pinnedRoots[index], root)
			}
		}
	}
}

// visitPins fails unless every node with an open journal answers. A node that
// stays silent is fenced by the coordinators, which unblocks a later cycle.
func (c *Collector) visitPins(ctx context.Context, state *cluster.State, visit func(cluster.JournalID, Pins)) error {
	var revision int64 // Not state.Revision, which also counts keys that mirrors do not watch.
	for _, record := range state.Ranges {
		revision = max(revision, record.Revision)
	}
	journals := state.ListOpenJournals()
	pins := make([]Pins, len(journals))
	calls := task.StartCalls(c.scheduler, len(journals), func(index int) (err error) {
		pins[index], err = c.cluster.GetPins(ctx, journals[index], revision)
		return err
	})
	var failure error
	for range journals {
		index, err := calls.Next()
		if err != nil {
			failure = fmt.Errorf("get the pins of node %s: %w", journals[index].Node, err)
			continue
		}
		visit(journals[index].ID, pins[index])
	}
	return failure
}

// isSettled reports whether state shows the final outcome of a flush. A commit
// requires an open journal.
func (v *view) isSettled(id flushID) bool {
	return !v.state.IsOpen(id.journal) || id.number < v.settledFlushes[id.journal]
}

func (v *view) getCommittedRoots(index uint32) [][]byte {
	if int(index) >= len(v.state.Ranges) {
		return nil
	}
	return [][]byte{v.state.Ranges[index].Root}
}

func (v *view) getPinnedRoots(index uint32) [][]byte { return v.pinnedRoots[index] }
