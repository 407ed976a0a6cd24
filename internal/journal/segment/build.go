package segment

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

func getKey(column *pb.Column) cluster.RangeEpoch {
	return cluster.RangeEpoch{Range: column.Range, Epoch: column.Epoch}
}

// visitBodies decodes each record in turn.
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

// ComputeCoverage returns the ranges that the records of a whole segment mutate.
func ComputeCoverage(records []*pb.Record) ([]cluster.RangeEpoch, error) {
	covered := map[cluster.RangeEpoch]bool{}
	err := visitBodies(records, func(body *pb.RecordBody) error {
		for _, layout := range body.Layouts {
			for _, column := range layout.Columns {
				covered[getKey(column)] = true
			}
		}
		return nil
	})
	return slices.SortedFunc(maps.Keys(covered), compareCoverage), err
}

// streamBuffers holds the mutations of one range and epoch.
type streamBuffers map[series.StreamID]*memtable.Buffer

// Build returns the segment file for the records of a whole segment.
func Build(journal cluster.JournalID, records []*pb.Record) ([]byte, error) {
	ranges, err := sortByRange(records)
	if err != nil {
		return nil, err
	}
	header := &pb.SegmentIndex{Journal: uint64(journal),
		Span: span.Span{First: records[0].Sequence, Last: records[len(records)-1].Sequence}.ToMessage()}
	parts := [][]byte{nil}
	var scratch []byte
	for _, key := range slices.SortedFunc(maps.Keys(ranges), compareCoverage) {
		var message pb.RangeBlock
		scratch = scratch[:0]
		for _, id := range slices.SortedFunc(maps.Keys(ranges[key]), func(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) }) {
			start := len(scratch)
			scratch = ranges[key][id].Take().AppendBinary(scratch)
			message.StreamIds, message.Deltas = append(message.StreamIds, id[:]), append(message.Deltas, scratch[start:])
		}
		block, _ := message.MarshalVT() // The generated code has no failure path for this message.
		parts = append(parts, block)
		header.Ranges, header.Epochs = append(header.Ranges, key.Range), append(header.Epochs, key.Epoch)
		header.BlockSizes = append(header.BlockSizes, uint32(len(block)))
		header.BlockChecksums = append(header.BlockChecksums, crc32.Checksum(block, castagnoli))
	}
	parts[0] = EncodeEnvelope(magic, header)
	return bytes.Join(parts, nil), nil
}

func sortByRange(records []*pb.Record) (map[cluster.RangeEpoch]streamBuffers, error) {
	ranges := map[cluster.RangeEpoch]streamBuffers{}
	layouts := map[uint64][]*memtable.Buffer{}
	var applier record.Applier
	return ranges, visitBodies(records, func(body *pb.RecordBody) error {
		for _, layout := range body.Layouts {
			buffers := make([]*memtable.Buffer, len(layout.Columns))
			for position, column := range layout.Columns {
				key, id := getKey(column), column.Stream.ToSeries().ID
				if ranges[key] == nil {
					ranges[key] = streamBuffers{}
				}
				if ranges[key][id] == nil {
					ranges[key][id] = new(memtable.Buffer)
				}
				buffers[position] = ranges[key][id]
			}
			layouts[layout.Id] = buffers
		}
		for _, mutation := range body.Mutations {
			if err := applier.Apply(mutation, layouts[mutation.Layout]); err != nil {
				return err
			}
		}
		return nil
	})
}
