package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// SuspensionMarker names the object that suspends the garbage collector until an operator deletes it.
const SuspensionMarker = "clusters/config-restored"

// These bound the wait of waitForSuccessor.
const (
	minSuccessorWait = 10 * time.Millisecond
	maxSuccessorWait = 4 * time.Second
)

// Chain appends to the checkpoints of one object store. It is safe for concurrent use, also with the Chains of other processes.
type Chain struct {
	scheduler task.Scheduler
	objects   objectstore.Store
	// saving has one token, which guards the remaining fields.
	saving         task.Semaphore
	isStoreChecked bool
	// knownName is the last checkpoint that this Chain has written or read, and knownState its content.
	knownName  string
	knownState *cluster.State
}

// NewChain sends no request.
func NewChain(scheduler task.Scheduler, objects objectstore.Store) *Chain {
	return &Chain{scheduler: scheduler, objects: objects, saving: scheduler.NewSemaphore(1)}
}

// CheckStore returns objectstore.ErrNoConditionalPut if the object store cannot hold a chain.
func (c *Chain) CheckStore(ctx context.Context) error {
	if !c.saving.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer c.saving.Release()
	return c.checkStoreOnce(ctx)
}

func (c *Chain) checkStoreOnce(ctx context.Context) (err error) {
	if !c.isStoreChecked {
		// The garbage collector takes a leftover for an unfinished upload.
		err = objectstore.CheckConditionalPut(ctx, c.objects, fmt.Sprintf("%sprobe-%016x%s", Prefix, c.scheduler.Random().Uint64(), vfs.TemporarySuffix))
	}
	c.isStoreChecked = err == nil
	return err
}

// Save returns once the head of the chain is state or descends from it. It fails if the two
// have diverged, or if a restore has begun a later generation, which may not have seen that head.
func (c *Chain) Save(ctx context.Context, state *cluster.State) error {
	return c.SaveIf(ctx, state, func([]Entry) error { return nil })
}

// SaveIf is Save, but first passes each result of List on which it acts to check, whose error ends it.
func (c *Chain) SaveIf(ctx context.Context, state *cluster.State, check func([]Entry) error) error {
	if state.IsPartial {
		return fmt.Errorf("save a checkpoint: the state of revision %d lacks the roots of other nodes", state.Revision)
	}
	if !c.saving.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer c.saving.Release()
	if err := c.appendUntilIncluded(ctx, state, check); err != nil {
		return fmt.Errorf("save a checkpoint: %w", err)
	}
	return nil
}

// appendUntilIncluded lists again after each put. That also succeeds for a link that was pruned while its writer
// paused, so only a listing without a higher number shows that a link belongs to the chain. A head with the copies
// of several writers needs a successor: if the conditional put is not atomic, one of them can still replace it.
func (c *Chain) appendUntilIncluded(ctx context.Context, state *cluster.State, check func([]Entry) error) error {
	var missingName, createdName, awaitedName string
	var createDuration time.Duration
	for waitCount := 0; ; {
		startTime := c.scheduler.Now()
		entries, copies, err := listObjects(ctx, c.objects)
		listDuration := c.scheduler.Since(startTime).Abs()
		if err := cmp.Or(err, checkFence(entries, state)); err != nil {
			return err
		}
		listed := attachCopies(entries, copies)
		if err := check(listed); err != nil {
			return err
		}
		head, isFound := FindHead(listed, state)
		if len(head.copies) > 1 && head.Name != createdName && head.Name != awaitedName {
			awaitedName, waitCount = head.Name, waitCount+1
			if !c.waitForSuccessor(ctx, listDuration+max(createDuration, 2*listDuration), waitCount) {
				return ctx.Err()
			}
			continue
		}
		next := state
		if isFound {
			saved, err := c.readHead(ctx, head)
			isMissing := errors.Is(err, objectstore.ErrNotFound)
			switch {
			case isMissing && head.Name != missingName:
				missingName = head.Name // A newer one has replaced it, unless the next listing has it too.
				continue
			case (isMissing || errors.Is(err, ErrDamaged)) && (head.LinkNumber == 0 || head.Version.Revision <= state.Revision):
				slog.Warn("replacing a checkpoint without comparing it", "error", err)
				saved, err = state, c.suspendCollection(ctx, head, state)
			}
			if err == nil {
				next, err = selectDescendant(saved, state)
			}
			if err != nil {
				return fmt.Errorf("compare with object %q: %w", head.Name, err)
			}
			if next == c.knownState && head.Name == c.knownName && len(head.copies) <= 1 {
				if err := deleteObsolete(ctx, c.objects, slices.Concat(entries, copies), head, next); err != nil && ctx.Err() == nil {
					slog.Warn("cannot delete the older checkpoints", "error", err)
				}
				return nil
			}
		}
		if len(head.copies) > 1 {
			next = c.includeNewestCopy(ctx, head, next)
		}
		if head.LinkNumber == 0 && !next.Permits(cluster.FormatVersion5) {
			return Save(ctx, c.objects, next)
		}
		startTime = c.scheduler.Now()
		if err := c.createLink(ctx, next, head.LinkNumber+1); err == nil {
			createdName = c.knownName
		} else if !errors.Is(err, objectstore.ErrExists) {
			return err
		}
		createDuration = c.scheduler.Since(startTime).Abs()
	}
}

