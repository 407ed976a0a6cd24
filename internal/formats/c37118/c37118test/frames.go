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
	body := Pack(config.TimeBase, uint16(len(config.Stations)))
	for _, station := range config.Stations {
		body = append(body, encodeStation(frameType == c37118.TypeConfig3, station)...)
	}
	return append(body, Pack(config.DataRate)...)
}

func encodeStation(isConfig3 bool, station c37118.Station) []byte {
	encodeName := func(name string) []byte {
		if isConfig3 {
			return append([]byte{byte(len(name))}, name...)
		}
		return append([]byte(name), "                "...)[:16]
	}
	var globalID, names, scales, location []byte
	for _, phasor := range station.Phasors {
		var current uint32
		if phasor.IsCurrent {
			current = 1
		}
		names = append(names, encodeName(phasor.Name)...)
		if isConfig3 {
			scales = Pack(scales, current<<11, float32(phasor.Scale.Multiplier), float32(phasor.AngleOffset))
		} else {
			scales = Pack(scales, current<<24|uint32(phasor.Scale.Multiplier))
		}
	}
	for _, analog := range station.Analogs {
		names = append(names, encodeName(analog.Name)...)
		if isConfig3 {
			scales = Pack(scales, float32(analog.Scale.Multiplier), float32(analog.Scale.Offset))
		} else {
			scales = Pack(scales, analog.UserFactor&(1<<24-1))
		}
	}
	for _, bitNames := range station.Digitals {
		for _, name := range bitNames {
			names = append(names, encodeName(name)...)
		}
		scales = Pack(scales, uint32(math.MaxUint16))
	}
	if isConfig3 {
		globalID, location = make([]byte, 16), Pack(station.Latitude, station.Longitude, float32(0), byte('M'), uint32(0), uint32(0))
	}
	return Pack(encodeName(station.Name), station.IDCode, globalID, station.Format,
		uint16(len(station.Phasors)), uint16(len(station.Analogs)), uint16(len(station.Digitals)),
		names, scales, location, uint16((60-station.NominalFrequency)/10), station.ChangeCount)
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
