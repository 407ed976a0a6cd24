package load

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// ack is the outcome of a call, as in client.Ack.
type ack interface {
	Wait(context.Context) error
	CompletedAt() time.Time
}

// failedAck is the outcome of a call that was not sent.
type failedAck struct{ err error }

func (a failedAck) Wait(context.Context) error { return a.err }
func (failedAck) CompletedAt() time.Time       { return time.Time{} }

func toAck(pending *client.Ack, err error) ack {
	if err != nil {
		return failedAck{err}
	}
	return pending
}

// sendFunc starts a call that writes frames, and does not retain its arguments.
type sendFunc func(ctx context.Context, times []int64, values []float64) ack

// newSenderFactory returns the constructor of the sendFuncs of one producer.
func newSenderFactory(api workload.Interface, c *client.Client, options client.Options) func([]series.Stream) (sendFunc, error) {
	if api == workload.InterfaceHTTP {
		return newHTTPProducer(c, options).newSender
	}
	writer := c.NewWriter(client.WriterOptions{})
	return func(streams []series.Stream) (sendFunc, error) {
		if api == workload.InterfaceRuns {
			runs := newRuns(streams)
			return func(ctx context.Context, times []int64, values []float64) ack {
				transposeFrames(runs, times, values)
				return toAck(writer.Write(ctx, runs...))
			}, nil
		}
		set, err := writer.NewStreamSet(streams)
		return func(ctx context.Context, times []int64, values []float64) ack {
			return toAck(set.Write(ctx, times, values))
		}, err
	}
}

func newRuns(streams []series.Stream) []client.Run {
	runs := make([]client.Run, len(streams))
	for index, stream := range streams {
		runs[index].Stream = stream
	}
	return runs
}

// transposeFrames sets the points of each run to its column of values.
func transposeFrames(runs []client.Run, times []int64, values []float64) {
	for column := range runs {
		points := &runs[column].Points
		points.Times, points.Values = times, points.Values[:0]
		for frame := range times {
			points.Values = append(points.Values, values[frame*len(runs)+column])
		}
	}
}
