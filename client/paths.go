package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

// minQueryBytes is the size of the headers of a query.
const minQueryBytes = 512

func (c *Client) sendProbe(ctx context.Context, probe *route.Probe, isAwaited func() bool) (isAnswered bool) {
	if !c.probeLimiter.waitForStart(ctx, isAwaited) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, route.ProbeTimeout)
	defer cancel()
	dialer := c.dialer.ForwardThrough(probe.Forwarder)
	if probe.IsPadded {
		return dialer.ProbePathWithPadding(ctx, probe.Owner) == nil
	}
	return dialer.ProbePath(ctx, probe.Owner) == nil
}

// newAdminService returns a service on the selected path to address. Its calls can take hours, so failed keepalives end them instead of a timeout.
func newAdminService[Service any](c *Client, address string, newService func(connect.HTTPClient, string, ...connect.ClientOption) Service) Service {
	dialer := c.dialer.ForwardThrough(c.queryPaths.getPath(address).endpoint.forwarder)
	return transport.NewMultiplexedClient(dialer, address, newService)
}

// reportAdminFailure follows a failed call of a result of newAdminService.
func (c *Client) reportAdminFailure(address string, failure error) {
	c.routes.suspect()
	if series.HasCode(failure, series.CodeUnavailable) {
		c.queryPaths.reportLate(address)
	}
}

// queryEndpoint has the addresses of an owner, and of its forwarder or route.Direct.
type queryEndpoint struct{ owner, forwarder string }

// queryPath is a snapshot of the path to an owner.
type queryPath struct {
	endpoint    queryEndpoint
	lateLatency time.Duration
	superseded  <-chan struct{} // It is closed when the path to any owner changes.
}

// queryPaths drives the selector that the queries and administrative calls of a Client share. The queue of each Writer has its own.
type queryPaths struct {
	client *Client

	mutex           sync.Mutex
	selector        *route.Selector
	table           *routeTable // The one whose owners the selector has.
	isTickScheduled bool
	hasChanged      task.Broadcast
}

func newQueryPaths(client *Client) *queryPaths {
	return &queryPaths{client: client, selector: route.New(rand.Uint64())}
}

func (p *queryPaths) getPath(owner string) queryPath {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	endpoint := queryEndpoint{owner, p.selector.GetForwarder(owner)}
	return queryPath{endpoint, p.selector.GetLateLatency(), p.hasChanged.Next()}
}

// waitForChange returns when ctx ends, or the owner of path gets another path.
func (p *queryPaths) waitForChange(ctx context.Context, path queryPath) {
	for endpoint := path.endpoint; path.endpoint == endpoint && task.System.Wait(ctx, path.superseded); {
		path = p.getPath(endpoint.owner)
	}
}

// releaseEndpoint follows each call, which may have opened a tunnel after the change of its path closed the idle ones.
func (p *queryPaths) releaseEndpoint(endpoint queryEndpoint) {
	if endpoint.forwarder != route.Direct && p.getPath(endpoint.owner).endpoint != endpoint {
		p.client.dialer.ForwardThrough(endpoint.forwarder).Close()
	}
}

func (p *queryPaths) recordLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.selector.RecordLatency(latency)
	p.selector.RecordAcknowledgedBytes(time.Now(), minQueryBytes)
}

func (p *queryPaths) reportLate(owner string) {
	p.applyEvent(func() { p.selector.ReportLate(time.Now(), owner) })
}

func (p *queryPaths) runProbe(probe *route.Probe) {
	isAnswered := p.client.sendProbe(p.client.ctx, probe, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return p.selector.IsAwaited(probe)
	})
	p.applyEvent(func() { p.selector.HandleProbeResult(time.Now(), probe, isAnswered) })
}

func (p *queryPaths) runTick() {
	p.applyEvent(func() {
		p.isTickScheduled = false
		p.selector.Tick(time.Now())
	})
}

// applyEvent calls event with the mutex held, and executes the outputs of the selector.
func (p *queryPaths) applyEvent(event func()) {
	if p.client.isClosed() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if table := p.client.routes.getTable(); table != p.table {
		p.table = table
		p.selector.SetNodes(table.routes.ListNodes())
	}
	event()
	for _, output := range p.selector.TakeEvents() {
		switch output.Kind {
		case route.StartProbe:
			go p.runProbe(output.Probe)
		case route.PathChanged:
			p.hasChanged.Notify()
			if output.PreviousForwarder != route.Direct {
				go p.client.dialer.ForwardThrough(output.PreviousForwarder).Close() // It releases the idle tunnels.
			}
		case route.PathConfirmed:
		}
	}
	if !p.isTickScheduled && p.selector.NeedsTicks() {
		p.isTickScheduled = true
		time.AfterFunc(route.TickInterval, p.runTick)
	}
}
