package storesync

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A share is the copy of one object of up to 24 MiB, or a walk of rangesPerWalk ranges. These bound the memory and the requests of a node.
	maxLocalShares  = 8
	maxRemoteShares = 2
	shareTimeout    = 30 * time.Second
	// A node whose share has failed, as every one of 0.5.0 does, receives no other for workerRetryDelay.
	workerRetryDelay = 5 * time.Minute
)

// workerPool spreads one kind of share over the nodes. It is safe for concurrent use.
type workerPool struct {
	*Service
	journal cluster.JournalID
	joining cluster.Store
	// running bounds the shares of all nodes, and runningLocally those of this one.
	running, runningLocally task.Semaphore

	mutex   sync.Mutex
	workers map[cluster.JournalID]*worker
	// nextIndex rotates through the open journals.
	nextIndex int
	// released is notified at the end of each share.
	released   task.Broadcast
	localCount int
}

type worker struct {
	shareCount  int
	failureTime time.Time
}

func (s *Service) newWorkerPool(journal cluster.JournalID, joining cluster.Store, maxShareCount int) *workerPool {
	return &workerPool{
		Service: s, journal: journal, joining: joining, workers: map[cluster.JournalID]*worker{},
		running: s.Scheduler.NewSemaphore(maxShareCount), runningLocally: s.Scheduler.NewSemaphore(maxLocalShares),
	}
}

// remoteShare returns false if the node has found damage, with which only the caller can deal.
type remoteShare func(context.Context, peer.Node, *pb.JoinShare) (isComplete bool, _ error)

// runShare calls runLocally unless another node completes the share.
func (p *workerPool) runShare(ctx context.Context, runRemotely remoteShare, runLocally func() error) error {
	if !p.running.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer p.running.Release()
	selected, err := p.acquireWorker(ctx)
	if err != nil {
		return err
	}
	if selected == nil {
		defer p.releaseWorker(nil, nil)
	} else {
		isComplete, err := p.callWorker(ctx, selected, runRemotely)
		if ctx.Err() != nil {
			p.releaseWorker(selected, nil)
			return ctx.Err()
		}
		if p.releaseWorker(selected, err); err == nil && isComplete {
			return nil
		}
	}
	if !p.runningLocally.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer p.runningLocally.Release()
	return runLocally()
}

// acquireWorker waits until a node has capacity. It returns nil for this one, which is the last choice because it also collects the garbage.
func (p *workerPool) acquireWorker(ctx context.Context) (*cluster.Journal, error) {
	for {
		journals := slices.DeleteFunc(p.ConfigStore.Snapshot().ListOpenJournals(), func(journal *cluster.Journal) bool { return journal.ID == p.journal })
		selected, released := p.tryAcquireWorker(journals)
		if released == nil {
			return selected, nil
		}
		if !p.Scheduler.Wait(ctx, released) {
			return nil, ctx.Err()
		}
	}
}

// tryAcquireWorker returns a channel to wait for if all nodes are busy.
func (p *workerPool) tryAcquireWorker(journals []*cluster.Journal) (_ *cluster.Journal, released <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range journals {
		p.nextIndex++
		journal := journals[p.nextIndex%len(journals)]
		if p.workers[journal.ID] == nil {
			p.workers[journal.ID] = new(worker)
		}
		if next := p.workers[journal.ID]; next.shareCount < maxRemoteShares && p.Scheduler.Since(next.failureTime).Abs() >= workerRetryDelay {
			next.shareCount++
			return journal, nil
		}
	}
	if p.localCount == maxLocalShares {
		return nil, p.released.Next()
	}
	p.localCount++
	return nil, nil
}

// releaseWorker takes a result of acquireWorker.
func (p *workerPool) releaseWorker(journal *cluster.Journal, failure error) {
	if failure != nil {
		slog.Info("another node cannot help with the join of an object store", "node", journal.Node, "error", failure)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.released.Notify()
	if journal == nil {
		p.localCount--
	} else if p.workers[journal.ID].shareCount--; failure != nil {
		p.workers[journal.ID].failureTime = p.Scheduler.Now()
	}
}

func (p *workerPool) callWorker(ctx context.Context, journal *cluster.Journal, runRemotely remoteShare) (isComplete bool, _ error) {
	ctx, cancel := p.limitCall(ctx, journal, shareTimeout)
	defer cancel()
	return runRemotely(ctx, p.Network.Node(journal.Address), &pb.JoinShare{Journal: uint64(journal.ID), Store: p.joining.Name, JoinNumber: p.joining.JoinNumber})
}
