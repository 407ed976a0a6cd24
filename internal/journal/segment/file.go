// Package segment defines the file that holds one closed journal segment,
// sorted by range. A survivor reads only the blocks of its own ranges, which
// hold compressed deltas that the tree can store without decoding them.
package segment

import (
	"bytes"
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

const magic = "PHSG"

// partBytes is the size of the parts in which a large block is read.
const partBytes = 1 << 20

// MaxPartBytes bounds the last part of a block.
const MaxPartBytes = 2 * partBytes

// ErrOutput marks an error of the receiver of a file's bytes, which says nothing about the file.
var ErrOutput = errors.New("cannot deliver the bytes of a segment file")

// Index locates the blocks of a segment file.
type Index struct {
	Journal cluster.JournalID
	Span    span.Span
	Outline
	// Directory is nil in the result of Directory.ReadBlockIndex.
	Directory *Directory
	offsets   []int64 // One more element than Coverage.
	checksums []uint32
}

// CompareCoverage is the order of Outline.Coverage.
func CompareCoverage(a, b cluster.RangeEpoch) int {
	return cmp.Or(cmp.Compare(a.Range, b.Range), cmp.Compare(a.Epoch, b.Epoch))
}

// ReadIndex reads the header of a segment file of fileSize bytes.
func ReadIndex(file io.ReaderAt, fileSize int64) (*Index, error) {
	var header pb.SegmentIndex
	encoded, err := readEnvelope(magic, file, fileSize, &header)
	if err != nil {
		return nil, err
	}
	index, err := makeIndex(&header, envelopeHeaderBytes+int64(len(encoded)))
	if err != nil {
		return nil, err
	}
	if index.FileSize() != fileSize || index.Span.First == 0 || index.Span.First > index.Span.Last {
		return nil, series.Errorf(series.CodeDataLoss, "segment file for %v has %d bytes, expected %d", index.Span, fileSize, index.FileSize())
	}
	if index.Directory, err = newDirectory(index, encoded); err != nil {
		return nil, err
	}
	return index, nil
}

// makeIndex takes the offset of the first block of header.
func makeIndex(header *pb.SegmentIndex, offset int64) (*Index, error) {
	count := len(header.Ranges)
	if len(header.Epochs) != count || len(header.BlockSizes) != count || len(header.BlockChecksums) != count {
		return nil, series.Errorf(series.CodeDataLoss, "segment index has columns of unequal length")
	}
	index := &Index{Journal: cluster.JournalID(header.Journal), Span: span.FromMessage(header.Span),
		offsets: append(make([]int64, 0, count+1), offset), checksums: header.BlockChecksums}
	index.Coverage, index.summaries = slices.Grow(index.Coverage, count), decodeSummaries(header)
	for position, size := range header.BlockSizes {
		index.Coverage = append(index.Coverage, cluster.RangeEpoch{Range: header.Ranges[position], Epoch: header.Epochs[position]})
		if position > 0 && CompareCoverage(index.Coverage[position-1], index.Coverage[position]) >= 0 {
			return nil, series.Errorf(series.CodeDataLoss, "segment index has block %v out of order", index.Coverage[position])
		}
		offset += int64(size)
		index.offsets = append(index.offsets, offset)
	}
	return index, nil
}

// Verify checks every block of a segment file, and returns its index.
func Verify(file []byte) (*Index, error) {
	return CopyVerified(io.Discard, bytes.NewReader(file), int64(len(file)))
}

// CopyVerified is Verify for a file that is not in memory, which it also writes to output.
func CopyVerified(output io.Writer, file io.ReaderAt, fileSize int64) (*Index, error) {
	index, err := ReadIndex(file, fileSize)
	if err != nil {
		return nil, err
	}
	write := func(data []byte) error {
		_, err := output.Write(data)
		return err
	}
	header, err := readBytes(file, 0, index.offsets[0])
	if err != nil {
		return nil, err
	}
	if err := write(header); err != nil {
		return nil, errors.Join(ErrOutput, err)
	}
	for _, key := range index.Coverage {
		rest, err := index.ReadBlockInParts(file, key, write)
		if err != nil {
			return nil, err
		}
		if err := write(rest); err != nil {
			return nil, errors.Join(ErrOutput, err)
		}
	}
	return index, nil
}

// FileSize returns the size of the file in bytes.
func (x *Index) FileSize() int64 { return x.offsets[len(x.offsets)-1] }

// BlockSize returns the size of the block for key, which the segment must cover.
func (x *Index) BlockSize(key cluster.RangeEpoch) int64 {
	position, _ := slices.BinarySearchFunc(x.Coverage, key, CompareCoverage)
	return x.offsets[position+1] - x.offsets[position]
}

// GetBlockChecksum returns the checksum of the block for key, which the segment must cover.
func (x *Index) GetBlockChecksum(key cluster.RangeEpoch) uint32 {
	position, _ := slices.BinarySearchFunc(x.Coverage, key, CompareCoverage)
	return x.checksums[position]
}

// ReadBlock returns the block for key, which the segment must cover.
func (x *Index) ReadBlock(file io.ReaderAt, key cluster.RangeEpoch) ([]byte, error) {
	return x.ReadBlockInParts(file, key, nil)
}

// ReadBlockInParts is ReadBlock in bounded memory. Unless writePart is nil, it
// receives the start of a large block, and the result is the rest.
// The parts are verified only once the call has succeeded.
func (x *Index) ReadBlockInParts(file io.ReaderAt, key cluster.RangeEpoch, writePart func([]byte) error) ([]byte, error) {
	position, _ := slices.BinarySearchFunc(x.Coverage, key, CompareCoverage)
	offset, end := x.offsets[position], x.offsets[position+1]
	var checksum uint32
	for ; writePart != nil && end-offset >= MaxPartBytes; offset += partBytes {
		part, err := readBytes(file, offset, partBytes)
		if err != nil {
			return nil, err
		}
		checksum = crc32.Update(checksum, castagnoli, part)
		if err := writePart(part); err != nil {
			return nil, errors.Join(ErrOutput, err)
		}
	}
	return readChecked(file, offset, end-offset, checksum, x.checksums[position])
}

// AppendDeltas appends the delta of each stream in block to that stream's list.
// The deltas alias block.
func AppendDeltas(deltas map[series.StreamID][]memtable.Delta, block []byte) error {
	return VisitDeltas(block, func(id series.StreamID, delta memtable.Delta) { deltas[id] = append(deltas[id], delta) })
}

// VisitDeltas passes the delta of each stream in block to visit. The deltas alias block.
func VisitDeltas(block []byte, visit func(series.StreamID, memtable.Delta)) error {
	return visitSelectedDeltas(block, func(series.StreamID) bool { return true }, visit)
}

// visitSelectedDeltas is VisitDeltas, but does not parse the deltas of the other streams.
func visitSelectedDeltas(block []byte, isSelected func(series.StreamID) bool, visit func(series.StreamID, memtable.Delta)) error {
	var message pb.RangeBlock
	if err := message.UnmarshalVTUnsafe(block); err != nil || len(message.StreamIds) != len(message.Deltas) {
		return series.Errorf(series.CodeDataLoss, "range block of %d bytes is malformed", len(block))
	}
	for position, encoded := range message.Deltas {
		id, err := uuid.FromBytes(message.StreamIds[position])
		if err != nil {
			return series.Errorf(series.CodeDataLoss, "range block: %v", err)
		}
		if !isSelected(id) {
			continue
		}
		delta, err := memtable.ParseDelta(encoded)
		if err != nil {
			return err
		}
		visit(id, delta)
	}
	return nil
}
