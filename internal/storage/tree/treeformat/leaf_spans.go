package treeformat

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
)

// The leaf spans of a node of height 1 are the byte ranges that its leaves occupy,
// as pointers without a checksum. With them in the node's entry, a query reads the
// node and its leaves in one round trip, and the garbage collector reads neither.
// See journal/decisions/cold-zoom.md.
const (
	// leafSpansMarker precedes the spans of an entry. No pointer starts with it.
	leafSpansMarker = 0
	// A node whose leaves are more scattered than maxLeafSpans gets no spans.
	maxLeafSpans = 16
	// leafSpanBytes is the memory of a parsed span, with its object name.
	leafSpanBytes = 64
)

// ComputeLeafSpans returns nil if there are more than maxLeafSpans.
func ComputeLeafSpans(leaves []Entry) (spans []Pointer) {
	for index := range leaves {
		leaf := &leaves[index].Pointer
		switch last := len(spans) - 1; {
		case last >= 0 && leaf.Follows(&spans[last]):
			spans[last].Length += leaf.Length
		case len(spans) == maxLeafSpans:
			return nil
		default:
			spans = append(spans, Pointer{Object: leaf.Object, Offset: leaf.Offset, Length: leaf.Length})
		}
	}
	return spans
}

// appendLeafSpans appends nothing if spans is empty. It updates previous, like appendEntries.
func appendLeafSpans(buffer []byte, spans []Pointer, previous *Pointer) []byte {
	if len(spans) > 0 {
		buffer = binary.AppendUvarint(append(buffer, leafSpansMarker), uint64(len(spans)))
	}
	for index := range spans {
		buffer = blobio.AppendLocation(buffer, &spans[index], previous)
		*previous = spans[index]
	}
	return buffer
}

// readLeafSpans appends to spans, which is empty.
func readLeafSpans(spans []Pointer, decoder *wire.Decoder, previous *Pointer) []Pointer {
	if !decoder.SkipByte(leafSpansMarker) {
		return spans
	}
	count := decoder.ReadBounded(maxLeafSpans)
	spans = slices.Grow(spans, count)[:count]
	for index := range spans {
		spans[index] = blobio.ReadLocation(decoder, previous)
		*previous = spans[index]
	}
	return spans
}

// ExtractLeaf returns a copy of leaf from the bytes of spans, or nil if it is absent or corrupt.
func ExtractLeaf(leaf *Pointer, spans []Pointer, spanData [][]byte) []byte {
	for index, data := range spanData {
		span := &spans[index]
		if leaf.Object != span.Object || leaf.Offset < span.Offset || leaf.GetEnd() > span.GetEnd() {
			continue
		}
		if block := span.SliceBlob(data, leaf); blobio.CheckBlob(leaf, block) == nil {
			return bytes.Clone(block)
		}
	}
	return nil
}
