// Package source defines what the receiver of any device protocol produces: batches of frames that belong to runs, and counters.
package source

import (
	"encoding/binary"
	"iter"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

const (
	// TimeBytes is the size of the little-endian time with which each frame of a Batch starts.
	TimeBytes = 8
	// MaxBatchBytes is the size at which a batch gets no more frames.
	MaxBatchBytes = 1 << 20

	schemaVersion = 1
)

// Schema is all that is needed to decode and name the frames of one device under one configuration.
// docs/internals/formats/spool.md specifies its encoding.
type Schema string

// EncodeSchema takes the name and the tags of a device, and a configuration whose encoding configType identifies.
func EncodeSchema(device series.Stream, configType byte, config []byte) Schema {
	return Schema(wire.AppendBytes(append(wire.AppendStream([]byte{schemaVersion}, device), configType), config))
}

// Decode returns the arguments of EncodeSchema.
func (s Schema) Decode() (device series.Stream, configType byte, config []byte, err error) {
	decoder := wire.NewDecoder([]byte(s), schemaVersion)
	device, configType, config = decoder.ReadStream(), decoder.ReadUint8(), decoder.ReadBytes()
	return device, configType, config, decoder.Finish()
}

// Batch is frames of one schema and run. They have equal sizes, and stay in the
// device's encoding, which is half the size of float64 values.
type Batch struct {
	Schema     Schema
	Run        series.RunID
	FrameCount int
	Frames     []byte
}

// AllFrames yields the time and the remaining bytes of each frame.
func (b *Batch) AllFrames() iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		size := len(b.Frames) / max(b.FrameCount, 1)
		for index := range b.FrameCount {
			frame := b.Frames[index*size:][:size]
			if !yield(int64(binary.LittleEndian.Uint64(frame)), frame[TimeBytes:]) {
				return
			}
		}
	}
}

// BatchList groups frames into batches, in the order of their first frames. The zero value is empty.
type BatchList struct {
	Batches []Batch
	// FirstCapacity is the initial capacity of the first batch, in bytes.
	FirstCapacity int
}

// AddFrame appends a frame that consists of frameTime and parts.
func (l *BatchList) AddFrame(schema Schema, run series.RunID, frameTime int64, parts ...[]byte) {
	batch := l.findOpenBatch(schema, run)
	batch.Frames = binary.LittleEndian.AppendUint64(batch.Frames, uint64(frameTime))
	for _, part := range parts {
		batch.Frames = append(batch.Frames, part...)
	}
	batch.FrameCount++
}

func (l *BatchList) findOpenBatch(schema Schema, run series.RunID) *Batch {
	// Reordered frames alternate between the open runs.
	for index := len(l.Batches) - 1; index >= max(0, len(l.Batches)-maxOpenRuns); index-- {
		if batch := &l.Batches[index]; batch.Run == run && batch.Schema == schema && len(batch.Frames) < MaxBatchBytes {
			return batch
		}
	}
	added := Batch{Schema: schema, Run: run}
	if len(l.Batches) == 0 {
		added.Frames = make([]byte, 0, l.FirstCapacity)
	}
	l.Batches = append(l.Batches, added)
	return &l.Batches[len(l.Batches)-1]
}

// UndecodedFrames is data frames whose configuration is unknown or suspect, or whose clock has stopped, as their device sent them.
type UndecodedFrames struct {
	// Before and After are the configuration frames around them. Either can be nil.
	Before, After []byte
	Frames        []byte
	FrameCount    int
}

// Output is what the receiver of a device has produced since its last Output.
type Output struct {
	Batches   []Batch
	Undecoded []UndecodedFrames
	// HeldLog extends, or else replaces, the content from which a new receiver restores the frames that wait for a configuration.
	HeldLog         []byte
	ReplacesHeldLog bool
}
