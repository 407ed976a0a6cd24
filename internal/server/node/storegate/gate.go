// Package storegate holds back the changes that the writer of one journal makes
// to the object store, until that is confirmed to be the cluster's.
package storegate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	storeCheckTimeout = 10 * time.Second
	// The timeout of a confirmation and the delay before the next one grow with each failure.
	minConfirmationTimeout = time.Second
	maxConfirmationTimeout = time.Minute
	minConfirmationDelay   = 5 * time.Millisecond
	maxConfirmationDelay   = time.Second
	// A node gives up its journal after this many attempts in which only its own object store failed.
	maxIsolatedAttempts = 5
)

// ErrIsolated means that other nodes reach the object store, and this one does not.
var ErrIsolated = errors.New("only other nodes reach the object store")

// Gate opens once, when Confirm succeeds.
type Gate struct {
	scheduler     task.Scheduler
	stores        *storeset.Set
	journalClosed <-chan struct{}
	confirmation  *storeidentity.Confirmation
	confirmed     chan struct{}
	// hasPeerWritten is set by each request of another node, which has just stored its probe.
	hasPeerWritten atomic.Bool
	hasBegun       atomic.Bool
	// lastError is that of the last attempt. It is nil before the first.
	lastError atomic.Pointer[error]
}

// New returns a closed Gate.
func New(identity storeidentity.Dependencies, journal cluster.JournalID, journalClosed <-chan struct{}) *Gate {
	return &Gate{
		scheduler: identity.Scheduler, stores: identity.Stores, journalClosed: journalClosed,
		confirmation: storeidentity.NewConfirmation(identity, journal), confirmed: make(chan struct{}),
	}
}

// WaitUntilConfirmed must precede every change to the object store.
func (g *Gate) WaitUntilConfirmed(ctx context.Context) error {
	g.scheduler.Select(task.Channels{g.confirmed, g.journalClosed, ctx.Done()})
	if task.TryReceive(g.journalClosed) {
		return cluster.ErrFenced
	}
	return ctx.Err()
}

// RequireReadable distinguishes an unreadable range from an outage, and from
// an unmounted store, which also lacks the old objects and must not receive new ones.
func (g *Gate) RequireReadable(ctx context.Context) error {
	ctx, cancel := g.scheduler.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	return storeidentity.CheckAnyStore(ctx, g.stores, requireReadableHead)
}

func requireReadableHead(ctx context.Context, objects *storeset.Member) error {
	if err := storeidentity.RequireCheckpoint(ctx, objects); err != nil {
		return err
	}
	entries, err := checkpoint.List(ctx, objects)
	if newest, isFound := checkpoint.FindNewest(entries); isFound {
		_, err = checkpoint.Read(ctx, objects, newest)
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, checkpoint.ErrDamaged) {
		return nil // A newer checkpoint has replaced it, or will.
	}
	return err
}

// Confirm returns nil when the gate opens or ctx ends. It passes its success and its persistent failures to recordResult.
// It fails with storeidentity.ErrWrongStore or objectstore.ErrNoConditionalPut, or with ErrIsolated while isAwaited reports that others wait for this node.
func (g *Gate) Confirm(ctx context.Context, recordResult func(error), isAwaited func() bool) error {
	g.hasBegun.Store(true)
	timeout, delay := minConfirmationTimeout, minConfirmationDelay
	for isolatedCount := 0; isolatedCount < maxIsolatedAttempts; {
		startedAt := g.scheduler.Now()
		err := g.confirmation.Attempt(ctx, timeout)
		if err == nil {
			slog.Info("confirmed the object store", "duration", g.scheduler.Since(startedAt).String(), "previous_error", *cmp.Or(g.lastError.Load(), new(error)))
			recordResult(nil)
			close(g.confirmed)
			if err := g.confirmation.RecordLocation(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("cannot record the location of the object store", "error", err)
			}
			return nil
		}
		if errors.Is(err, storeidentity.ErrWrongStore) || errors.Is(err, objectstore.ErrNoConditionalPut) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
		g.lastError.Store(&err)
		hasPeerWritten := g.hasPeerWritten.Swap(false)
		if delay == maxConfirmationDelay { // Earlier failures are usual while several nodes start.
			recordResult(fmt.Errorf("confirm the object store: %w", err))
			if hasPeerWritten && !errors.Is(err, storeidentity.ErrUnconfirmed) && isAwaited() {
				isolatedCount++
			}
			// The probes of the other nodes show only that they can write. A successor that cannot read either would give up in turn.
			if isolatedCount == maxIsolatedAttempts && errors.Is(err, storeidentity.ErrUnreadableContents) && g.confirmation.IsUnreadableForPeer(ctx) {
				isolatedCount = 0
			}
		}
		if !g.scheduler.Sleep(ctx, delay) {
			return nil
		}
		timeout = min(2*timeout, maxConfirmationTimeout)
		delay = min(4*delay, maxConfirmationDelay)
	}
	return ErrIsolated
}

// DescribePending returns nil once the gate is open.
func (g *Gate) DescribePending() *pb.PendingConfirmation {
	if task.TryReceive(g.confirmed) {
		return nil
	}
	err := *cmp.Or(g.lastError.Load(), new(error))
	pending := &pb.PendingConfirmation{AwaitsGroup: !g.hasBegun.Load(), AwaitsPeers: errors.Is(err, storeidentity.ErrUnconfirmed)}
	// A silent node is sealed, and that ends the running attempt. So none may count as silent that has since answered.
	if silent, hasSilentPeers := errors.AsType[*storeidentity.SilentPeersError](err); hasSilentPeers && !g.confirmation.IsCheckingContents() {
		for _, id := range silent.Journals {
			pending.SilentJournals = append(pending.SilentJournals, uint64(id))
		}
	}
	return pending
}

// Confirmed returns a channel that is closed when the gate opens.
func (g *Gate) Confirmed() <-chan struct{} { return g.confirmed }

// HasRoot is storeidentity.Confirmation.HasRoot.
func (g *Gate) HasRoot(ctx context.Context, root []byte) bool {
	return g.confirmation.HasRoot(ctx, root)
}

// AnswerProbe is storeidentity.Confirmation.Answer.
func (g *Gate) AnswerProbe(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	if !request.ChecksContents {
		g.hasPeerWritten.Store(true)
	}
	return g.confirmation.Answer(ctx, request)
}
