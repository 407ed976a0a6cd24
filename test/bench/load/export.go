package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
)

// exporter downloads one stream after another as Arrow over HTTP, from random nodes, and checks each.
type exporter struct {
	load   *Load
	dialer *transport.Dialer
	body   bytes.Buffer
	points series.Points
}

func (l *Load) runExports(sending context.Context, start time.Time, index int) {
	task.System.Sleep(sending, time.Until(start))
	streams := l.backgroundStreams
	if len(streams) == 0 {
		streams = l.streams
	}
	// The index of a client that is no collector follows those of the collectors.
	e := exporter{load: l, dialer: newDialer(l.options.GetClientOptions(len(l.collectors) + index))}
	defer e.dialer.Close()
	random := rand.New(rand.NewPCG(l.options.Seed, ^uint64(index)))
	for len(streams) > 0 {
		stream := streams[random.IntN(len(streams))]
		err := e.exportStream(sending, stream)
		if sending.Err() != nil {
			return
		}
		if err != nil {
			l.recordFailure(&l.results.FailedQueries, fmt.Errorf("export %s: %w", stream.Stream.Name, err))
			return
		}
	}
}

func (e *exporter) exportStream(ctx context.Context, stream *check.Stream) error {
	l := e.load
	ctx, cancel := context.WithTimeout(ctx, l.getTimeout())
	defer cancel()
	frames, startedAt := getLatestFrames(stream, l.workload.Exports.Span), time.Now()
	interval := stream.Interval(frames)
	path := fmt.Sprintf("/v1/raw?format=arrow&id=%s&start=%d&end=%d", stream.Stream.ID, interval.Start, interval.End)
	isRetryable, err := e.download(ctx, path)
	for isRetryable && task.System.Sleep(ctx, httpRetryDelay) {
		isRetryable, err = e.download(ctx, path)
	}
	if err != nil {
		return err
	}
	if err := e.decodeBody(); err != nil {
		return err
	}
	l.checkAnswer(stream, frames, startedAt, func(expected *check.Expected) check.Findings {
		return expected.CompareRaw(e.points)
	})
	l.updateResults(func(results *Results) { results.ExportedPoints += int64(len(e.points.Times)) })
	return nil
}

// download sets e.body to the reply of a random node.
func (e *exporter) download(ctx context.Context, path string) (isRetryable bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.dialer.URL(chooseAddress(e.load.client))+path, nil)
	if err != nil {
		return false, err
	}
	e.body.Reset()
	return sendRequest(e.dialer, request, &e.body)
}

// decodeBody sets e.points to the content of e.body.
func (e *exporter) decodeBody() error {
	reader, err := ipc.NewReader(&e.body)
	if err != nil {
		return err
	}
	defer reader.Release()
	e.points.Times, e.points.Values = e.points.Times[:0], e.points.Values[:0]
	for reader.Next() {
		for _, column := range reader.RecordBatch().Columns() {
			switch column := column.(type) {
			case *array.Timestamp:
				for _, timestamp := range column.TimestampValues() {
					e.points.Times = append(e.points.Times, int64(timestamp))
				}
			case *array.Float64:
				e.points.Values = append(e.points.Values, column.Float64Values()...)
			default:
				return fmt.Errorf("a column has type=%s, expected timestamp or float64", column.DataType())
			}
		}
	}
	return reader.Err()
}
