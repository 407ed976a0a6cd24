package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

const (
	// pageTimeout bounds the attempts to fetch one page. It covers a takeover and a replay.
	pageTimeout        = time.Minute
	maxConcurrentCalls = 128
)

var queryBackoff = retry.Backoff{Initial: 5 * time.Millisecond, Max: 200 * time.Millisecond}

// routedCall runs a read-only RPC for a list of items on the owners of their ranges.
type routedCall struct {
	client *Client
	ranges []uint32 // By item.
	// send makes the RPC for the items with the given indexes. Calls are
	// concurrent, and a failed one must have no effect.
	send func(ctx context.Context, service pbconnect.QueryServiceClient, indexes []int) error
	// sendToEndpoint replaces send for an idempotent RPC of another service.
	sendToEndpoint func(context.Context, queryEndpoint) error
	// maxItemCount is 0 for pb.MaxQueryTargets.
	maxItemCount int
}

// queryRouter implements source.Router.
type queryRouter struct{ client *Client }

func (r queryRouter) RangeCount() int { return r.client.RangeCount() }

func (r queryRouter) GetFormerNames() formernames.Record {
	return r.client.routes.getTable().formerNames
}

func (r queryRouter) CallOwners(ctx context.Context, call source.Call) error {
	routed := routedCall{client: r.client, ranges: call.Ranges, maxItemCount: call.MaxItemCount}
	routed.send = func(ctx context.Context, service pbconnect.QueryServiceClient, indexes []int) error {
		return call.Send(ctx, service, indexes)
	}
	return routed.run(ctx)
}

// callAllRanges is a routedCall with one item for each range.
func (c *Client) callAllRanges(ctx context.Context, send func(context.Context, pbconnect.QueryServiceClient, []uint32) error) error {
	call := routedCall{client: c, ranges: make([]uint32, c.RangeCount())}
	for index := range call.ranges {
		call.ranges[index] = uint32(index)
	}
	call.send = func(ctx context.Context, service pbconnect.QueryServiceClient, indexes []int) error {
		ranges := make([]uint32, len(indexes))
		for position, index := range indexes {
			ranges[position] = uint32(index)
		}
		return send(ctx, service, ranges)
	}
	return call.run(ctx)
}

// run returns nil once send has succeeded exactly once for each item.
func (r *routedCall) run(ctx context.Context) error {
	if r.client.isClosed() {
		return newClosedError()
	}
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	defer context.AfterFunc(r.client.ctx, cancel)()
	return r.complete(ctx, source.Call{Ranges: r.ranges}.ListIndexes())
}

func (r *routedCall) complete(ctx context.Context, indexes []int) error {
	var failure *series.Error
	for failureCount := 1; ; failureCount++ {
		table := r.client.routes.getTable()
		call := source.Call{Ranges: r.ranges, MaxItemCount: cmp.Or(r.maxItemCount, pb.MaxQueryTargets)}
		if groups := source.GroupByOwner(call, indexes, table.addressOf); len(groups) != 1 {
			calls, ctx := errgroup.WithContext(ctx)
			calls.SetLimit(maxConcurrentCalls)
			for _, group := range groups {
				calls.Go(func() error { return r.complete(ctx, group) })
			}
			return calls.Wait()
		}
		err := series.AsError(r.attempt(ctx, table, indexes))
		if err == nil {
			return nil
		}
		if !err.Retryable() {
			return err
		}
		if ctx.Err() == nil || failure == nil { // The cause is more useful than the timeout.
			failure = err
		}
		if err.Code != series.CodeOverloaded {
			r.client.routes.suspect()
		}
		select {
		case <-table.superseded:
		case <-time.After(queryBackoff.DrawDelay(task.System.Random(), failureCount)):
		case <-ctx.Done():
		}
		if r.client.isClosed() {
			return newClosedError()
		}
		if ctx.Err() != nil {
			return series.Errorf(failure.Code, "query of range %d: %w; last failure: %s",
				r.ranges[indexes[0]], ctx.Err(), failure.Message)
		}
	}
}

func (r *routedCall) attempt(ctx context.Context, table *routeTable, indexes []int) error {
	address := table.addressOf(r.ranges[indexes[0]])
	if address == "" {
		return series.Errorf(series.CodeUnavailable, "the range has no owner")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	paths := r.client.queryPaths
	path := paths.getPath(address)
	defer paths.releaseEndpoint(path.endpoint)
	go func() {
		defer cancel()
		r.waitUntilObsolete(ctx, table, indexes, path)
	}()
	pacer := r.client.getCallPacer(address)
	if err := pacer.beginCall(ctx); err != nil {
		return err
	}
	defer pacer.endCall()
	startedAt := time.Now()
	if r.sendToEndpoint != nil { // Its latency and its refusals say nothing about the path.
		return transport.FromRPCError(r.sendToEndpoint(ctx, path.endpoint))
	}
	err := transport.FromRPCError(r.send(ctx, r.client.getQueryService(path.endpoint), indexes))
	if err == nil {
		paths.recordLatency(time.Since(startedAt))
	} else if ctx.Err() == nil && series.HasCode(err, series.CodeUnavailable) {
		paths.reportLate(address)
	}
	return err
}

// waitUntilObsolete returns when ctx ends, the owner gets another path, or a range
// of the call moves. The former owner may be paused or cut off.
func (r *routedCall) waitUntilObsolete(ctx context.Context, table *routeTable, indexes []int, path queryPath) {
	endpoint, startedAt := path.endpoint, time.Now()
	late := time.NewTicker(min(path.lateLatency, producer.StaleRouteTimeout))
	defer late.Stop()
	for current := table; path.endpoint == endpoint; {
		select {
		case <-ctx.Done():
			return
		case <-late.C:
			r.client.queryPaths.reportLate(endpoint.owner)
			if time.Since(startedAt) >= producer.StaleRouteTimeout {
				r.client.routes.suspect()
			}
		case <-path.superseded:
			path = r.client.queryPaths.getPath(endpoint.owner)
		case <-current.superseded:
			current = r.client.routes.getTable()
			if slices.ContainsFunc(indexes, func(index int) bool {
				return current.routes.GetRoute(r.ranges[index]).Epoch != table.routes.GetRoute(r.ranges[index]).Epoch
			}) {
				return
			}
		}
	}
}

func (c *Client) getQueryService(endpoint queryEndpoint) pbconnect.QueryServiceClient {
	service, ok := c.queryServices.Load(endpoint)
	if !ok {
		dialer := c.dialer.ForwardThrough(endpoint.forwarder)
		service = transport.NewFailFastClient(dialer, endpoint.owner, pbconnect.NewQueryServiceClient)
		c.queryServices.Store(endpoint, service)
	}
	return service.(pbconnect.QueryServiceClient)
}

func (c *Client) getCallPacer(address string) *callPacer {
	pacer, _ := c.callPacers.LoadOrStore(address, new(callPacer))
	return pacer.(*callPacer)
}
