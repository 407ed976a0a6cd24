package query

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

const (
	// routedCallTimeout covers a takeover and a replay.
	routedCallTimeout        = time.Minute
	maxConcurrentRoutedCalls = 128
)

var routedCallBackoff = retry.Backoff{Initial: 5 * time.Millisecond, Max: 200 * time.Millisecond}

// StateWatcher is the part of *configstore.Store that a node's router uses.
type StateWatcher interface {
	Snapshot() *cluster.State
	Watch() (state *cluster.State, superseded <-chan struct{})
}

// Peers implements Cluster with a node's view of the config store.
type Peers struct {
	Scheduler   task.Scheduler
	ConfigStore StateWatcher
	// Address is that of this node, and Connect returns another one.
	Address string
	Connect func(address string) source.Owner
}

// GetScheduler implements Cluster.
func (p *Peers) GetScheduler() task.Scheduler { return p.Scheduler }

// NewRouter implements Cluster.
func (p *Peers) NewRouter(local source.Owner) source.Router { return router{p, local} }

// FindSnapshot implements Cluster.
func (p *Peers) FindSnapshot(id series.SnapshotID) series.Snapshot {
	if record := p.ConfigStore.Snapshot().FindSnapshot(id); record != nil {
		return record.Snapshot
	}
	return series.Snapshot{ID: id} // It has been deleted, so the reads fail.
}

type router struct {
	*Peers
	local source.Owner
}

func (r router) RangeCount() int { return len(r.ConfigStore.Snapshot().Ranges) }

// GetFormerNames implements Cluster.
func (p *Peers) GetFormerNames() formernames.Record { return p.ConfigStore.Snapshot().GetFormerNames() }

func (r router) CallOwners(ctx context.Context, call source.Call) error {
	if len(call.Ranges) == 0 {
		return nil
	}
	ctx, cancel := r.Scheduler.WithTimeout(ctx, routedCallTimeout)
	defer cancel()
	return r.complete(ctx, call, call.ListIndexes())
}

func (r router) complete(ctx context.Context, call source.Call, indexes []int) error {
	for failureCount := 1; ; failureCount++ {
		state := r.ConfigStore.Snapshot()
		groups := source.GroupByOwner(call, indexes, func(rangeIndex uint32) cluster.JournalID { return state.Ranges[rangeIndex].Owner })
		if len(groups) > 1 {
			return r.Scheduler.ForEach(ctx, len(groups), maxConcurrentRoutedCalls, func(ctx context.Context, index int) error {
				return r.complete(ctx, call, groups[index])
			})
		}
		err := series.AsError(r.attempt(ctx, state, call, indexes))
		if err == nil {
			return nil
		}
		if !err.Retryable() || !routedCallBackoff.Wait(ctx, r.Scheduler, failureCount) {
			return err
		}
	}
}

// attempt ends when a range of the call moves, because its former owner may be paused or cut off.
func (r router) attempt(ctx context.Context, state *cluster.State, call source.Call, indexes []int) error {
	journal := state.Journals[state.Ranges[call.Ranges[indexes[0]]].Owner]
	if journal == nil {
		return series.Errorf(series.CodeUnavailable, "range %d has no owner", call.Ranges[indexes[0]])
	}
	ctx, cancel := context.WithCancel(ctx) // Its end also releases the memory of a local response.
	defer cancel()
	if journal.Address == r.Address {
		return call.Send(ctx, r.local, indexes)
	}
	r.Scheduler.Go(func() {
		defer cancel()
		for {
			current, superseded := r.ConfigStore.Watch()
			hasMoved := func(index int) bool {
				return current.Ranges[call.Ranges[index]].Epoch != state.Ranges[call.Ranges[index]].Epoch
			}
			if slices.ContainsFunc(indexes, hasMoved) || !r.Scheduler.Wait(ctx, superseded) {
				return
			}
		}
	})
	return transport.FromRPCError(call.Send(ctx, r.Connect(journal.Address), indexes))
}
