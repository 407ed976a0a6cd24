package segment

import (
	"hash/crc32"
	"io"
	"slices"
	"sort"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

const (
	// A page ends with the stream with which it reaches streamPageBytes.
	streamPageBytes = 8 << 10
	// MinPagedBlockBytes is the size of a block from which a read of its pages is faster than one of the whole.
	MinPagedBlockBytes = 8 * streamPageBytes
	// The field numbers of pb.RangeBlock.
	streamIDsField protowire.Number = 1
	deltasField    protowire.Number = 2
	// idElementBytes is the size of an element of pb.RangeBlock.StreamIds, with its tag and its length.
	idElementBytes = 2 + uint32(len(series.StreamID{}))
)

// StreamPages divides a block into pages of consecutive streams, so that a query of a few streams need not read
// all others of their range. It has about 0.3% of the size of the block, and is not stored.
type StreamPages struct {
	// pages has a last element without streams, whose offsets end the others.
	pages []streamPage
}

// streamPage locates the IDs and the deltas of its streams. Together, they are a valid block.
type streamPage struct {
	firstID               series.StreamID
	idOffset, deltaOffset uint32 // From the start of the block.
	checksum              uint32
}

// NewStreamPages takes a block that has passed its checksum. It returns nil unless the block has the encoding
// of assembleFile: all IDs in ascending order, and then all deltas.
func NewStreamPages(block []byte) *StreamPages {
	idsEnd := uint32(0)
	for {
		id, size := consumeElement(block[idsEnd:], streamIDsField)
		if size != idElementBytes || len(id) != len(series.StreamID{}) {
			break
		}
		if idsEnd > 0 && compareIDs(series.StreamID(block[idsEnd-uint32(len(id)):]), series.StreamID(id)) >= 0 {
			return nil
		}
		idsEnd += size
	}
	var pages []streamPage
	next := streamPage{deltaOffset: idsEnd}
	for next.idOffset < idsEnd {
		page := next
		id, _ := consumeElement(block[page.idOffset:], streamIDsField)
		for next.idOffset < idsEnd && next.idOffset-page.idOffset+next.deltaOffset-page.deltaOffset < streamPageBytes {
			_, size := consumeElement(block[next.deltaOffset:], deltasField)
			if size == 0 {
				return nil
			}
			next.idOffset, next.deltaOffset = next.idOffset+idElementBytes, next.deltaOffset+size
		}
		page.firstID = series.StreamID(id)
		page.checksum = crc32.Update(crc32.Checksum(block[page.idOffset:next.idOffset], castagnoli), castagnoli, block[page.deltaOffset:next.deltaOffset])
		pages = append(pages, page)
	}
	if int(next.deltaOffset) != len(block) {
		return nil
	}
	return &StreamPages{slices.Concat(pages, []streamPage{next})}
}

// consumeElement returns the value and the encoded size of the first field of encoded. The size is 0 unless that is an element of field.
func consumeElement(encoded []byte, field protowire.Number) (value []byte, size uint32) {
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	if tagSize < 0 || number != field || wireType != protowire.BytesType {
		return nil, 0
	}
	value, valueSize := protowire.ConsumeBytes(encoded[tagSize:])
	if valueSize < 0 {
		return nil, 0
	}
	return value, uint32(tagSize + valueSize)
}

// MeasureMemory returns the size of p in bytes.
func (p *StreamPages) MeasureMemory() int64 {
	return int64(len(p.pages)) * int64(unsafe.Sizeof(streamPage{}))
}

// PageSelection is some pages of a block, in ascending order.
type PageSelection struct {
	pages   []streamPage
	numbers []int
	// idBytes is the part of SizeBytes that has IDs.
	idBytes, SizeBytes int64
}

// SelectPages returns the pages that can have one of ids, which must be sorted.
func (p *StreamPages) SelectPages(ids []series.StreamID) PageSelection {
	selection := PageSelection{pages: p.pages}
	for _, id := range ids {
		number := sort.Search(len(p.pages)-1, func(number int) bool { return compareIDs(p.pages[number].firstID, id) > 0 }) - 1
		if count := len(selection.numbers); number >= 0 && (count == 0 || selection.numbers[count-1] != number) {
			page, next := &p.pages[number], &p.pages[number+1]
			selection.numbers = append(selection.numbers, number)
			selection.idBytes += int64(next.idOffset - page.idOffset)
			selection.SizeBytes += int64(next.idOffset - page.idOffset + next.deltaOffset - page.deltaOffset)
		}
	}
	return selection
}

// ReadPages returns a block with the selected pages of the block for key, which the segment must cover.
func (x *Index) ReadPages(file io.ReaderAt, key cluster.RangeEpoch, selection PageSelection) ([]byte, error) {
	position, _ := slices.BinarySearchFunc(x.Coverage, key, CompareCoverage)
	block := make([]byte, selection.SizeBytes)
	ids, deltas := block[:selection.idBytes], block[selection.idBytes:]
	for numbers := selection.numbers; len(numbers) > 0; {
		adjacentCount := 1
		for adjacentCount < len(numbers) && numbers[adjacentCount] == numbers[0]+adjacentCount {
			adjacentCount++
		}
		adjacent := selection.pages[numbers[0]:][:adjacentCount+1]
		idCount, deltaCount, err := readAdjacentPages(file, x.offsets[position], adjacent, ids, deltas)
		if err != nil {
			return nil, err
		}
		numbers, ids, deltas = numbers[adjacentCount:], ids[idCount:], deltas[deltaCount:]
	}
	return block, nil
}

// readAdjacentPages reads all but the last of pages to the starts of ids and deltas, and returns the bytes that it has used of each.
func readAdjacentPages(file io.ReaderAt, blockOffset int64, pages []streamPage, ids, deltas []byte) (idBytes, deltaBytes uint32, _ error) {
	first, end := &pages[0], &pages[len(pages)-1]
	idBytes, deltaBytes = end.idOffset-first.idOffset, end.deltaOffset-first.deltaOffset
	if err := fillBuffer(file, blockOffset+int64(first.idOffset), ids[:idBytes]); err != nil {
		return 0, 0, err
	}
	if err := fillBuffer(file, blockOffset+int64(first.deltaOffset), deltas[:deltaBytes]); err != nil {
		return 0, 0, err
	}
	for index, page := range pages[:len(pages)-1] {
		next := &pages[index+1]
		actual := crc32.Checksum(ids[page.idOffset-first.idOffset:next.idOffset-first.idOffset], castagnoli)
		actual = crc32.Update(actual, castagnoli, deltas[page.deltaOffset-first.deltaOffset:next.deltaOffset-first.deltaOffset])
		if actual != page.checksum {
			return 0, 0, series.Errorf(series.CodeDataLoss, "the page of stream %s in the block at offset %d has checksum %08x, expected %08x",
				page.firstID, blockOffset, actual, page.checksum)
		}
	}
	return idBytes, deltaBytes, nil
}
