// Package c37118test builds the frames of a simulated device, for tests.
package c37118test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// Pack returns the big-endian encoding of fixed-size values.
func Pack(values ...any) (body []byte) {
	for _, value := range values {
		var err error
		if body, err = binary.Append(body, binary.BigEndian, value); err != nil {
			panic(fmt.Sprintf("pack %#v: %v", value, err))
		}
	}
	return body
}

// EncodeConfig returns the argument of c37118.ParseConfig that describes config.
func EncodeConfig(frameType c37118.FrameType, config *c37118.Config) []byte {
	return config.Encode(frameType)
}

// BuildConfigFrames returns the frames that carry config. CFG-3 is divided into
// fragments of fragmentBytes.
func BuildConfigFrames(frameType c37118.FrameType, idCode uint16, config *c37118.Config, fragmentBytes int) []c37118.Frame {
	body := EncodeConfig(frameType, config)
	if frameType != c37118.TypeConfig3 {
		return []c37118.Frame{{Type: frameType, Version: 1, IDCode: idCode, Body: body}}
	}
	var frames []c37118.Frame
	for fragment := range slices.Chunk(body, fragmentBytes) {
		index := uint16(len(frames) + 1)
		if len(body) <= fragmentBytes {
			index = 0
		} else if int(index)*fragmentBytes >= len(body) {
			index = math.MaxUint16
		}
		frames = append(frames, c37118.Frame{Type: frameType, Version: 2, IDCode: idCode, Body: Pack(index, fragment)})
	}
	return frames
}
