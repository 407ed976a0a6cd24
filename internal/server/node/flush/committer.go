// Package flush writes a node's mutations to tree storage, and commits the new roots.
// A Flusher decides when to do so for the node's own writes. A Committer does it, also for replays.
//
// Invariant: a root is committed only after its objects are durable in a confirmed
// object store, and only while the node's journal is open.
package flush

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// TreeWriter is the part of *tree.Store that a Committer uses.
type TreeWriter interface {
	FlushWithHooks(ctx context.Context, objectPrefix string, updates []tree.RangeUpdate,
		hooks tree.FlushHooks) (roots [][]byte, err error)
}

// StoreGate decides whether the object store may be changed.
type StoreGate interface {
	// WaitUntilConfirmed must precede every change to the object store.
	WaitUntilConfirmed(ctx context.Context) error
	// RequireReadable fails if the whole store is unreadable, and not only a range.
	RequireReadable(ctx context.Context) error
}

// MarkSource is *ingest.Sequencer.
type MarkSource interface {
	HasNewMarks(base *cluster.Range) bool
	EncodeMarks(base *cluster.Range, readRoot func() ([]byte, error)) (record, root []byte, err error)
}

// CommitterConfig describes a Committer.
type CommitterConfig struct {
	Scheduler task.Scheduler
	JournalID cluster.JournalID
	Trees     TreeWriter
	StoreGate StoreGate
	Pins      *gc.Tracker
	Health    *Health
	// TakeStamp returns a stamp that follows every mutation so far.
	TakeStamp func() stamp.Stamp
	// GetEarliestTime, unless nil, returns tree.RangeUpdate.EarliestTime.
	GetEarliestTime func() int64
	Marks           MarkSource // It may be nil.
	// UpdateState is the config store's Update.
	UpdateState func(context.Context, cluster.Decision) (*cluster.State, error)
}

// Committer writes new trees, and then commits their roots, which releases
// the journal records. It is safe for concurrent use.
//
// The context of a call must end only with the journal: after its end, a
// transaction of the call can still commit, although the flush counts as settled.
type Committer struct {
	config     CommitterConfig
	statuses   statusTable
	flushCount atomic.Int64
}

// NewCommitter returns a committer for the ranges of one journal.
func NewCommitter(config CommitterConfig) *Committer {
	return &Committer{config: config, statuses: statusTable{scheduler: config.Scheduler, ranges: map[uint32]rangeFlush{}}}
}

// GetFlushCount returns the number of calls that have committed mutations.
// The controller takes it as proof that the object store works.
func (c *Committer) GetFlushCount() int64 { return c.flushCount.Load() }

// GetRangeStatus returns the zero value for an epoch that had no flush.
func (c *Committer) GetRangeStatus(key cluster.RangeEpoch) RangeStatus {
	return c.statuses.getStatus(key)
}

// CommitUpdates skips a range that has changed since its base. The ranges in unreadable
// are not committed. They do not count against the node's health, because any other
// owner would fail on them too. Some ranges can be committed in spite of an error.
func (c *Committer) CommitUpdates(
	ctx context.Context, updates []writebuffer.Update,
) (unreadable tree.SkippedRangesError, err error) {
	var changedRanges []uint32
	for _, update := range updates {
		if hasMutations(update) {
			changedRanges = append(changedRanges, update.Base.Index)
		}
	}
	unreadable, err = c.flushTrees(ctx, updates, Maintenance{})
	c.config.Health.RecordResult(err)
	if err != nil {
		return nil, err
	}
	if unreadable != nil {
		failedFlushes.Inc()
	}
	c.statuses.recordUnreadable(updates, unreadable)
	if slices.ContainsFunc(changedRanges, func(index uint32) bool { return unreadable[index] == nil }) {
		c.flushCount.Add(1)
	}
	return unreadable, nil
}

func hasMutations(update writebuffer.Update) bool { return len(update.Deltas) > 0 }

