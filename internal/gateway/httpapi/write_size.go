package httpapi

import (
	"context"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

// These limits bound the memory of a body that consists of tiny elements. In
// line protocol, each field of a line is a stream with all tags of that line.
const (
	maxStreamsPerWrite   = 200_000
	maxTagsPerWrite      = 1_000_000
	maxTextBytesPerWrite = maxBodyBytes
)

// The memory of each parsed item until client.Writer has encoded it, with spare capacity.
const (
	streamBytes = 768
	pointBytes  = 32
)

// writeMeter reserves memory while a body is parsed. The zero value only applies the limits.
type writeMeter struct {
	ctx   context.Context
	lease *budget.Lease
	// failure is the first refusal. The parser must stop after it.
	failure    error
	spareBytes int64 // Reserved, and not yet used.
	// streamBytes is the memory that the streams need until they are acknowledged.
	streamBytes int64
}

// metadataCount is the size of a list of streams.
type metadataCount struct{ streamCount, tagCount, textBytes int }

func (m *writeMeter) addBytes(sizeBytes int64) {
	m.spareBytes -= sizeBytes
	if m.spareBytes >= 0 || m.failure != nil || m.lease == nil {
		return
	}
	extraBytes := max(-m.spareBytes, m.lease.SizeBytes()/4)
	m.spareBytes += extraBytes
	defer admission.Yield(m.ctx) //nolint:errcheck // The write fails later if ctx has ended.
	m.failure = m.lease.Grow(m.ctx, extraBytes)
}

// yieldSlot sets failure if the request has ended.
func (m *writeMeter) yieldSlot() {
	if m.failure == nil && m.ctx != nil {
		m.failure = admission.Yield(m.ctx)
	}
}

func (m *writeMeter) addStream(count *metadataCount, name string, tags map[string]string) {
	count.streamCount++
	count.tagCount += len(tags)
	count.textBytes += len(name)
	for key, value := range tags {
		count.textBytes += len(key) + len(value)
	}
	switch {
	case count.streamCount > maxStreamsPerWrite:
		m.failure = series.Errorf(series.CodeTooLarge, "the request has more than %d streams; split it", maxStreamsPerWrite)
	case count.tagCount > maxTagsPerWrite || count.textBytes > maxTextBytesPerWrite:
		m.failure = series.Errorf(series.CodeTooLarge,
			"the streams of the request have more than %d tags, or %d bytes of names and tags; split it",
			maxTagsPerWrite, maxTextBytesPerWrite)
	default:
		sizeBytes := streamBytes + record.MeasureMetadata(name, tags)
		m.streamBytes += sizeBytes
		m.addBytes(sizeBytes)
	}
}
