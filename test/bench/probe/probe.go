// Package probe sends the requests that the client package never would: writes
// and queries with stale routes, and writes that give up when the journal is full.
package probe

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	routePollInterval = 20 * time.Millisecond
	ownerPollInterval = time.Second
	requestTimeout    = 2 * time.Second
)

// Results is what a Prober has observed. A request counts as answered if the
// former owner replied or closed the connection, or was found to be down.
type Results struct {
	StaleWritesAnswered  int64 `json:"stale_writes_answered"`
	StaleQueriesAnswered int64 `json:"stale_queries_answered"`
	// StaleOwnerAcks counts writes that were acknowledged by a former owner.
	StaleOwnerAcks int64 `json:"stale_owner_acks"`
	// StaleAnswers counts queries that a former owner answered without a write that its successor had acknowledged.
	StaleAnswers int64 `json:"stale_answers"`
	// JournalFullRefusals counts writes refused with the retryable code journal_full.
	JournalFullRefusals int64 `json:"journal_full_refusals"`
	// RefusedPointsStored counts points that are readable although they must not have been stored.
	RefusedPointsStored int64 `json:"refused_points_stored"`
}

// Prober keeps one stale client ready for each node.
type Prober struct {
	client  *client.Client
	dialer  *transport.Dialer
	prefix  string
	stop    context.CancelFunc
	running sync.WaitGroup

	mutex       sync.Mutex
	streamCount int

	sessions map[client.Owner]*session
	refused  map[series.StreamID][]int64
	results  Results
}

const maxStartAttempts = 5

// Start returns when each node that keeps its ranges has a stale client. The others get one when they own a range. The names of the probes'
// streams start with prefix. ctx bounds only the start.
func Start(ctx context.Context, c *client.Client, dialer *transport.Dialer, prefix string) (*Prober, error) {
	p := &Prober{client: c, dialer: dialer, prefix: prefix, sessions: map[client.Owner]*session{}, refused: map[series.StreamID][]int64{}}
	ctx, p.stop = context.WithCancel(context.WithoutCancel(ctx))
	var opening errgroup.Group
	for _, owner := range c.Owners() {
		opening.Go(func() error { return p.addFirstSession(ctx, owner) })
	}
	if err := opening.Wait(); err != nil {
		p.Stop()
		return nil, err
	}
	p.running.Go(func() { task.System.Repeat(ctx, routePollInterval, func() { p.probeFormerOwners(ctx) }) })
	p.running.Go(func() {
		task.System.Repeat(ctx, ownerPollInterval, func() {
			for _, owner := range c.Owners() {
				_ = p.addSession(ctx, owner) // The node may have failed. The next call retries.
			}
		})
	})
	return p, nil
}

// Stop abandons the requests that have no answer.
func (p *Prober) Stop() {
	p.stop()
	p.running.Wait()
}

// addFirstSession retries, because a handoff can move the range that an attempt has chosen. It omits a node that loses all ranges.
func (p *Prober) addFirstSession(ctx context.Context, owner client.Owner) error {
	for attempt := 1; ; attempt++ {
		err := p.addSession(ctx, owner)
		if err == nil || !slices.Contains(p.client.Owners(), owner) {
			return nil
		}
		if attempt == maxStartAttempts || !task.System.Sleep(ctx, ownerPollInterval) {
			return fmt.Errorf("open a stale client of %s: %w", owner.Node, err)
		}
	}
}

func (p *Prober) addSession(ctx context.Context, owner client.Owner) error {
	p.mutex.Lock()
	exists := p.sessions[owner] != nil
	p.mutex.Unlock()
	if exists {
		return nil
	}
	stream, found := p.createStream(owner)
	if !found {
		return fmt.Errorf("%s owns no range", owner.Node)
	}
	opened, err := openSession(ctx, p.dialer, owner, stream)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessions[owner] = opened
	return nil
}

// createStream returns an unused stream that owner owns.
func (p *Prober) createStream(owner client.Owner) (series.Stream, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range 8 * p.client.RangeCount() {
		p.streamCount++
		if stream := series.Named(fmt.Sprintf("%s/probe/%d", p.prefix, p.streamCount)); p.client.OwnerOf(stream.ID) == owner {
			return stream, true
		}
	}
	return series.Stream{}, false
}

// probeFormerOwners uses each session whose range has moved to another node.
func (p *Prober) probeFormerOwners(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for owner, stale := range p.sessions {
		if p.client.OwnerOf(stale.stream.ID) == owner {
			continue
		}
		delete(p.sessions, owner)
		p.refused[stale.stream.ID] = []int64{openConnectionTime, newConnectionTime}
		p.running.Go(func() { p.countWrite(ctx, stale.writeOnOpenConnection()) })
		p.running.Go(func() { p.countWrite(ctx, stale.writeOnNewConnection(ctx)) })
		p.running.Go(func() { p.probeQuery(ctx, stale) })
	}
}

func (p *Prober) countWrite(ctx context.Context, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.results.StaleOwnerAcks++
	}
	if ctx.Err() == nil {
		p.results.StaleWritesAnswered++
	}
}

// probeQuery writes a point through the new owner, and then asks the former one for it.
func (p *Prober) probeQuery(ctx context.Context, stale *session) {
	if p.writePoint(ctx, client.WriterOptions{}, stale.stream, successorTime) != nil {
		return
	}
	pointCount, err := stale.countSuccessorPoints(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && pointCount == 0 {
		p.results.StaleAnswers++
	}
	if ctx.Err() == nil {
		p.results.StaleQueriesAnswered++
	}
}

func (p *Prober) writePoint(ctx context.Context, options client.WriterOptions, stream series.Stream, timestamp int64) error {
	writer := p.client.NewWriter(options)
	defer writer.Close()
	ack, err := writer.Write(ctx, client.Run{Stream: stream, Points: series.Points{Times: []int64{timestamp}, Values: []float64{1}}})
	if err != nil {
		return err
	}
	return ack.Wait(ctx)
}

// IsJournalFull writes a point to each node, and reports whether most refused it
// with the code journal_full.
func (p *Prober) IsJournalFull(ctx context.Context) bool {
	owners, refusalCount := p.client.Owners(), 0
	var writing sync.WaitGroup
	for _, owner := range owners {
		stream, found := p.createStream(owner)
		if !found {
			continue
		}
		writing.Go(func() {
			err := p.writePoint(ctx, client.WriterOptions{FailWhenFull: true, RetryTimeout: requestTimeout}, stream, 0)
			if failure := series.AsError(err); series.HasCode(err, series.CodeJournalFull) && failure.Retryable() && !failure.MayBeStored {
				p.mutex.Lock()
				defer p.mutex.Unlock()
				p.refused[stream.ID] = []int64{0}
				p.results.JournalFullRefusals++
				refusalCount++
			}
		})
	}
	writing.Wait()
	return 2*refusalCount > len(owners)
}

// Verify checks that no refused point is readable, and returns the results. Call Stop first.
func (p *Prober) Verify(ctx context.Context) (Results, error) {
	results := p.results
	for id, refusedTimes := range p.refused {
		points, err := p.client.Raw(ctx, id, series.AllTime)
		if err != nil && !series.HasCode(err, series.CodeNotFound) {
			return results, fmt.Errorf("read probe stream %s: %w", id, err)
		}
		for _, timestamp := range points.Times {
			if slices.Contains(refusedTimes, timestamp) {
				results.RefusedPointsStored++
			}
		}
	}
	return results, nil
}
