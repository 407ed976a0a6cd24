package importer

import (
	"context"
	"errors"
	"io"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

const maxPendingBatches = 16

// Store writes the runs to their streams in destination, and returns the IDs of those when all points are durable.
// After an error, earlier rows may be stored; storing them again is harmless.
func (i *Import) Store(ctx context.Context, writer *client.Writer, destination Destination) ([]series.StreamID, error) {
	streams := newStreamTable(destination)
	var pending []*client.Ack
	for {
		batch, readError := i.Read()
		if readError == nil {
			runs, err := streams.resolveRuns(ctx, batch)
			if err != nil {
				return nil, err
			}
			ack, err := writeRuns(ctx, writer, i.runID, runs)
			if err != nil {
				return nil, err
			}
			pending = append(pending, ack)
		}
		for ; len(pending) > 0 && (readError != nil || len(pending) > maxPendingBatches); pending = pending[1:] {
			if err := pending[0].Wait(ctx); err != nil {
				return nil, err
			}
		}
		if errors.Is(readError, io.EOF) {
			i.streamWarnings = streams.listWarnings()
			return streams.ids, nil
		} else if readError != nil {
			return nil, readError
		}
	}
}

// writeRuns writes the Runs of a Batch that has runID.
func writeRuns(ctx context.Context, writer *client.Writer, runID series.RunID, runs []client.Run) (*client.Ack, error) {
	if runID.IsZero() {
		return writer.Write(ctx, runs...)
	}
	times := runs[0].Points.Times
	streams, values := make([]series.Stream, len(runs)), make([]float64, len(times)*len(runs))
	for column, run := range runs {
		streams[column] = run.Stream
		for row, value := range run.Points.Values {
			values[row*len(runs)+column] = value
		}
	}
	set, err := writer.NewStreamSet(streams)
	if err != nil {
		return nil, err
	}
	return set.WriteRun(ctx, runID, times, values)
}
