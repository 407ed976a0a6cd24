package dedup

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// docs/internals/formats/journal.md specifies these encodings.
const (
	writerMarkBytes    = 16
	requestHeaderBytes = 8
	requestMarkBytes   = 20
	digestBytes        = 4
	// hasDigestFlag is set in the encoded index of a request mark that a digest follows.
	hasDigestFlag = 1 << 31

	// MaxIndex is the highest valid index of a request mark.
	MaxIndex = hasDigestFlag - 1
)

// Encode returns a pb.MarkTable, which is nil for an empty table.
func (t Table) Encode() []byte {
	if t.IsEmpty() {
		return nil
	}
	message := &pb.MarkTable{EvictedEpoch: t.Evicted.Position.Epoch, EvictedSequence: t.Evicted.Position.Sequence, Requests: t.encodeRequests()}
	for _, mark := range t.Marks {
		if !mark.IsRequest() {
			message.Producers = append(message.Producers, mark.Producer)
			message.Numbers = append(message.Numbers, mark.Number)
			message.Epochs = append(message.Epochs, mark.Position.Epoch)
			message.Sequences = append(message.Sequences, mark.Position.Sequence)
		}
	}
	return pb.Marshal(message)
}

// Decode reverses Table.Encode. Its result is an argument for Merge. The marks of requests keep only the order of their positions.
func Decode(encoded []byte) (Table, error) {
	var message pb.MarkTable
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return Table{}, fmt.Errorf("decode the marks of a range: %w", err)
	}
	count := len(message.Producers)
	if len(message.Numbers) != count || len(message.Epochs) != count || len(message.Sequences) != count {
		return Table{}, fmt.Errorf("decode the marks of a range: expected %d elements in each column", count)
	}
	table := Table{Evicted: Bounds{Position: cluster.Position{Epoch: message.EvictedEpoch, Sequence: message.EvictedSequence}}}
	table.addEncodedRequests(message.Requests, cluster.Position{})
	for index := range table.Marks {
		table.Marks[index].Position.Sequence = uint64(index)
	}
	for index, producer := range message.Producers {
		position := cluster.Position{Epoch: message.Epochs[index], Sequence: message.Sequences[index]}
		table.Marks = append(table.Marks, Mark{Producer: producer, Number: message.Numbers[index], Position: position})
	}
	return table, nil
}

// EncodeSummary returns the marks for the summary of a journal block. It omits positions, so t must have evicted no Writer.
func (t Table) EncodeSummary() []byte {
	var encoded []byte
	for _, mark := range t.Marks {
		if !mark.IsRequest() {
			encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, mark.Producer), mark.Number)
		}
	}
	if requests := t.encodeRequests(); requests != nil {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(len(requests)))
		encoded = append(binary.LittleEndian.AppendUint64(encoded, 0), requests...)
	}
	return encoded
}

// AddSummaries appends the concatenated results of EncodeSummary for the records up to position. t is then only an argument for Merge.
func (t *Table) AddSummaries(encoded []byte, position cluster.Position) {
	for len(encoded) >= writerMarkBytes {
		first, number := binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[writerMarkBytes/2:])
		encoded = encoded[writerMarkBytes:]
		if number != 0 {
			t.Marks = append(t.Marks, Mark{Producer: first, Number: number, Position: position})
			continue
		}
		requestBytes := min(first, uint64(len(encoded)))
		t.addEncodedRequests(encoded[:requestBytes], position)
		encoded = encoded[requestBytes:]
	}
}

// encodeRequests puts the earliest mark first. It returns nil if t has never had one of a request.
func (t Table) encodeRequests() []byte {
	requests := slices.DeleteFunc(slices.Clone(t.Marks), func(mark Mark) bool { return !mark.IsRequest() })
	if len(requests) == 0 && t.Evicted.MinRequestNumber == 0 {
		return nil
	}
	slices.SortFunc(requests, compareAges)
	encoded := binary.LittleEndian.AppendUint64(nil, t.Evicted.MinRequestNumber)
	for _, mark := range requests {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, mark.Producer), mark.Number)
		if mark.Digest == 0 {
			encoded = binary.LittleEndian.AppendUint32(encoded, mark.Index)
		} else {
			encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, mark.Index|hasDigestFlag), mark.Digest)
		}
	}
	return encoded
}

// addEncodedRequests reverses encodeRequests. After malformed bytes, t has evicted every number.
func (t *Table) addEncodedRequests(encoded []byte, position cluster.Position) {
	if len(encoded) >= requestHeaderBytes {
		t.Evicted.MinRequestNumber = max(t.Evicted.MinRequestNumber, binary.LittleEndian.Uint64(encoded))
		encoded = encoded[requestHeaderBytes:]
	}
	for len(encoded) >= requestMarkBytes {
		index, sizeBytes := binary.LittleEndian.Uint32(encoded[16:]), requestMarkBytes
		mark := Mark{Producer: binary.LittleEndian.Uint64(encoded), Number: binary.LittleEndian.Uint64(encoded[8:]), Index: index & MaxIndex, Position: position}
		if index&hasDigestFlag != 0 {
			if sizeBytes += digestBytes; len(encoded) < sizeBytes {
				break
			}
			mark.Digest = binary.LittleEndian.Uint32(encoded[requestMarkBytes:])
		}
		t.Marks, encoded = append(t.Marks, mark), encoded[sizeBytes:]
	}
	if len(encoded) > 0 {
		t.Evicted.MinRequestNumber = math.MaxUint64
	}
}
