package collector

import (
	"encoding/binary"
	"fmt"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

// spoolVersion is the version of the encodings in this file, which
// docs/internals/formats/spool.md specifies.
const spoolVersion = 1

// frameHeaderBytes is the size of the time and the time quality of a buffered frame.
const frameHeaderBytes = 8 + 1

// maxBatchBytes is the size at which a batch gets no more frames, so that a burst can be spooled in parts.
const maxBatchBytes = 1 << 20

// batch is a sequence of data frames of one device under one configuration. The
// frames stay in the device's encoding, which is half the size of float64 values.
type batch struct {
	// source is the result of encodeSource: all that is needed to decode the frames.
	source     string
	frameCount int
	frames     []byte
}

func encodeSource(device Device, configType c37118.FrameType, configBody []byte) string {
	source := wire.AppendStream([]byte{spoolVersion}, newStream(device.Name, device.Tags))
	return string(wire.AppendBytes(append(source, byte(configType)), configBody))
}

// splitSource returns the arguments of encodeSource.
func splitSource(source string) (device series.Stream, configType c37118.FrameType, configBody []byte, err error) {
	decoder := wire.NewDecoder([]byte(source), spoolVersion)
	device, configType, configBody = decoder.ReadStream(), c37118.FrameType(decoder.ReadUint8()), decoder.ReadBytes()
	return device, configType, configBody, decoder.Finish()
}

func decodeSource(source string) (device series.Stream, config *c37118.Config, err error) {
	device, configType, configBody, err := splitSource(source)
	if err == nil {
		config, err = c37118.ParseConfig(configType, configBody)
	}
	return device, config, err
}

func (b *batch) countMemoryBytes() int64 {
	const batchOverheadBytes = 48
	return int64(cap(b.frames) + batchOverheadBytes)
}

// getInterval returns the shortest interval that has the times of all frames.
func (b *batch) getInterval() series.Interval {
	interval := series.Interval{Start: series.EndOfTime, End: minFrameTime}
	for index := range b.frameCount {
		frameTime := int64(binary.LittleEndian.Uint64(b.frames[index*(len(b.frames)/b.frameCount):]))
		interval = series.Interval{Start: min(interval.Start, frameTime), End: max(interval.End, frameTime+1)}
	}
	return interval
}

func (b *batch) appendFrame(time int64, frame c37118.Frame) {
	b.frames = append(append(binary.LittleEndian.AppendUint64(b.frames, uint64(time)), frame.TimeQuality), frame.Body...)
	b.frameCount++
}

// decodeFrames appends the time of each frame, and its values in the order of describeStreams.
func (b *batch) decodeFrames(config *c37118.Config, times []int64, values []float64) ([]int64, []float64) {
	size := frameHeaderBytes + config.DataBytes()
	for frames := b.frames; len(frames) >= size; frames = frames[size:] {
		times = append(times, int64(binary.LittleEndian.Uint64(frames)))
		values = config.AppendValues(append(values, float64(frames[8])), frames[frameHeaderBytes:size])
	}
	return times, values
}

// joinBatches returns one batch for each source.
func joinBatches(batches []batch) (joined []batch) {
	indexes := map[string]int{}
	for _, next := range batches {
		index, exists := indexes[next.source]
		if !exists {
			index, indexes[next.source] = len(joined), len(joined)
			joined = append(joined, batch{source: next.source})
		}
		joined[index].frameCount += next.frameCount
		joined[index].frames = append(joined[index].frames, next.frames...)
	}
	return joined
}

// encodeSpoolFile returns the contents of a file that holds batches. It reuses the memory of buffer.
func encodeSpoolFile(buffer []byte, batches []batch) []byte {
	content := binary.AppendUvarint(append(buffer[:0], spoolVersion), uint64(len(batches)))
	for _, next := range batches {
		content = wire.AppendBytes(binary.AppendUvarint(wire.AppendBytes(content, next.source), uint64(next.frameCount)), next.frames)
	}
	return wire.AppendChecksum(content, 0)
}

// decodeSpoolFile returns batches that alias content, and whose sources are valid.
func decodeSpoolFile(content []byte) ([]batch, error) {
	decoder := wire.NewCheckedDecoder(content, spoolVersion)
	batches := make([]batch, decoder.ReadCount(3))
	for index := range batches {
		next := batch{string(decoder.ReadBytes()), decoder.ReadCount(frameHeaderBytes), decoder.ReadBytes()}
		if _, config, err := decodeSource(next.source); err != nil {
			decoder.Failf("source of batch %d: %w", index, err)
		} else if expected := next.frameCount * (frameHeaderBytes + config.DataBytes()); len(next.frames) != expected {
			decoder.Failf("batch %d has %d bytes of frames, expected %d", index, len(next.frames), expected)
		}
		batches[index] = next
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorruptSpool, err)
	}
	return batches, nil
}
