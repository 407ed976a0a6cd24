package c37118_test

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestCommandMatchesKnownEncoding(t *testing.T) {
	// Wireshark dissects this frame as "data transmission on", with a correct CRC.
	if actual, expected := hex.EncodeToString(c37118.EncodeCommand(c37118.CommandStart, 7734, 1149591600)), "aa4100121e3644856030000000000002a757"; actual != expected {
		t.Fatalf("the command is %s, expected %s", actual, expected)
	}
}

// buildStream returns frames whose Seconds count from 0, and whose bodies are rich in sync bytes.
func buildStream(random *rand.Rand, frameCount, bodyBytes int) (stream []byte) {
	for index := range frameCount {
		body := make([]byte, bodyBytes)
		for offset := range body {
			body[offset] = []byte{0xAA, 0x01, 0x00, byte(random.Uint32())}[random.IntN(4)]
		}
		stream = c37118.Frame{Version: 1, IDCode: 7, Seconds: uint32(index), Body: body}.AppendTo(stream)
	}
	return stream
}

// splitInPieces returns the Seconds of the frames in stream, which it pushes in random pieces.
func splitInPieces(random *rand.Rand, stream []byte) (seconds []uint32, discardedBytes int) {
	var splitter c37118.Splitter
	for maxSize := 1 << random.IntN(10); len(stream) > 0; {
		piece := bytes.Clone(stream[:min(len(stream), 1+random.IntN(maxSize))])
		discardedBytes += splitter.Push(piece, func(frame c37118.Frame) { seconds = append(seconds, frame.Seconds) })
		stream = stream[len(piece):]
		clear(piece)
	}
	return seconds, discardedBytes + splitter.Reset()
}

func TestSplitterLosesOnlyTheDamagedFrame(t *testing.T) {
	const frameCount, frameBytes, damagedIndex = 6, 56, 2
	random := rand.New(rand.NewPCG(1, 2))
	for bitIndex := range 8 * frameBytes {
		stream := buildStream(random, frameCount, frameBytes-16)
		if actual, discardedBytes := splitInPieces(random, stream); len(actual) != frameCount || discardedBytes != 0 {
			t.Fatalf("an intact stream gave frames %v and %d discarded bytes", actual, discardedBytes)
		}
		offset := damagedIndex*frameBytes + bitIndex/8
		truncated := slices.Concat(stream[:offset], stream[(damagedIndex+1)*frameBytes:])
		stream[offset] ^= 1 << (bitIndex % 8)
		for _, damaged := range [][]byte{stream, truncated} {
			actual, discardedBytes := splitInPieces(random, damaged)
			if expected := []uint32{0, 1, 3, 4, 5}; !slices.Equal(actual, expected) || discardedBytes != len(damaged)-5*frameBytes {
				t.Fatalf("damage at bit %d gave frames %v and %d discarded bytes, expected %v", bitIndex, actual, discardedBytes, expected)
			}
		}
	}
}

// FuzzStream uses its input both as a byte stream and as the body of each frame type.
func FuzzStream(f *testing.F) {
	f.Add(buildStream(rand.New(rand.NewPCG(1, 2)), 3, 10))
	for _, example := range listExamples() {
		f.Add(example.encodeConfig())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var splitter c37118.Splitter
		var reassembler c37118.Reassembler
		var framedBytes int
		handle := func(frame c37118.Frame) { framedBytes += len(frame.AppendTo(nil)) }
		discardedBytes := splitter.Push(data[:len(data)/2], handle) + splitter.Push(data[len(data)/2:], handle) + splitter.Reset()
		if framedBytes+discardedBytes != len(data) {
			t.Fatalf("%d bytes are in frames and %d were discarded, expected %d in all", framedBytes, discardedBytes, len(data))
		}
		for fragment := range slices.Chunk(data, 5) {
			if content, err := reassembler.Add(fragment); len(content) > len(data) || content != nil && err != nil {
				t.Fatalf("Add returned %d bytes and error %v", len(content), err)
			}
		}
		for _, frameType := range []c37118.FrameType{c37118.TypeConfig2, c37118.TypeConfig3} {
			config, err := c37118.ParseConfig(frameType, data)
			if err != nil {
				continue
			}
			body, expected := make([]byte, config.DataBytes()), 0
			copy(body, data)
			for _, station := range config.Stations {
				expected += 3 + 2*len(station.Phasors) + len(station.Analogs) + len(station.Digitals)
			}
			if actual := len(config.AppendValues(nil, body)); actual != expected || len(config.ListStatusOffsets()) != len(config.Stations) {
				t.Fatalf("a data frame has %d values, expected %d", actual, expected)
			}
			new(c37118.Clock).ConvertTime(c37118.Frame{}, config.TimeBase)
		}
	})
}
