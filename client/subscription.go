package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/series"
)

// SubscribeOptions describes a subscription. The zero value follows all streams from now on.
type SubscribeOptions struct {
	// IDs selects the streams. If it is empty, Filter does, apart from Filter.After. The streams need not exist yet.
	IDs    []series.StreamID
	Filter series.StreamFilter
	// Cursor, if not empty, resumes an earlier subscription to the same streams, of any client.
	Cursor string
}

// Subscription delivers the changes of streams. It continues through the failure of any server.
type Subscription struct {
	subscriber  *subscriber.Subscriber
	startCursor string
	close       func()
}

// Subscribe returns a subscription that delivers, at least once, each write and deletion that is sent after
// the call returns. Applying its changes in order gives the stored state; an overwritten value may be skipped.
// ctx bounds only this call. The caller must close the subscription.
func (c *Client) Subscribe(ctx context.Context, options SubscribeOptions) (*Subscription, error) {
	if comparisons := options.Filter.Comparisons; len(comparisons) > 0 && len(options.IDs) == 0 {
		return nil, series.Errorf(series.CodeInvalid, "tag %.64q: a subscription cannot select by a comparison; list the streams, or use KEY=VALUE", comparisons[0])
	}
	if err := c.reader.CheckReadIDs(ctx, options.IDs); err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stopWatching := context.AfterFunc(c.ctx, func() { cancel(newClosedError()) })
	s := &Subscription{close: func() {
		stopWatching()
		cancel(newClosedError())
	}}
	var err error
	s.subscriber, err = subscriber.Start(lifetime, subscriber.Config{
		Scheduler: task.System, ClusterID: c.routes.getClusterID(),
		WatchRoutes: c.watchRoutes, Subscribe: c.subscribeToOwner, OnFailure: c.handleSubscriptionFailure,
		IDs: options.IDs, Filter: options.Filter, Cursor: options.Cursor, NameStream: c.reader.NameListedStream,
	})
	if err == nil {
		ctx, cancelStart := context.WithTimeout(ctx, pageTimeout)
		defer cancelStart()
		s.startCursor, err = s.subscriber.WaitUntilStarted(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// StartCursor returns the cursor that precedes the first batch.
func (s *Subscription) StartCursor() string { return s.startCursor }

// HasReachedCursor reports whether a holder of cursor has received all changes that precede target, which is the StartCursor of a new subscription to the same cluster.
func HasReachedCursor(cursor, target string) bool { return subscriber.HasReached(cursor, target) }

// Next returns the changes that have arrived. Without any, it returns an empty batch with a newer cursor within
// 200 ms. It fails with series.CodeNotFound if the cursor has expired. Only one goroutine may call it at a time.
func (s *Subscription) Next(ctx context.Context) (series.ChangeBatch, error) {
	return s.subscriber.Next(ctx)
}

// Close ends the subscription. Next then fails with ErrClosed.
func (s *Subscription) Close() { s.close() }

func (c *Client) watchRoutes() (*producer.RouteTable, <-chan struct{}) {
	table := c.routes.getTable()
	return table.routes, table.superseded
}

func (c *Client) subscribeToOwner(
	ctx context.Context, address string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error,
) error {
	path := c.queryPaths.getPath(address)
	defer c.queryPaths.releaseEndpoint(path.endpoint)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if path.endpoint.forwarder != route.Direct { // Nothing else ends a call whose tunnel works.
		go func() {
			defer cancel()
			c.queryPaths.waitForChange(callContext, path)
		}()
	}
	service := transport.NewClient(c.dialer.ForwardThrough(path.endpoint.forwarder), address, pbconnect.NewSubscriptionServiceClient)
	err := transport.AdaptStream(service.Subscribe)(callContext, request, consume)
	if callContext.Err() != nil && ctx.Err() == nil {
		return series.Errorf(series.CodeUnavailable, "the path to the node at %s has changed", address)
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return series.Errorf(series.CodeInvalid, "the node at %s has a release without subscriptions", address)
	}
	return err
}

func (c *Client) handleSubscriptionFailure(address string, failure *series.Error) {
	if failure.Code != series.CodeOverloaded {
		c.routes.suspect()
	}
	if failure.Code == series.CodeUnavailable {
		c.queryPaths.reportLate(address)
	}
}
