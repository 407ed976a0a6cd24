package importer

import (
	"context"
	"errors"
	"io"
	"maps"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

const maxPendingBatches = 16

// Store writes the runs called N to the stream prefix/N, and returns their IDs when all
// points are durable. A new stream gets the tags of its run, which tags overrides.
// After an error, earlier rows may be stored; storing them again is harmless.
func (i *Import) Store(ctx context.Context, writer *client.Writer, prefix string, tags map[string]string) (ids []series.StreamID, _ error) {
	if prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	streams := map[string]series.Stream{}
	var runs []client.Run
	var pending []*client.Ack
	for {
		batch, readError := i.Read()
		if readError == nil {
			runs = runs[:0]
			for _, run := range batch {
				stream, exists := streams[run.Name]
				if !exists {
					stream = newStream(prefix, run, tags)
					streams[run.Name] = stream
					ids = append(ids, stream.ID)
				}
				runs = append(runs, client.Run{Stream: stream, Points: run.Points})
			}
			ack, err := writer.Write(ctx, runs...)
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
			return ids, nil
		} else if readError != nil {
			return nil, readError
		}
	}
}

func newStream(prefix string, run Run, tags map[string]string) series.Stream {
	stream := series.Named(prefix + run.Name)
	stream.Tags = map[string]string{}
	maps.Copy(stream.Tags, run.Tags)
	if run.Unit != "" {
		stream.Tags["unit"] = run.Unit
	}
	if run.IsBoolean {
		stream.Tags["kind"] = "boolean"
	}
	maps.Copy(stream.Tags, tags)
	return stream
}