func (c *Committer) flushTrees(
	ctx context.Context, updates []writebuffer.Update, work Maintenance,
) (tree.SkippedRangesError, error) {
	advance, finish := c.config.Health.trackProgress()
	defer func() { finish(ctx.Err()) }()
	encoders, recordMarks := c.makeMarkEncoders(updates)
	hasNewMarks := slices.ContainsFunc(encoders, func(encoder tree.MarkEncoder) bool { return encoder != nil })
	// Otherwise a flush changes only the positions in its roots.
	if !work.isEmpty() || slices.ContainsFunc(updates, hasMutations) || hasNewMarks {
		if err := c.config.StoreGate.WaitUntilConfirmed(ctx); err != nil {
			return nil, err
		}
	}
	objectPrefix, settle := c.config.Pins.BeginFlush(c.config.JournalID)
	defer settle()
	joinCount := c.config.Pins.GetState().Stores.JoinCount
	hold := c.config.Pins.NewHold(c.config.JournalID)
	defer hold.Release()
	inputs, now := make([]tree.RangeUpdate, len(updates)), c.config.TakeStamp()
	var earliestTime int64
	if c.config.GetEarliestTime != nil {
		earliestTime = c.config.GetEarliestTime()
	}
	for position, update := range updates {
		state := hold.PinRange(update.Base.Index)
		inputs[position] = tree.RangeUpdate{
			RangeState: tree.RangeState{Root: update.Base.Root, Deltas: update.Deltas}, Maintenance: work.Maintenance,
			Range: update.Base.Index, Epoch: update.GetEnd().Epoch, Sequence: update.Sequence, Undone: update.Undone, EncodeMarks: encoders[position],
			RestoredExpiries: update.RestoredExpiries, Stamp: now, EarliestTime: earliestTime,
			DefersOnDamage: !update.IsUndo && work.Maintenance == tree.Maintenance{},
			ListsDeletions: state.Permits(cluster.FormatVersion6),
			WritesIndex:    state.Permits(cluster.FormatVersion5),
		}
	}
	running := c.statuses.beginFlush(updates)
	defer c.statuses.markEnded(running)
	hooks := tree.FlushHooks{
		OnProgress: func() {
			advance()
			c.statuses.markAdvanced(running)
		},
		OnDeltasRead: func(position int) {
			if update := &updates[position]; update.OnRead != nil {
				inputs[position].Deltas, update.Deltas = nil, nil
				update.OnRead()
			}
		},
		CheckStore: func() error { return c.config.StoreGate.RequireReadable(ctx) },
	}
	storeContext, uploads := storeset.WithUploadBatch(objectstore.WithThrottlingObserver(ctx, c.config.Health.RecordThrottling))
	commit := func(roots [][]byte) error {
		if err := uploads.Confirm(storeContext); err != nil {
			return err
		}
		return c.commitRoots(ctx, updates, roots, recordMarks, work, joinCount)
	}
	if work.isEmpty() {
		hooks.CommitStep = commit
	}
	roots, err := c.config.Trees.FlushWithHooks(storeContext, objectPrefix, inputs, hooks)
	skipped, isPartial := errors.AsType[tree.SkippedRangesError](err)
	if err != nil && !isPartial {
		return nil, err
	}
	if err := commit(roots); err != nil {
		return nil, err
	}
	for _, update := range updates {
		if err := skipped[update.Base.Index]; errors.Is(err, tree.ErrUploadFailed) {
			return nil, err // That is no property of the range.
		}
	}
	return skipped, nil
}

// makeMarkEncoders returns nil for each update that keeps its marks. Any other encoder sets its element of recordMarks.
func (c *Committer) makeMarkEncoders(updates []writebuffer.Update) (encoders []tree.MarkEncoder, recordMarks [][]byte) {
	encoders, recordMarks = make([]tree.MarkEncoder, len(updates)), make([][]byte, len(updates))
	for position, update := range updates {
		if c.config.Marks != nil && update.Base.Flushed.Before(update.GetEnd()) && c.config.Marks.HasNewMarks(update.Base) {
			encoders[position] = func(readRoot func() ([]byte, error)) (root []byte, err error) {
				recordMarks[position], root, err = c.config.Marks.EncodeMarks(update.Base, readRoot)
				return root, err
			}
		}
	}
	return encoders, recordMarks
}

// commitRoots commits roots[i] for updates[i], unless it is nil.
func (c *Committer) commitRoots(ctx context.Context, updates []writebuffer.Update, roots, recordMarks [][]byte, work Maintenance, joinCount uint64) error {
	var flushes []cluster.Flush
	for position, root := range roots {
		if root == nil {
			continue // The flush may still modify the update.
		}
		if update := updates[position]; work.isEmpty() || !bytes.Equal(root, update.Base.Root) {
			flushes = append(flushes, cluster.Flush{
				Base: update.Base, Root: root, PrecedingSliceCount: update.PrecedingSliceCount, Sequence: update.Sequence, Marks: recordMarks[position],
			})
		}
	}
	decide := cluster.RequireJoinCount(joinCount, cluster.CommitFlushes(c.config.JournalID, flushes))
	if work.Expiry != nil || work.ForgetDeletionsBefore != 0 {
		decide = cluster.RequireSettings(work.Settings, decide)
	}
	if _, err := c.config.UpdateState(ctx, decide); err != nil {
		return err
	}
	for position, root := range roots {
		if root != nil && updates[position].OnCommit != nil {
			updates[position].OnCommit(c.config.Pins.GetState())
		}
	}
	return nil
}
