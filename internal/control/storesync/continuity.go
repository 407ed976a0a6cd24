package storesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// markerInterval bounds the age of a copy of a joining store to which a reversion can drop a flush unnoticed.
const markerInterval = time.Second

var errDiscontinuity = errors.New("it was emptied or reverted while it joined")

// continuityCheck notices that a joining store has lost objects which it had accepted. Its membership shows only a loss of all of them.
// So the check keeps replacing a progress marker, and requires the previous one after each replacement. It is safe for concurrent use.
type continuityCheck struct {
	*Service
	member     *storeset.Member
	membership string
	// hasFailed stays set, because a store that was unmounted returns without the objects that it accepted meanwhile.
	hasFailed atomic.Bool

	// replacing guards the next three fields.
	replacing        task.Mutex
	marker           string
	copiedRangeCount uint32
	isFinished       bool

	mutex      sync.Mutex
	lastCopied string
}

func (s *Service) newContinuityCheck(joining cluster.Store) *continuityCheck {
	return &continuityCheck{
		Service: s, member: s.Stores.FindMember(joining.Name), membership: storeset.FormatMembershipName(s.ConfigStore.Snapshot(), joining.JoinNumber),
		replacing: s.Scheduler.NewMutex(), copiedRangeCount: joining.CopiedRangeCount,
	}
}

func (c *continuityCheck) formatMarkerPrefix() string {
	return fmt.Sprintf("%s-%08x-", c.membership, c.copiedRangeCount)
}

func (c *continuityCheck) usesMarkers() bool {
	return c.ConfigStore.Snapshot().Permits(cluster.FormatVersion6)
}

// resume requires a marker of the stored progress, which an earlier copier has left.
func (c *continuityCheck) resume(ctx context.Context) error {
	if c.copiedRangeCount > 0 && c.usesMarkers() {
		infos, err := objectstore.ListAll(ctx, c.member, c.membership+"-")
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(infos, func(info objectstore.ObjectInfo) bool { return info.Name >= c.formatMarkerPrefix() && info.Size > 0 }) {
			return c.refuseStore(ctx)
		}
	}
	return c.confirm(ctx)
}

// runChecks calls confirm until ctx ends, or until it has excluded the store joining. Flushes fail until then, so that must not wait for the next call of the copier.
func (c *continuityCheck) runChecks(ctx context.Context, joining cluster.Store) {
	for c.Scheduler.Sleep(ctx, markerInterval) {
		if failure := c.confirm(ctx); errors.As(failure, new(refusal)) {
			if _, err := c.ConfigStore.Update(ctx, cluster.ExcludeStore(joining, failure.Error())); err == nil {
				return
			}
		}
	}
}

// confirm returns a refusal if the store has lost an object since resume.
func (c *continuityCheck) confirm(ctx context.Context) error { return c.confirmProgress(ctx, 0) }

// confirmProgress is confirm, and must precede the transaction that records copiedRangeCount.
func (c *continuityCheck) confirmProgress(ctx context.Context, copiedRangeCount uint32) error {
	if !c.replacing.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer c.replacing.Unlock()
	if c.isFinished {
		return nil
	}
	previous := c.marker
	if err := c.requireObjects(ctx, c.membership, previous, c.swapLastCopied("")); err != nil || !c.usesMarkers() {
		return err
	}
	c.copiedRangeCount = max(c.copiedRangeCount, copiedRangeCount)
	next := fmt.Sprintf("%s%016x", c.formatMarkerPrefix(), c.Scheduler.Random().Uint64())
	if err := c.member.Put(ctx, next, []byte{0}); err != nil {
		return err
	}
	if err := c.requireObjects(ctx, previous); err != nil {
		return err
	}
	if c.marker = next; previous != "" {
		_ = c.member.Delete(ctx, []string{previous}) // The end of the join deletes it too.
	}
	return nil
}

// finish is the last call of confirm. The markers may be deleted after it.
func (c *continuityCheck) finish(ctx context.Context) error {
	if !c.replacing.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer c.replacing.Unlock()
	c.isFinished = true
	return c.requireObjects(ctx, c.membership, c.marker, c.swapLastCopied(""))
}

// recordCopy follows the upload of an object that nothing deletes from a joining store. It requires the previous one, which a reversion between two markers removes.
func (c *continuityCheck) recordCopy(ctx context.Context, name string) error {
	return c.requireObjects(ctx, c.swapLastCopied(name))
}

// swapLastCopied keeps the previous name if name is empty.
func (c *continuityCheck) swapLastCopied(name string) (previous string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous = c.lastCopied; name != "" {
		c.lastCopied = name
	}
	return previous
}

// requireObjects ignores empty names.
func (c *continuityCheck) requireObjects(ctx context.Context, names ...string) error {
	for _, name := range names {
		if name == "" {
			continue
		}
		if isPresent, err := objectstore.HasObject(ctx, c.member, name); err != nil {
			return err
		} else if !isPresent {
			c.hasFailed.Store(true)
		}
	}
	if c.hasFailed.Load() {
		return c.refuseStore(ctx)
	}
	return nil
}

// refuseStore deletes the membership, so that no later join or restore trusts a checkpoint of this join.
func (c *continuityCheck) refuseStore(ctx context.Context) error {
	state, err := c.ConfigStore.ReadState(ctx)
	// Another copier can have finished the join, and deleted the markers.
	if err == nil && slices.ContainsFunc(state.Stores.Select(cluster.StoreJoining), func(store cluster.Store) bool {
		return storeset.FormatMembershipName(state, store.JoinNumber) == c.membership
	}) {
		err = c.member.Delete(ctx, []string{c.membership})
	}
	return refusal{errors.Join(errDiscontinuity, err)}
}
