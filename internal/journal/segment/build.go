package segment

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// maxBuildSize and maxDeltaBytes bound the input and the output of Build, and so
// its memory. A writer closes a segment well below maxBuildSize.
var maxBuildSize = record.DecodedSize{PointCount: 48 << 20, MemoryBytes: 96 << 20}

const maxDeltaBytes = 64 << 20

// ErrTooLarge means that a segment cannot have a file. ExtractBlock reads such a segment.
var ErrTooLarge = errors.New("the decoded segment exceeds the limits of a segment file")

func getKey(column *pb.Column) cluster.RangeEpoch {
	return cluster.RangeEpoch{Range: column.Range, Epoch: column.Epoch}
}

// visitBodies decodes records. The messages alias the records.
func visitBodies(records []*pb.Record, visit func(*pb.RecordBody) error) error {
	var body pb.RecordBody
	for _, stored := range records {
		body.Layouts, body.Mutations = body.Layouts[:0], body.Mutations[:0]
		err := body.UnmarshalVTUnsafe(stored.Body)
		if err == nil {
			err = visit(&body)
		}
		if err != nil {
			return fmt.Errorf("decode record %d: %w", stored.Sequence, err)
		}
	}
	return nil
}

type streamKey struct {
	cluster.RangeEpoch
	id series.StreamID
}

func makeStreamKey(column *pb.Column) streamKey {
	return streamKey{getKey(column), column.Stream.ToSeries().ID}
}

type streamEntry struct {
	streamKey
	delta []byte
}

func (e *streamEntry) appendTo(block *pb.RangeBlock) {
	block.StreamIds = append(block.StreamIds, e.id[:])
	block.Deltas = append(block.Deltas, e.delta)
}

// transposeRecords regroups the mutations of a whole segment by stream.
func transposeRecords(records []*pb.Record) (*record.Transposer[streamKey], error) {
	transposer := new(record.Transposer[streamKey])
	layouts := map[uint64]*record.Steps{}
	err := visitBodies(records, func(body *pb.RecordBody) error {
		for _, layout := range body.Layouts {
			keys := make([]streamKey, len(layout.Columns))
			for index, column := range layout.Columns {
				keys[index] = makeStreamKey(column)
			}
			layouts[layout.Id] = transposer.Define(keys)
		}
		for _, mutation := range body.Mutations {
			if err := transposer.Add(layouts[mutation.Layout], mutation); err != nil {
				return err
			}
		}
		if transposer.Size().Reaches(maxBuildSize) {
			return ErrTooLarge
		}
		return nil
	})
	return transposer, err
}

// streamEncoder computes the stored delta of one stream after another.
type streamEncoder struct {
	transposer *record.Transposer[streamKey]
	// freeBytes is what further deltas may take.
	freeBytes int
	// streams has the order of a segment file once it is complete.
	streams []*streamEntry
}

// encodeStreams continues until it is complete, or shouldPause returns true after a stream.
// It returns ErrTooLarge once the deltas exceed freeBytes.
func (e *streamEncoder) encodeStreams(shouldPause func() bool) (isComplete bool, _ error) {
	applier := record.Applier{AppendOrdinary: (*memtable.Buffer).AppendChunks}
	var buffer memtable.Buffer
	var scratch []byte
	for position, stream := range e.transposer.Streams[len(e.streams):] {
		if position > 0 && shouldPause() {
			return false, nil
		}
		applier.Apply(stream.Sources, &buffer)
		scratch = buffer.Take().AppendWithReplacedTags(scratch[:0])
		e.freeBytes -= len(scratch)
		if e.freeBytes < 0 {
			return false, ErrTooLarge
		}
		e.streams = append(e.streams, &streamEntry{stream.Key, slices.Clone(scratch)})
	}
	slices.SortFunc(e.streams, func(a, b *streamEntry) int {
		return cmp.Or(CompareCoverage(a.RangeEpoch, b.RangeEpoch), bytes.Compare(a.id[:], b.id[:]))
	})
	return true, nil
}

// NeverPause makes FileBuilder.Continue finish the file.
func NeverPause() bool { return false }

// Build returns the segment file for the records of a whole segment, or ErrTooLarge. The file
// includes outline, which must be that of records, or nil for format version 1.
func Build(journal cluster.JournalID, records []*pb.Record, outline *Outline) ([]byte, error) {
	return NewFileBuilder(journal, records, outline).Continue(NeverPause)
}

// FileBuilder is Build in steps. Different tasks may run them, one at a time.
type FileBuilder struct {
	journal cluster.JournalID
	records []*pb.Record
	outline *Outline
	encoder *streamEncoder // Nil before the first step.
}

// NewFileBuilder takes the arguments of Build, and the format version of the cluster.
func NewFileBuilder(journal cluster.JournalID, records []*pb.Record, outline *Outline) *FileBuilder {
	return &FileBuilder{journal: journal, records: records, outline: outline}
}

// Continue returns the results of Build, or nil if shouldPause returns true before the end. Each call makes progress.
func (b *FileBuilder) Continue(shouldPause func() bool) ([]byte, error) {
	if b.encoder == nil {
		transposer, err := transposeRecords(b.records)
		if err != nil {
			return nil, err
		}
		b.encoder = &streamEncoder{transposer: transposer, freeBytes: maxDeltaBytes}
	}
	isComplete, err := b.encoder.encodeStreams(shouldPause)
	if !isComplete {
		return nil, err
	}
	return assembleFile(b.journal, b.records, b.outline, b.encoder.streams), nil
}

func assembleFile(journal cluster.JournalID, records []*pb.Record, outline *Outline, streams []*streamEntry) []byte {
	header := &pb.SegmentIndex{Journal: uint64(journal),
		Span: span.Span{First: records[0].Sequence, Last: records[len(records)-1].Sequence}.ToMessage()}
	var blocks []*pb.RangeBlock
	for position, stream := range streams {
		if position == 0 || stream.RangeEpoch != streams[position-1].RangeEpoch {
			blocks = append(blocks, &pb.RangeBlock{})
			header.Ranges, header.Epochs = append(header.Ranges, stream.Range), append(header.Epochs, stream.Epoch)
		}
		stream.appendTo(blocks[len(blocks)-1])
	}
	if outline != nil {
		outline.encodeSummaries(header)
	}
	return encodeFile(header, blocks)
}

// encodeFile completes header with the sizes and checksums of blocks.
func encodeFile(header *pb.SegmentIndex, blocks []*pb.RangeBlock) []byte {
	size := 0
	for _, block := range blocks {
		header.BlockSizes = append(header.BlockSizes, uint32(block.SizeVT()))
		size += block.SizeVT()
	}
	header.BlockChecksums = make([]uint32, len(blocks)) // They have a fixed width.
	offset := envelopeHeaderBytes + header.SizeVT()
	file := make([]byte, offset+size)
	for position, block := range blocks {
		encoded := file[offset:][:header.BlockSizes[position]]
		_, _ = block.MarshalToSizedBufferVT(encoded) // The buffer has the right size.
		header.BlockChecksums[position] = crc32.Checksum(encoded, castagnoli)
		offset += len(encoded)
	}
	copy(file, EncodeEnvelope(magic, header))
	return file
}
