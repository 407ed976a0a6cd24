package collector

import (
	"context"

	"github.com/phasordb/phasordb/internal/collector/naming"
	"github.com/phasordb/phasordb/internal/collector/sender"
	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/series"
)

// destination is the sender.Destination that decodes batches, and writes them to a Store.
type destination struct {
	Store
	resolver *naming.Resolver
	// All writes share these buffers.
	times  []int64
	values []float64
}

// resolveSchema returns the decoder of schema, and the stream of each value of a frame.
func resolveSchema(ctx context.Context, resolver *naming.Resolver, schema source.Schema) (*c37118source.Decoder, []series.Stream, error) {
	decoder, err := c37118source.NewDecoder(schema)
	if err != nil {
		return nil, nil, err
	}
	streams, err := resolver.ResolveStreams(ctx, decoder.Device, decoder.Config, decoder.ConfigType, decoder.Start)
	return decoder, streams, err
}

// Open implements sender.Destination.
func (d *destination) Open(ctx context.Context, schema source.Schema) (sender.WriteFunc, error) {
	decoder, streams, err := resolveSchema(ctx, d.resolver, schema)
	if err != nil {
		return nil, err
	}
	writeRun, err := d.OpenStreams(streams)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, batch source.Batch) (ack sender.Ack, pointCount int, err error) {
		if d.times, d.values, err = decoder.AppendFrames(d.times[:0], d.values[:0], batch); err == nil {
			ack, err = writeRun(ctx, batch.Run, d.times, d.values)
		}
		return ack, len(d.values), err
	}, nil
}

// CheckWritable implements sender.Destination.
func (d *destination) CheckWritable(ctx context.Context, schema source.Schema) error {
	_, streams, err := resolveSchema(ctx, d.resolver, schema)
	if err == nil {
		_, err = d.ClaimStreams(ctx, streams)
	}
	return err
}
