package csvimport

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

// Store writes the column called C to the stream prefix/C, and returns when all
// points are durable. A new stream gets tags, and the column's unit as the tag
// "unit". After an error, earlier rows may be stored; storing them again is harmless.
func (r *Reader) Store(ctx context.Context, writer *client.Writer, prefix string, tags map[string]string) error {
	if prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	runs := make([]client.Run, len(r.Columns()))
	for index, column := range r.Columns() {
		stream := series.Named(prefix + column.Name)
		if stream.Tags = map[string]string{}; column.Unit != "" {
			stream.Tags["unit"] = column.Unit
		}
		maps.Copy(stream.Tags, tags)
		runs[index].Stream = stream
	}
	var pending []*client.Ack
	for {
		batch, readError := r.Read()
		if readError == nil {
			for index := range runs {
				runs[index].Points = batch[index]
			}
			ack, err := writer.Write(ctx, runs...)
			if err != nil {
				return err
			}
			pending = append(pending, ack)
		}
		for ; len(pending) > 0 && (readError != nil || len(pending) > maxPendingBatches); pending = pending[1:] {
			if err := pending[0].Wait(ctx); err != nil {
				return err
			}
		}
		if errors.Is(readError, io.EOF) {
			return nil
		} else if readError != nil {
			return readError
		}
	}
}
