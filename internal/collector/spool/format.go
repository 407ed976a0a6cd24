package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

// docs/internals/formats/spool.md specifies the encodings in this file.
const (
	legacyVersion = 1
	recordVersion = 2
	lengthBytes   = 4
)

var errTruncated = errors.New("the file ends within the record")

// batchKey is what the batches of a segment refer to by index.
type batchKey struct {
	schema source.Schema
	run    series.RunID
}

// appendRecord encodes batches, and adds their new keys to the keyIndexes of the segment.
func appendRecord(buffer []byte, keyIndexes map[batchKey]int, batches []source.Batch) []byte {
	start := len(buffer) + lengthBytes
	buffer = binary.AppendUvarint(append(binary.LittleEndian.AppendUint32(buffer, 0), recordVersion), uint64(len(batches)))
	for _, batch := range batches {
		key := batchKey{batch.Schema, batch.Run}
		index, isDefined := keyIndexes[key]
		if !isDefined {
			index = len(keyIndexes)
			keyIndexes[key] = index
		}
		if buffer = binary.AppendUvarint(buffer, uint64(index)); !isDefined {
			buffer = append(wire.AppendBytes(buffer, string(key.schema)), key.run[:]...)
		}
		buffer = wire.AppendBytes(binary.AppendUvarint(buffer, uint64(batch.FrameCount)), batch.Frames)
	}
	buffer = wire.AppendChecksum(buffer, start)
	binary.LittleEndian.PutUint32(buffer[start-lengthBytes:], uint32(len(buffer)-start))
	return buffer
}

// decodeRecords returns the records that precede the first invalid one, and the error of that. They alias content.
func decodeRecords(content []byte) (records [][]source.Batch, _ error) {
	var keys []batchKey
	for offset := 0; offset < len(content) || offset == 0; {
		remainder := content[offset:]
		if len(remainder) < lengthBytes || int64(binary.LittleEndian.Uint32(remainder)) > int64(len(remainder)-lengthBytes) {
			return records, fmt.Errorf("record at offset %d: %w", offset, errTruncated)
		}
		encoded := remainder[lengthBytes:][:binary.LittleEndian.Uint32(remainder)]
		decoder := wire.NewCheckedDecoder(encoded, recordVersion)
		batches := make([]source.Batch, decoder.ReadCount(3))
		for index := range batches {
			keyIndex := decoder.ReadBounded(len(keys))
			if keyIndex == len(keys) {
				keys = append(keys, batchKey{source.Schema(decoder.ReadBytes()), series.RunID(decoder.ReadID())})
			}
			batches[index] = readFrames(decoder, keys[keyIndex])
		}
		if err := decoder.Finish(); err != nil {
			return records, fmt.Errorf("record at offset %d: %w", offset, err)
		}
		records, offset = append(records, batches), offset+lengthBytes+len(encoded)
	}
	return records, nil
}

func readFrames(decoder *wire.Decoder, key batchKey) source.Batch {
	batch := source.Batch{Schema: key.schema, Run: key.run, FrameCount: decoder.ReadCount(source.TimeBytes), Frames: decoder.ReadBytes()}
	if batch.FrameCount == 0 || len(batch.Frames)%batch.FrameCount != 0 || len(batch.Frames) < batch.FrameCount*source.TimeBytes {
		decoder.Failf("a batch has %d frames in %d bytes", batch.FrameCount, len(batch.Frames))
	}
	return batch
}

// legacyDecoder reads the files of releases up to 0.4.0. Those have no runs, so it assigns some: an ordinary write
// could replace the frames of another collector.
type legacyDecoder struct {
	assigners map[source.Schema]*source.RunAssigner
}

// decodeFile returns one record or none.
func (d *legacyDecoder) decodeFile(content []byte, now time.Time) ([][]source.Batch, error) {
	decoder := wire.NewCheckedDecoder(content, legacyVersion)
	batches := make([]source.Batch, decoder.ReadCount(3))
	for index := range batches {
		batches[index] = readFrames(decoder, batchKey{schema: source.Schema(decoder.ReadBytes())})
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	var assigned source.BatchList
	for _, batch := range batches {
		if d.assigners[batch.Schema] == nil {
			d.assigners[batch.Schema] = new(source.RunAssigner)
		}
		assigner := d.assigners[batch.Schema]
		for frameTime, frame := range batch.AllFrames() {
			run, isAssigned := assigner.AssignRuns(frameTime, now)
			if !isAssigned { // Each repeated load of a file opens a run. Those releases limited the repetitions of a time themselves.
				*assigner = source.RunAssigner{}
				run, _ = assigner.AssignRuns(frameTime, now)
			}
			assigned.AddFrame(batch.Schema, run, frameTime, frame)
		}
	}
	return [][]source.Batch{assigned.Batches}, nil
}

// joinRecords returns the batches of records, joined by key up to source.MaxBatchBytes. It modifies none of them.
func joinRecords(records [][]source.Batch) (joined []source.Batch) {
	if len(records) == 1 {
		return records[0]
	}
	indexes := map[batchKey]int{}
	for _, batches := range records {
		for _, batch := range batches {
			key := batchKey{batch.Schema, batch.Run}
			index, exists := indexes[key]
			if !exists || len(joined[index].Frames) >= source.MaxBatchBytes {
				index, indexes[key] = len(joined), len(joined)
				joined = append(joined, source.Batch{Schema: batch.Schema, Run: batch.Run})
			}
			joined[index].FrameCount += batch.FrameCount
			joined[index].Frames = append(joined[index].Frames, batch.Frames...)
		}
	}
	return joined
}
