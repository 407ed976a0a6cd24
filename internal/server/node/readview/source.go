// Package readview combines the roots, the pending slices and the write buffers of
// one journal's ranges into views that hold every acknowledged write.
//
// Invariant: a read barrier follows each read that an answer depends on.
package readview

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/journal/group"
	"github.com/phasordb/phasordb/internal/journal/writer"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/internal/server/node/replay"
	"github.com/phasordb/phasordb/internal/server/node/storegate"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// readTimeout bounds the wait for replay and for the read barrier. The client retries.
const readTimeout = 10 * time.Second

// ConfigStore is the part of *configstore.Store that a Source uses.
type ConfigStore interface {
	Snapshot() *cluster.State
	Watch() (state *cluster.State, superseded <-chan struct{})
	WaitUntil(context.Context, func(*cluster.State) bool) (*cluster.State, error)
}

// Source has the components of one journal.
type Source struct {
	Scheduler   task.Scheduler
	ConfigStore ConfigStore
	Journal     *cluster.Journal
	Pins        *gc.Tracker
	Writer      *writer.Writer
	Sequencer   *ingest.Sequencer
	Buffers     *writebuffer.Set
	StoreGate   *storegate.Gate
	Replayer    *replay.Replayer
	// Slices is apart from the reader of Replayer, whose slow reads must not delay the hedges of queries.
	Slices *group.SliceReader

	identities identityCache
	// batchBytes is the memory that the sectionBatches of all views have reserved.
	batchBytes atomic.Int64
}

// Open returns one state for each element of indexes, and the function that releases them. A state has
// the streams that selection lists for the range, or the identities of all if selection is nil.
func (s *Source) Open(ctx context.Context, indexes []uint32, selection map[uint32][]series.StreamID) ([]tree.RangeState, func(), error) {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, readTimeout)
	defer cancel()
	s.Sequencer.WaitForRevision(ctx, s.ConfigStore.Snapshot().Revision)
	ranges, err := s.Sequencer.FindBuffers(indexes)
	if err != nil {
		return nil, nil, err
	}
	hold := s.Pins.NewHold(s.Journal.ID)
	var batches []*sectionBatches
	release := func() {
		hold.Release()
		for _, opened := range batches {
			opened.releaseAll()
		}
	}
	snapshots, err := s.Buffers.Read(writebuffer.Query{
		Ranges: ranges, Streams: selection, OmitsPoints: selection == nil, GetState: hold.PinRange,
		OpenPending: func(state *cluster.State, record *cluster.Range) tree.PendingMutations {
			pending := s.openPendingSlices(state, record, selection[record.Index])
			if pending.batches != nil {
				batches = append(batches, pending.batches)
			}
			return pending
		},
		ConfirmOpen: func() error { return s.Writer.ConfirmOpen(ctx) },
		WaitForUndo: func(done <-chan struct{}) error {
			if !s.Scheduler.Wait(ctx, done) {
				return series.Errorf(series.CodeUnavailable, "node %s is still committing the undo of a stream's deletion", s.Journal.Node)
			}
			return nil
		},
	})
	if err != nil {
		hold.Release()
		return nil, nil, err
	}
	states := make([]tree.RangeState, len(indexes))
	for position, index := range indexes {
		states[position] = snapshots[index]
	}
	return states, release, nil
}

// ReadFlushed returns, for each of indexes, a record whose root holds every write acknowledged before the call.
func (s *Source) ReadFlushed(ctx context.Context, indexes []uint32, pinRange func(uint32) *cluster.State, flush func() error,
) ([]*cluster.Range, error) {
	s.Sequencer.WaitForRevision(ctx, s.ConfigStore.Snapshot().Revision)
	ranges, err := s.Sequencer.FindBuffers(indexes)
	if err != nil {
		return nil, err
	}
	confirmAndFlush := func() error {
		if err := s.Writer.ConfirmOpen(ctx); err != nil {
			return err
		}
		return flush()
	}
	pinned := map[uint32]*cluster.Range{}
	pinRecord := func(index uint32) *cluster.State {
		state := pinRange(index)
		pinned[index] = state.Ranges[index]
		return state
	}
	_, err = s.Buffers.Read(writebuffer.Query{
		Ranges: ranges, OmitsPoints: true, GetState: pinRecord, ConfirmOpen: confirmAndFlush,
		WaitForReplay: func(listReplaying func(*cluster.State) []uint32) error { return s.waitForReplay(ctx, listReplaying) },
	})
	records := make([]*cluster.Range, len(indexes))
	for position, index := range indexes {
		records[position] = pinned[index]
	}
	return records, err
}

// WaitForSpilled returns once none of the ranges of indexes has spilled mutations.
func (s *Source) WaitForSpilled(ctx context.Context, indexes []uint32) error {
	return s.waitForReplay(ctx, func(state *cluster.State) []uint32 {
		return slices.DeleteFunc(slices.Clone(indexes), func(index uint32) bool {
			return s.Buffers.AddSpilledSlice(state.Ranges[index]) == state.Ranges[index]
		})
	})
}

func (s *Source) waitForReplay(ctx context.Context, listReplaying func(*cluster.State) []uint32) error {
	_, err := s.ConfigStore.WaitUntil(ctx, func(state *cluster.State) bool {
		replaying := listReplaying(state)
		for _, index := range replaying {
			s.Replayer.Prioritize(index)
		}
		return len(replaying) == 0
	})
	if err != nil {
		return series.Errorf(series.CodeUnavailable,
			"node %s is still replaying writes from a journal: %v", s.Journal.Node, err)
	}
	return nil
}
