// Package record builds journal records from mutations, and applies mutations
// to write buffers.
//
// Invariant: a segment defines every layout that its mutations use, so it stays
// decodable after earlier segments are freed.
package record

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
)

// Layout is a list of (stream ID, range, epoch) that one Builder can journal.
type Layout struct {
	// Producer is journaled with the layout if a mutation has a number.
	Producer uint64

	columns     []*pb.Column
	segment     uint64 // The layout has the ID id in this segment.
	id          uint64
	hasProducer bool // In the definition of id.
}

// NewLayout returns the layout of columns, without their names and tags.
func NewLayout(columns []*pb.Column) *Layout {
	layout := &Layout{columns: make([]*pb.Column, len(columns))}
	for index, column := range columns {
		layout.columns[index] = &pb.Column{Stream: &pb.Stream{Id: column.Stream.Id}, Range: column.Range, Epoch: column.Epoch}
	}
	return layout
}

// Builder assigns sequence numbers and segments. The zero value starts a journal.
type Builder struct {
	layouts      []*pb.Layout
	mutations    []*pb.Mutation
	bodyBytes    int
	last         uint64
	lastClosed   uint64 // The last sequence number of the last closed segment.
	layoutCount  uint64
	segmentBytes int
	// The decoded sizes of the next record, and of the open segment including that record.
	pendingSize, segmentSize DecodedSize
}

// Add appends mutation to the next record, and overwrites its Layout field.
func (b *Builder) Add(layout *Layout, mutation *pb.Mutation) {
	size := MeasureMutation(mutation, len(layout.columns))
	if segment := b.lastClosed + 1; layout.segment != segment || (mutation.Number != 0 && !layout.hasProducer) {
		b.layoutCount++
		layout.segment, layout.id = segment, b.layoutCount
		definition := &pb.Layout{Id: layout.id, Columns: layout.columns}
		if layout.hasProducer = mutation.Number != 0; layout.hasProducer {
			definition.Producer = layout.Producer
		}
		b.layouts = append(b.layouts, definition)
		b.bodyBytes += definition.SizeVT()
		size.Add(measureLayout(len(layout.columns)))
	}
	mutation.Layout = layout.id
	b.mutations = append(b.mutations, mutation)
	b.bodyBytes += mutation.SizeVT()
	b.pendingSize.Add(size)
	b.segmentSize.Add(size)
}

// PendingBytes returns the size of the layouts and mutations that await Cut.
func (b *Builder) PendingBytes() int { return b.bodyBytes }

// SegmentBytes returns the size of the open segment, which is zero if there is none.
func (b *Builder) SegmentBytes() int { return b.segmentBytes + b.bodyBytes }

// PendingSize returns the decoded size of the layouts and mutations that await Cut.
func (b *Builder) PendingSize() DecodedSize { return b.pendingSize }

// SegmentSize returns the decoded size of the open segment.
func (b *Builder) SegmentSize() DecodedSize { return b.segmentSize }

// Last returns the sequence number of the last record.
func (b *Builder) Last() uint64 { return b.last }

// Cut returns the next record, which may be empty.
func (b *Builder) Cut(commit uint64, closesSegment bool) *Draft {
	b.last++
	draft := &Draft{Sequence: b.last, BodyBytes: b.bodyBytes, commit: commit, segment: b.lastClosed + 1, closesSegment: closesSegment,
		layouts: b.layouts, mutations: b.mutations}
	b.segmentBytes += recordHeaderBytes + b.bodyBytes
	b.layouts, b.mutations, b.bodyBytes = nil, nil, 0
	b.pendingSize = DecodedSize{}
	if closesSegment {
		b.lastClosed, b.layoutCount, b.segmentBytes = b.last, 0, 0
		b.segmentSize = DecodedSize{}
	}
	return draft
}

// recordHeaderBytes is the typical size of a record without its body.
const recordHeaderBytes = 16

// Draft is a record that has its position, and is not encoded yet. It never changes.
type Draft struct {
	Sequence uint64
	// BodyBytes is the size of the layouts and the mutations.
	BodyBytes int

	commit, segment uint64
	closesSegment   bool
	layouts         []*pb.Layout
	mutations       []*pb.Mutation
}

// Encode copies the mutations into a record. It needs no access to the Builder, and so no lock.
func (d *Draft) Encode() *pb.Record { return d.EncodeInto(nil) }

// EncodeInto is Encode, but the record's body reuses the memory of buffer if that is large enough.
func (d *Draft) EncodeInto(buffer []byte) *pb.Record {
	body := &pb.RecordBody{Layouts: d.layouts, Mutations: d.mutations}
	sizeBytes := body.SizeVT()
	encoded := slices.Grow(buffer[:0], sizeBytes)[:sizeBytes]
	pb.MarshalInto(encoded, body)
	return &pb.Record{Sequence: d.Sequence, Commit: d.commit, Segment: d.segment, ClosesSegment: d.closesSegment, Body: encoded}
}