// includeNewestCopy returns the newest state among the competitors for head, if that descends from state. None of them then needs a further link.
func (c *Chain) includeNewestCopy(ctx context.Context, head Entry, state *cluster.State) *cluster.State {
	if head.Version.Revision <= state.Revision {
		return state
	}
	newest, err := readObject(ctx, c.objects, slices.MaxFunc(head.copies, func(a, b objectstore.ObjectInfo) int { return cmp.Compare(a.Name, b.Name) }))
	if err == nil {
		newest, err = selectDescendant(newest, state)
	}
	if err != nil {
		return state
	}
	return newest
}

// waitForSuccessor leaves the successor of a contested head to its writer, which needs about appendDuration. Otherwise all would contest that too.
// The wait is random, and grows with waitCount, in case that writer is slower or has died.
func (c *Chain) waitForSuccessor(ctx context.Context, appendDuration time.Duration, waitCount int) bool {
	initial := min(max(2*appendDuration, minSuccessorWait), maxSuccessorWait)
	return retry.Backoff{Initial: initial, Max: min(4*initial, maxSuccessorWait)}.Wait(ctx, c.scheduler, waitCount)
}

// suspendCollection precedes the replacement of an unreadable head. A link after the checkpointed revision of state can be from
// a history that a rollback of etcd has lost, and whose released flushes would then look like garbage.
func (c *Chain) suspendCollection(ctx context.Context, head Entry, state *cluster.State) error {
	hasRevision := len(head.copies) > 0
	if head.LinkNumber == 0 || (hasRevision && head.Version.Revision <= state.Checkpointed.Revision) {
		return nil
	}
	return c.objects.Put(ctx, SuspensionMarker, []byte{1})
}

// readHead sets knownState only from the link itself. A state from its copies may never have been in the chain, so it needs a new link.
func (c *Chain) readHead(ctx context.Context, head Entry) (*cluster.State, error) {
	if head.Name == c.knownName {
		return c.knownState, nil
	}
	state, err := readObject(ctx, c.objects, head.ObjectInfo)
	if err != nil {
		return readCopies(ctx, c.objects, head, err)
	}
	c.knownName, c.knownState = head.Name, state
	return state, nil
}

// createLink stores the copy first, so that every link has one, and a listing that has a link shows each writer who could replace it.
func (c *Chain) createLink(ctx context.Context, state *cluster.State, linkNumber uint64) error {
	if err := c.checkStoreOnce(ctx); err != nil {
		return err
	}
	data, name := configstore.EncodeCheckpoint(state), formatLinkName(state, linkNumber)
	if err := c.objects.Put(ctx, formatCopyName(state, linkNumber, xxhash.Sum64(data)), data); err != nil {
		return err
	}
	err := c.objects.PutIfAbsent(ctx, name, data)
	if err == nil {
		c.knownName, c.knownState = name, state
	}
	return err
}
