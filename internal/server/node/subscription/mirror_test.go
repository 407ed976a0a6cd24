package subscription

import (
	"context"
	"maps"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/series"
)

// content has the value at each time of each stream name.
type content map[string]map[int64]float64

func makeValues(start, end int64, value float64) map[int64]float64 {
	values := map[int64]float64{}
	for time := start; time < end; time++ {
		values[time] = value
	}
	return values
}

// testMirror applies what the production subscriber receives from a testRange.
type testMirror struct {
	source  *testRange
	filter  series.StreamFilter
	cursor  string
	content content
	caller  security.Caller
	// These hooks can be nil. onResponse follows the subscriber's receipt.
	onRequest  func(*pb.SubscribeRequest)
	onResponse func(*pb.SubscribeResponse)
}

// newMirror returns a disconnected mirror with a present cursor.
func (r *testRange) newMirror(filter series.StreamFilter) *testMirror {
	m := &testMirror{source: r, filter: filter, content: content{}}
	m.receiveAll()
	return m
}

func (m *testMirror) receiveAll() { m.receiveUntil(func(series.Change) bool { return false }) }

// receiveUntil is one connection. It ends after a second, or without the cursor of the change that isLast accepts.
func (m *testMirror) receiveUntil(isLast func(series.Change) bool) (isInterrupted bool) {
	t := m.source.t
	defer time.Sleep(time.Second) // The tasks of the connection end.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s, err := subscriber.Start(ctx, subscriber.Config{
		Scheduler: task.System, Filter: m.filter, Cursor: m.cursor, Subscribe: m.call, OnFailure: func(string, *series.Error) {},
		WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) {
			return producer.NewRouteTable([]producer.Route{{Owner: &producer.Owner{Address: "node"}}}), nil
		},
	})
	require.NoError(t, err)
	m.cursor, err = s.WaitUntilStarted(ctx)
	require.NoError(t, err)
	for start := time.Now(); time.Since(start) < time.Second; {
		batch, err := s.Next(ctx)
		require.NoError(t, err)
		for _, change := range batch.Changes {
			m.applyChange(change)
			if isLast(change) {
				return true
			}
		}
		m.cursor = batch.Cursor
	}
	return false
}

func (m *testMirror) call(ctx context.Context, _ string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
	if m.onRequest != nil {
		m.onRequest(request)
	}
	return m.source.serve(security.WithCaller(ctx, m.caller), request, func(response *pb.SubscribeResponse) error {
		time.Sleep(time.Millisecond) // Each response becomes a batch.
		err := consume(response)
		if m.onResponse != nil {
			m.onResponse(response)
		}
		return err
	})
}

func (m *testMirror) applyChange(change series.Change) {
	name := change.Streams[0].Name
	if m.content[name] == nil {
		m.content[name] = map[int64]float64{}
	}
	for index, time := range change.Times {
		m.content[name][time] = change.Values[index]
	}
	maps.DeleteFunc(m.content[name], func(time int64, _ float64) bool {
		return change.Interval.Start <= time && time < change.Interval.End
	})
	if change.Kind == series.StreamDeleted {
		delete(m.content, name)
	}
}

func isDeletion(change series.Change) bool { return change.Kind != series.PointsWritten }

// acceptChangeNumber returns a function that accepts only its call with that number, counting from 1.
func acceptChangeNumber(number int) func(series.Change) bool {
	return func(series.Change) bool {
		number--
		return number == 0
	}
}
