package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/eventclient"
)

const (
	deliveryPollInterval = 100 * time.Millisecond
	eventSilenceTimeout  = 2 * time.Second
)

// subscriber is one subscription, with its own client.
type subscriber struct {
	load     *Load
	client   *client.Client
	dialer   *transport.Dialer
	follower *eventclient.Follower
	// selected is nil if the subscription has all streams with the load's prefix.
	selected []series.Stream
	columns  map[string]deliveryColumn // By stream name.
	// layouts caches the columns of the wide slices of streams, which changes share.
	layouts map[*series.Stream][]deliveryColumn

	mutex      sync.Mutex
	deliveries map[*check.Ledger]*check.Deliveries
}

// deliveryColumn locates a stream in check.Deliveries.
type deliveryColumn struct {
	deliveries *check.Deliveries
	index      int
}

// startSubscribers returns when each has its first cursor.
func (l *Load) startSubscribers(ctx context.Context) error {
	for index := range l.workload.Subscriptions.Count {
		options := l.options.GetClientOptions(index)
		connection, err := client.Connect(ctx, l.options.URL, options)
		if err != nil {
			return err
		}
		s := &subscriber{
			load: l, client: connection, dialer: transport.NewDialer(options.TLS, options.Token),
			layouts: map[*series.Stream][]deliveryColumn{},
			columns: map[string]deliveryColumn{}, deliveries: map[*check.Ledger]*check.Deliveries{},
		}
		s.selectStreams(index)
		s.follower = eventclient.Follow(s.open, s.recordBatch)
		l.subscribers = append(l.subscribers, s)
		if err := s.follower.WaitUntilStarted(ctx); err != nil {
			return err
		}
	}
	return nil
}

// selectStreams takes evenly spaced streams, from the one at firstIndex.
func (s *subscriber) selectStreams(firstIndex int) {
	all, requestedCount := s.load.streams, s.load.workload.Subscriptions.Streams
	streams := make([]*check.Stream, min(cmp.Or(requestedCount, len(all)), len(all)))
	for position := range streams {
		streams[position] = all[(firstIndex+position*len(all)/len(streams))%len(all)]
	}
	// The points of one node arrive together, so their fingerprints should share cache lines.
	slices.SortStableFunc(streams, func(a, b *check.Stream) int {
		return cmp.Compare(s.client.OwnerOf(a.Stream.ID).Node, s.client.OwnerOf(b.Stream.ID).Node)
	})
	for _, stream := range streams {
		if s.deliveries[stream.Ledger] == nil {
			s.deliveries[stream.Ledger] = new(check.Deliveries)
		}
		deliveries := s.deliveries[stream.Ledger]
		s.columns[stream.Stream.Name] = deliveryColumn{deliveries, len(deliveries.Streams)}
		deliveries.Streams = append(deliveries.Streams, stream)
		if requestedCount > 0 {
			s.selected = append(s.selected, stream.Stream)
		}
	}
}

func (s *subscriber) open(ctx context.Context, cursor string) (eventclient.Source, error) {
	prefix, ids := s.load.options.Prefix, series.ListIDs(s.selected)
	if !s.load.workload.Subscriptions.HTTP {
		return s.client.Subscribe(ctx, client.SubscribeOptions{IDs: ids, Filter: series.StreamFilter{Prefix: prefix}, Cursor: cursor})
	}
	parameters := url.Values{}
	for _, id := range ids {
		parameters.Add("id", id.String())
	}
	if len(ids) == 0 {
		parameters.Set("prefix", prefix)
	}
	owners := s.client.Owners()
	return eventclient.OpenParallel(ctx, eventclient.Request{
		Send: s.dialer.Do, BaseURL: s.dialer.URL(owners[rand.IntN(len(owners))].Address),
		Parameters: parameters, Cursor: cursor, SilenceTimeout: eventSilenceTimeout,
	})
}

func (s *subscriber) recordBatch(batch series.ChangeBatch) {
	receivedAt := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range batch.Changes {
		for column, target := range s.findColumns(change.Streams) {
			for frame := 0; target.deliveries != nil && frame < len(change.Times); frame++ {
				target.deliveries.Record(receivedAt, target.index, change.Times[frame], change.Values[frame*len(change.Streams)+column])
			}
		}
	}
}

// findColumns returns the zero value for a stream that is not checked.
func (s *subscriber) findColumns(streams []series.Stream) []deliveryColumn {
	columns := s.layouts[&streams[0]]
	for _, stream := range streams[len(columns):] {
		columns = append(columns, s.columns[stream.Name])
	}
	if len(streams) > 1 {
		s.layouts[&streams[0]] = columns
	}
	return columns
}

func (s *subscriber) listDelays() (delays []check.DeliveryDelay, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isComplete = true
	for _, deliveries := range s.deliveries {
		part, isPartComplete := deliveries.ListDelays()
		delays, isComplete = append(delays, part...), isComplete && isPartComplete
	}
	return delays, isComplete
}

func (s *subscriber) compare(ctx context.Context) (total check.Findings) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, deliveries := range s.deliveries {
		byStream := make([]check.Findings, len(deliveries.Streams))
		_ = task.System.ForEach(ctx, len(byStream), runtime.GOMAXPROCS(0), func(_ context.Context, column int) error {
			byStream[column] = deliveries.Compare(column)
			return nil
		})
		for _, findings := range byStream {
			total.Add(findings)
		}
	}
	return total
}

// finish follows the last acknowledgement. It waits for the remaining deliveries, and adds the subscriber's results.
func (s *subscriber) finish(ctx context.Context) {
	l := s.load
	waiting, cancel := context.WithTimeout(ctx, time.Duration(l.workload.MaxStall))
	defer cancel()
	delays, isComplete := s.listDelays()
	for !isComplete && task.System.Sleep(waiting, deliveryPollInterval) {
		delays, isComplete = s.listDelays()
	}
	findings := s.compare(ctx)
	for len(findings.Examples) > 0 && task.System.Sleep(waiting, deliveryPollInterval) { // A correction may be on its way.
		findings = s.compare(ctx)
	}
	if err := s.follower.Stop(); err != nil {
		l.recordFailure(&l.results.FailedQueries, fmt.Errorf("subscribe: %w", err))
	}
	l.updateResults(func(results *Results) {
		results.DeliveredPoints += findings.CheckedPoints
		findings.CheckedPoints = 0
		results.Add(findings)
		results.DeliveryDelays = append(results.DeliveryDelays, delays...)
		for _, deliveries := range s.deliveries {
			results.RepeatedPoints += deliveries.RepeatedPoints
		}
	})
}

func (s *subscriber) close() {
	_ = s.follower.Stop() // finish has reported the error.
	s.client.Close()
	s.dialer.Close()
}
