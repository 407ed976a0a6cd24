package collector

import (
	"bufio"
	"context"
	"strings"

	"github.com/phasordb/phasordb/internal/collector/naming"
	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// Catalog looks up streams.
type Catalog interface {
	// DescribeStreams returns the stream of each name, or nil if it does not exist.
	DescribeStreams(ctx context.Context, names []string) ([]*series.Stream, error)
}

// CaptureOptions selects and names the device of a capture.
type CaptureOptions struct {
	// Prefix is the name of the device, which importer.Store adds to the runs. If it is empty,
	// their names start with "pmu-" and the IDCODE.
	Prefix string
	// IDCode may be 0 if the capture has only one device.
	IDCode uint16
}

// CaptureReader is the importer.Source of recorded frames. It yields the streams and points that a Collector
// would store if it received them.
type CaptureReader struct {
	ctx      context.Context
	prefix   string
	capture  *c37118source.Capture
	resolver *naming.Resolver
	unread   []source.Batch

	// decoder and runs belong to schema.
	schema  source.Schema
	decoder *c37118source.Decoder
	runs    []importer.Run
	times   []int64
	values  []float64
}

// NewCaptureReader returns the reader of a packet capture, or of the bytes that a device sent.
// It looks up the names of stations and channels in catalog, within ctx.
func NewCaptureReader(ctx context.Context, input *bufio.Reader, catalog Catalog, options CaptureOptions) (_ *CaptureReader, err error) {
	r := &CaptureReader{ctx: ctx, prefix: strings.TrimSuffix(options.Prefix, "/")}
	r.resolver = naming.NewImportResolver(func(ctx context.Context, streams []series.Stream) ([]*series.Stream, error) {
		names := make([]string, len(streams))
		for index, stream := range streams {
			names[index] = stream.Name
		}
		stored, err := catalog.DescribeStreams(ctx, names)
		if series.HasCode(err, series.CodeForbidden) { // The importer reports it.
			return make([]*series.Stream, len(streams)), nil
		}
		return stored, err
	})
	r.capture, err = c37118source.OpenCapture(input, r.prefix, options.IDCode)
	return r, err
}

// Read implements importer.Source.
func (r *CaptureReader) Read() (_ importer.Batch, err error) {
	for len(r.unread) == 0 {
		if r.unread, err = r.capture.ReadBatches(); err != nil {
			return importer.Batch{}, err
		}
	}
	batch := r.unread[0]
	if r.unread = r.unread[1:]; batch.Schema != r.schema {
		err = r.openSchema(batch)
	}
	if err == nil {
		r.times, r.values, err = r.decoder.AppendFrames(r.times[:0], r.values[:0], batch)
	}
	if err != nil {
		return importer.Batch{}, err
	}
	for column := range r.runs {
		points := &r.runs[column].Points
		points.Times, points.Values = r.times, points.Values[:0]
		for index := column; index < len(r.values); index += len(r.runs) {
			points.Values = append(points.Values, r.values[index])
		}
	}
	return importer.Batch{Runs: r.runs, RunID: batch.Run, RowCount: int64(batch.FrameCount)}, nil
}

// openSchema takes the first batch of a schema.
func (r *CaptureReader) openSchema(batch source.Batch) error {
	decoder, err := c37118source.NewDecoder(batch.Schema)
	if err != nil {
		return err
	}
	for frameTime := range batch.AllFrames() {
		decoder.Start = r.resolver.RecordConfig(decoder.Device.Name, decoder.Config, frameTime)
		break
	}
	streams, err := r.resolver.ResolveStreams(r.ctx, decoder.Device, decoder.Config, decoder.ConfigType, decoder.Start)
	if err != nil {
		return err
	}
	r.schema, r.decoder, r.runs = batch.Schema, decoder, make([]importer.Run, len(streams))
	prefix := importer.TerminatePrefix(r.prefix)
	for index, stream := range streams {
		if name, exists := stream.Tags["status_stream"]; exists {
			stream.Tags["status_stream"] = strings.TrimPrefix(name, prefix)
		}
		r.runs[index] = importer.Run{Name: strings.TrimPrefix(stream.Name, prefix), Tags: stream.Tags}
	}
	return nil
}

// ListMessages implements importer.Source.
func (r *CaptureReader) ListMessages() importer.Messages {
	messages := r.capture.ListMessages()
	messages.Warnings = append(messages.Warnings, r.resolver.ListWarnings()...)
	return messages
}
