package segment

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"sort"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// The columns of pb.SegmentIndex are its fields from firstColumnField on.
const firstColumnField protowire.Number = 3

// The indexes of some columns. That of the marks is not packed.
const (
	rangesColumn = 0
	epochsColumn = 1
	sizesColumn  = 2
	marksColumn  = 7
	columnCount  = 8
)

// elementSizes has the size of the elements of each column, or zero if that varies.
var elementSizes = [columnCount]int{0, 0, 0, 4, 8, 8, 8, 0}

// A page has the square root of the number of blocks, but at least minPageBlocks.
const minPageBlocks = 32

// Directory divides the header of a segment file into pages. It needs about 2% of the memory of the
// Index, and lets a reader of one range decode one page instead of the header. It is not stored.
type Directory struct {
	// Interval contains that of each BlockSummary.
	Interval series.Interval
	// IdentityDigest is equal for segments that have the same coverage, and the same BlockSummary.IdentityDigest for each block.
	IdentityDigest uint64
	// pages has a last element without blocks, whose offsets end the others.
	pages []page
}

// page locates the elements of consecutive blocks in each column of a header.
type page struct {
	firstKey      cluster.RangeEpoch
	blockOffset   int64
	columnOffsets [columnCount]uint32 // From the start of the encoded header.
	checksum      uint32
}

// newDirectory takes an index and the encoded header that it was decoded from.
func newDirectory(index *Index, header []byte) (*Directory, error) {
	count := len(index.Coverage)
	pageBlocks := max(minPageBlocks, int(math.Sqrt(float64(count))))
	d := &Directory{Interval: emptyInterval, pages: make([]page, (count+pageBlocks-1)/pageBlocks+1)}
	starts, ends := locateColumns(header)
	offsets := starts
	for number := range d.pages {
		first := min(number*pageBlocks, count)
		current := &d.pages[number]
		current.blockOffset, current.columnOffsets = index.offsets[first], offsets
		if first == count {
			break
		}
		current.firstKey = index.Coverage[first]
		for column, start := range offsets {
			offsets[column] += measureElements(header[start:ends[column]], column, min(pageBlocks, count-first))
			current.checksum = crc32.Update(current.checksum, castagnoli, header[start:offsets[column]])
		}
	}
	if offsets != ends {
		return nil, series.Errorf(series.CodeDataLoss, "segment index has columns that end at %v, expected %v for %d blocks", ends, offsets, count)
	}
	identities := make([]byte, 0, 20*count)
	for position, key := range index.Coverage {
		summary := index.getSummaryAt(position)
		d.Interval = unite(d.Interval, summary.Interval)
		identities = binary.LittleEndian.AppendUint32(identities, key.Range)
		identities = binary.LittleEndian.AppendUint64(identities, key.Epoch)
		identities = binary.LittleEndian.AppendUint64(identities, summary.IdentityDigest)
	}
	d.IdentityDigest = xxhash.Sum64(identities)
	return d, nil
}

// locateColumns returns the bounds of the elements of each column in a header that has been decoded without an error.
func locateColumns(header []byte) (starts, ends [columnCount]uint32) {
	for offset := 0; offset < len(header); {
		number, wireType, tagSize := protowire.ConsumeTag(header[offset:])
		if tagSize < 0 {
			break
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, header[offset+tagSize:])
		if valueSize < 0 {
			break
		}
		start, end := offset, offset+tagSize+valueSize
		if column := int(number - firstColumnField); column >= 0 && column < columnCount {
			if column != marksColumn {
				elements, _ := protowire.ConsumeBytes(header[offset+tagSize:])
				start = end - len(elements)
			}
			if ends[column] == 0 {
				starts[column] = uint32(start)
			}
			ends[column] = uint32(end)
		}
		offset = end
	}
	return starts, ends
}

// measureElements returns the size of the first count elements of a column, or of all if it has fewer.
func measureElements(elements []byte, column, count int) uint32 {
	if size := elementSizes[column]; size > 0 {
		return uint32(min(size*count, len(elements)))
	}
	rest := elements
	for range count {
		var size int
		if column == marksColumn {
			_, _, size = protowire.ConsumeField(rest)
		} else {
			_, size = protowire.ConsumeVarint(rest)
		}
		if size < 0 {
			break
		}
		rest = rest[size:]
	}
	return uint32(len(elements) - len(rest))
}

