package recorder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/eventclient"
	"github.com/phasordb/phasordb/test/history"
)

// The subscriber that uses HTTP moves to the next node after at most maxConnectionAge.
const maxConnectionAge = 4 * time.Second

// subscriber follows all streams of a recorder.
type subscriber struct {
	recorder *Recorder
	follower *eventclient.Follower

	mutex      sync.Mutex
	record     history.Subscription
	mirror     map[string]map[int64]float64
	isFinished bool
}

// startSubscribers returns when one subscriber with the Go client, and one with HTTP, have their first cursors.
func (r *Recorder) startSubscribers(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	r.startSubscriber("client subscription", func(ctx context.Context, cursor string) (eventclient.Source, error) {
		return r.connection.Subscribe(ctx, client.SubscribeOptions{IDs: series.ListIDs(r.streams), Cursor: cursor})
	})
	var address string
	r.startSubscriber("http subscription", func(ctx context.Context, cursor string) (eventclient.Source, error) {
		addresses := r.listAddresses()
		address = addresses[(slices.Index(addresses, address)+1)%len(addresses)]
		source, err := eventclient.Open(ctx, eventclient.Request{
			Send: r.dialer.Do, BaseURL: r.dialer.URL(address),
			Parameters: url.Values{"prefix": {r.prefix}}, Cursor: cursor, SilenceTimeout: requestTimeout,
		})
		if err == nil {
			time.AfterFunc(time.Duration(random.Int64N(int64(maxConnectionAge))), source.Interrupt)
		}
		return source, err
	})
	for _, s := range r.subscribers {
		if err := s.follower.WaitUntilStarted(ctx); err != nil {
			return fmt.Errorf("start the %s: %w", s.record.Name, err)
		}
	}
	return nil
}

func (r *Recorder) startSubscriber(name string, open eventclient.OpenFunc) {
	s := &subscriber{
		recorder: r, mirror: map[string]map[int64]float64{},
		record: history.Subscription{Name: name, Deliveries: map[string][]history.Delivery{}},
	}
	s.follower = eventclient.Follow(open, s.recordBatch)
	r.subscribers = append(r.subscribers, s)
}

func (s *subscriber) recordBatch(batch series.ChangeBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	for _, change := range batch.Changes {
		s.recordChange(change)
	}
}

// recordChange requires the mutex.
func (s *subscriber) recordChange(change series.Change) {
	for column, stream := range change.Streams {
		name := s.recorder.resolveName(stream)
		if s.mirror[name] == nil {
			s.mirror[name] = map[int64]float64{}
		}
		delivery := history.Delivery{ReceivedAt: s.recorder.getElapsed(), Points: series.Points{Times: change.Times}}
		for frame, timestamp := range change.Times {
			value := change.Values[frame*len(change.Streams)+column]
			delivery.Points.Values = append(delivery.Points.Values, value)
			s.mirror[name][timestamp] = value
		}
		if change.Kind != series.PointsWritten {
			delivery.Deleted = &change.Interval
			maps.DeleteFunc(s.mirror[name], func(timestamp int64, _ float64) bool {
				return change.Interval.Start <= timestamp && timestamp < change.Interval.End
			})
		}
		s.record.Deliveries[name] = append(s.record.Deliveries[name], delivery)
	}
}

// resolveName handles a deleted stream of which the cluster knows only the ID.
func (r *Recorder) resolveName(stream series.Stream) string {
	if !strings.HasPrefix(stream.Name, r.prefix) {
		for _, candidate := range r.streams {
			if candidate.ID == stream.ID || candidate.ID.String() == stream.Name {
				return candidate.Name
			}
		}
	}
	return stream.Name
}

// finishSubscribers adds each subscriber to the history, once it has caught up or ctx has ended.
func (r *Recorder) finishSubscribers(ctx context.Context) error {
	var failures []error
	for _, s := range r.subscribers {
		startedAt := r.getElapsed()
		failures = append(failures, s.waitUntilCurrent(ctx), s.follower.Stop())
		s.record.Prefix = r.prefix
		s.record.End = history.Span{Call: startedAt, Return: r.getElapsed()}
		r.history.Subscriptions = append(r.history.Subscriptions, &s.record)
	}
	r.subscribers = nil
	return errors.Join(failures...)
}

// waitUntilCurrent returns nil once the mirror equals a present read. It records nothing afterwards.
func (s *subscriber) waitUntilCurrent(ctx context.Context) error {
	for {
		expected, err := s.recorder.connection.RawMany(ctx, series.ListIDs(s.recorder.streams), series.AllTime)
		if err != nil {
			return fmt.Errorf("wait for the %s: %w", s.record.Name, err)
		}
		difference := s.finishIfEqual(expected)
		if difference == nil || !task.System.Sleep(ctx, 10*progressPollInterval) {
			return difference
		}
	}
}

func (s *subscriber) finishIfEqual(expected []series.Points) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, stream := range s.recorder.streams {
		stored := map[int64]float64{}
		for pointIndex, timestamp := range expected[index].Times {
			stored[timestamp] = expected[index].Values[pointIndex]
		}
		if actual := s.mirror[stream.Name]; !maps.Equal(actual, stored) {
			return fmt.Errorf("the %s has %d points of %s, which differ from the %d stored ones",
				s.record.Name, len(actual), stream.Name, len(stored))
		}
	}
	s.isFinished = true
	return nil
}
