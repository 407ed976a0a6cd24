//go:build e2e

package operationstest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	loadStreamCount = 256
	frameInterval   = 5 * time.Millisecond
)

// load writes frames with the timestamps 0, 1, 2, ... to streams in every range.
type load struct {
	t          *testing.T
	url        string
	ids        []series.StreamID
	frameCount atomic.Int64 // The acknowledged frames.
	stop       func()       // Returns after the last frame is acknowledged.
}

func computeValue(column int, timestamp int64) float64 {
	return float64(timestamp) + float64(column)/loadStreamCount
}

func startLoad(t *testing.T, url string) *load {
	t.Helper()
	connection, err := client.Connect(t.Context(), url, client.Options{})
	require.NoError(t, err)
	l := &load{t: t, url: url}
	streams := make([]series.Stream, loadStreamCount)
	for column := range streams {
		streams[column] = series.Named(fmt.Sprintf("load/%d", column))
		l.ids = append(l.ids, streams[column].ID)
	}
	set, err := connection.NewWriter(client.WriterOptions{}).NewStreamSet(streams)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for task.System.Sleep(ctx, frameInterval) {
			if err := l.writeFrame(set); err != nil {
				if t.Context().Err() == nil {
					t.Errorf("write frame %d: %v", l.frameCount.Load(), err)
				}
				return
			}
		}
	})
	l.stop = func() {
		cancel()
		writing.Wait()
		connection.Close()
	}
	t.Cleanup(l.stop)
	l.waitForFrames(10)
	return l
}

func (l *load) writeFrame(set *client.StreamSet) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), waitTimeout)
	defer cancel()
	timestamp, values := l.frameCount.Load(), make([]float64, loadStreamCount)
	for column := range values {
		values[column] = computeValue(column, timestamp)
	}
	ack, err := set.Write(ctx, []int64{timestamp}, values)
	if err == nil {
		err = ack.Wait(ctx)
	}
	if err == nil {
		l.frameCount.Add(1)
	}
	return err
}

func (l *load) waitForFrames(count int64) {
	l.t.Helper()
	expected := l.frameCount.Load() + count
	waitUntil(l.t, fmt.Sprintf("%d frames are acknowledged", expected), func() bool { return l.frameCount.Load() >= expected })
}

func (l *load) readStreams() []series.Points {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), waitTimeout)
	defer cancel()
	connection, err := client.Connect(ctx, l.url, client.Options{})
	require.NoError(l.t, err)
	defer connection.Close()
	streams, err := connection.RawMany(ctx, l.ids, series.AllTime)
	require.NoError(l.t, err)
	return streams
}

// verify stops the load, and compares every stream with the acknowledged frames.
func (l *load) verify() {
	l.t.Helper()
	l.waitForFrames(10)
	l.stop()
	l.compareStreams()
}

func (l *load) compareStreams() {
	l.t.Helper()
	for column, actual := range l.readStreams() {
		var expected series.Points
		for timestamp := range l.frameCount.Load() {
			expected.Times, expected.Values = append(expected.Times, timestamp), append(expected.Values, computeValue(column, timestamp))
		}
		if !slices.Equal(actual.Times, expected.Times) || !slices.Equal(actual.Values, expected.Values) {
			l.t.Fatalf("stream %d has %d points that differ from the %d acknowledged ones", column, len(actual.Times), len(expected.Times))
		}
	}
}