// MeasureMemory returns the size of d in bytes.
func (d *Directory) MeasureMemory() int64 {
	return int64(unsafe.Sizeof(*d)) + int64(len(d.pages))*int64(unsafe.Sizeof(page{}))
}

// CountPages returns the number of pages, which is zero for a segment without blocks.
func (d *Directory) CountPages() int { return len(d.pages) - 1 }

// FindPage returns the number of the only page that can cover key.
func (d *Directory) FindPage(key cluster.RangeEpoch) int {
	return max(sort.Search(d.CountPages(), func(number int) bool { return CompareCoverage(d.pages[number].firstKey, key) > 0 })-1, 0)
}

// pageColumns has the encoded elements of some blocks.
type pageColumns [columnCount][]byte

func (d *Directory) readColumns(file io.ReaderAt, number int) (columns pageColumns, _ error) {
	current, next := &d.pages[number], &d.pages[number+1]
	var size uint32
	for column, start := range current.columnOffsets {
		size += next.columnOffsets[column] - start
	}
	buffer := make([]byte, size)
	rest := buffer
	for column, start := range current.columnOffsets {
		size := next.columnOffsets[column] - start
		columns[column], rest = rest[:size], rest[size:]
		if count, err := file.ReadAt(columns[column], envelopeHeaderBytes+int64(start)); count < int(size) {
			return columns, series.Errorf(series.CodeDataLoss, "read page %d of the segment index: %v", number, err)
		}
	}
	if actual := crc32.Checksum(buffer, castagnoli); actual != current.checksum {
		return columns, series.Errorf(series.CodeDataLoss, "page %d of the segment index has checksum %08x, expected %08x", number, actual, current.checksum)
	}
	return columns, nil
}

// takeVarint removes the first element of a column.
func (c *pageColumns) takeVarint(column int) uint64 {
	value, size := protowire.ConsumeVarint(c[column])
	c[column] = c[column][max(size, 0):]
	return value
}

func (c *pageColumns) takeKey() cluster.RangeEpoch {
	return cluster.RangeEpoch{Range: uint32(c.takeVarint(rangesColumn)), Epoch: c.takeVarint(epochsColumn)}
}

// ReadCoverage returns the part of the coverage that is in one page of file.
func (d *Directory) ReadCoverage(file io.ReaderAt, number int) (coverage []cluster.RangeEpoch, _ error) {
	columns, err := d.readColumns(file, number)
	for err == nil && len(columns[rangesColumn]) > 0 {
		coverage = append(coverage, columns.takeKey())
	}
	return coverage, err
}

// ReadBlockIndex returns an Index that has only the block of key, or none if file has none. It has neither a journal nor a span.
func (d *Directory) ReadBlockIndex(file io.ReaderAt, key cluster.RangeEpoch) (*Index, error) {
	number := d.FindPage(key)
	if number == d.CountPages() {
		return new(Index), nil
	}
	columns, err := d.readColumns(file, number)
	if err != nil {
		return nil, err
	}
	for position, rest, offset := 0, columns, d.pages[number].blockOffset; len(rest[rangesColumn]) > 0; position++ {
		if rest.takeKey() == key {
			return columns.decodeBlock(position, offset)
		}
		offset += int64(rest.takeVarint(sizesColumn))
	}
	return new(Index), nil
}

// decodeBlock returns the index of the block at position, which starts at offset.
func (c *pageColumns) decodeBlock(position int, offset int64) (*Index, error) {
	encoded := make([]byte, 0, 128)
	for column, elements := range c {
		elements = elements[measureElements(elements, column, position):]
		elements = elements[:measureElements(elements, column, 1)]
		if column == marksColumn {
			encoded = append(encoded, elements...)
		} else {
			encoded = protowire.AppendBytes(protowire.AppendTag(encoded, firstColumnField+protowire.Number(column), protowire.BytesType), elements)
		}
	}
	var header pb.SegmentIndex
	if err := pb.Unmarshal(encoded, &header); err != nil {
		return nil, series.Errorf(series.CodeDataLoss, "decode a page of the segment index: %v", err)
	}
	return makeIndex(&header, offset)
}
