package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
)

func TestConcurrencyOfQueriesToOneNodeRisesGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{ctx: t.Context(), dialer: transport.NewDialer(nil, ""), routes: newRouteWatcher(nil, nil),
			queryServices: new(sync.Map), callPacers: new(sync.Map)}
		c.probeLimiter = newProbeLimiter(func() {})
		c.queryPaths = newQueryPaths(c)
		c.dialer.SetDialFunc(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
		c.routes.current.Store(&routeTable{routes: producer.NewRouteTable([]producer.Route{
			{Owner: &producer.Owner{Address: "a.invalid:1"}},
			{Owner: &producer.Owner{Address: "b.invalid:1"}},
		})})
		var sentCount atomic.Int64
		responses := make(chan struct{})
		startCalls := func(ctx context.Context, rangeIndex uint32, count int) {
			call := &routedCall{client: c, ranges: []uint32{rangeIndex}, send: func(ctx context.Context, _ pbconnect.QueryServiceClient, _ []int) error {
				sentCount.Add(1)
				select {
				case <-responses:
				case <-ctx.Done():
				}
				return nil
			}}
			for range count {
				go func() { _ = call.run(ctx) }()
			}
		}
		requireNewCalls := func(event string, expected int64) {
			t.Helper()
			synctest.Wait()
			if actual := sentCount.Swap(0); actual != expected {
				t.Fatalf("%d calls were sent after %s, expected %d", actual, event, expected)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startCalls(ctx, 0, 1000)
		requireNewCalls("a burst", unpacedCalls)
		startCalls(ctx, 1, 1)
		requireNewCalls("a query of another node", 1)
		time.Sleep(10 * callGrowthInterval)
		requireNewCalls("10 intervals without a response", 10)

		cancel()
		synctest.Wait()
		sentCount.Store(0)
		startCalls(t.Context(), 0, 1000)
		requireNewCalls("a cancellation and another burst", unpacedCalls)
		responses <- struct{}{}
		requireNewCalls("a response", 1)
	})
}
