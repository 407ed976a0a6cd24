// Package testframes builds the frames of the device that the tests of the collector's packages share.
package testframes

import (
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

// The properties of the device.
const (
	IDCode      = 7
	Rate        = 50
	FirstSecond = 1_700_000_000
	// ChangeBit is the configuration change bit of STAT.
	ChangeBit = 1 << 10
)

// BuildConfig returns one station with integer polar phasors, whose magnitudes have the factor scale.
func BuildConfig(scale float64, phasorNames ...string) *c37118.Config {
	station := c37118.Station{Name: "PMU", IDCode: 1, Format: c37118.FormatPolar, NominalFrequency: 50}
	for _, name := range phasorNames {
		station.Phasors = append(station.Phasors, c37118.Phasor{Name: name, Scale: c37118.Scale{Multiplier: scale * 1e5}})
	}
	return &c37118.Config{TimeBase: 1e6, DataRate: Rate, Stations: []c37118.Station{station}}
}

// EncodeConfig returns the configuration frames of config.
func EncodeConfig(frameType c37118.FrameType, idCode uint16, config *c37118.Config) (stream []byte) {
	for _, frame := range c37118test.BuildConfigFrames(frameType, idCode, config, 40) {
		stream = frame.AppendTo(stream)
	}
	return stream
}

// GetTime returns the time of the frame with index.
func GetTime(index int) int64 { return FirstSecond*1e9 + int64(index)*1e9/Rate }

// EncodeData returns the frames [start, end). The first magnitude of each is its index.
func EncodeData(idCode uint16, config *c37118.Config, status uint16, start, end int) (stream []byte) {
	for index := start; index < end; index++ {
		body := make([]byte, config.DataBytes())
		copy(body, c37118test.Pack(status, uint16(index)))
		stream = c37118.Frame{
			Version: 1, IDCode: idCode, Seconds: uint32(FirstSecond + index/Rate), Fraction: uint32(index % Rate * 1e6 / Rate), Body: body,
		}.AppendTo(stream)
	}
	return stream
}
