package c37118_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"testing"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

// example is a station with one phasor, analog and digital word, and a data frame of it.
type example struct {
	name      string
	frameType c37118.FrameType
	format    c37118.Format
	phasor    c37118.Phasor
	analog    c37118.Analog
	data      []byte
	expected  []float64
}

func (e example) buildConfig() *c37118.Config {
	e.phasor.Name, e.analog.Name = "Phasor channel A", "Analog channel A"
	station := c37118.Station{
		Name: "Station number 1", IDCode: 9, Format: e.format, NominalFrequency: 50, Latitude: 37.5, Longitude: -122.25,
		Phasors: []c37118.Phasor{e.phasor}, Analogs: []c37118.Analog{e.analog}, Digitals: make([][16]string, 1),
	}
	for bit := range 16 {
		station.Digitals[0][bit] = fmt.Sprintf("Breaker number%02d", bit)
	}
	if e.frameType == c37118.TypeConfig2 {
		station.Latitude, station.Longitude = float32(math.Inf(1)), float32(math.Inf(1))
	}
	return &c37118.Config{TimeBase: 1e6, DataRate: -5, Stations: []c37118.Station{station}}
}

func (e example) encodeConfig() []byte { return c37118test.EncodeConfig(e.frameType, e.buildConfig()) }

func listExamples() []example {
	const status, digital, absent = uint16(0x8801), uint16(0xF001), int16(math.MinInt16)
	identity, unit := c37118.Scale{Multiplier: 1, Divisor: 1}, c37118.Scale{Multiplier: 915527, Divisor: 1e5}
	allFloat := c37118.FormatFloatPhasors | c37118.FormatFloatAnalogs | c37118.FormatFloatFrequency
	nan, negativeZero := math.NaN(), math.Copysign(0, -1)
	return []example{
		{
			"integer rectangular", c37118.TypeConfig2, 0, c37118.Phasor{Scale: unit}, c37118.Analog{Scale: identity, UserFactor: -3},
			c37118test.Pack(status, []int16{-7318, 12676, -25, -150, -7}, digital),
			[]float64{0x8801, -66998.26586, 116052.20252, 49.975, -1.5, -7, 0xF001},
		},
		{
			"integer polar with a magnitude above 32767", c37118.TypeConfig2, c37118.FormatPolar, c37118.Phasor{Scale: unit, IsCurrent: true}, c37118.Analog{Scale: identity},
			c37118test.Pack(status, uint16(40000), []int16{-31416, 2500, 1, 100}, digital),
			[]float64{0x8801, 366210.8, -3.1416, 52.5, 0.01, 100, 0xF001},
		},
		{
			"absent integers", c37118.TypeConfig2, c37118.FormatPolar, c37118.Phasor{Scale: unit}, c37118.Analog{Scale: identity},
			c37118test.Pack(status, []int16{0, absent, absent, absent, absent}, digital),
			[]float64{0x8801, nan, nan, nan, nan, nan, 0xF001},
		},
		{
			"floats are unconverted", c37118.TypeConfig2, allFloat | c37118.FormatPolar, c37118.Phasor{Scale: identity}, c37118.Analog{Scale: identity},
			c37118test.Pack(status, []float32{0.1, float32(negativeZero), 49.5, float32(nan), float32(negativeZero)}, digital),
			[]float64{0x8801, float64(float32(0.1)), negativeZero, 49.5, nan, negativeZero, 0xF001},
		},
		{
			"CFG-3 polar scale and offsets", c37118.TypeConfig3, c37118.FormatPolar | c37118.FormatFloatFrequency,
			c37118.Phasor{Scale: c37118.Scale{Multiplier: 2.5, Divisor: 1}, AngleOffset: 0.25, IsCurrent: true},
			c37118.Analog{Scale: c37118.Scale{Multiplier: 0.5, Offset: 10, Divisor: 1}},
			c37118test.Pack(status, []int16{100, 10000}, []float32{50.25, 0.5}, int16(-4), digital),
			[]float64{0x8801, 250, 0.75, 50.25, 0.5, 8, 0xF001},
		},
		{
			"CFG-3 rectangular rotation", c37118.TypeConfig3, allFloat &^ c37118.FormatFloatPhasors,
			c37118.Phasor{Scale: identity, AngleOffset: 0.5}, c37118.Analog{Scale: c37118.Scale{Multiplier: 3, Divisor: 1}},
			c37118test.Pack(status, []int16{0, 2}, []float32{50, 0, 1}, digital),
			[]float64{0x8801, 2 * math.Sin(0.5), 2 * math.Cos(0.5), 50, 0, 1, 0xF001},
		},
	}
}

func TestEveryFormatDecodesToEngineeringUnits(t *testing.T) {
	for _, example := range listExamples() {
		config, err := c37118.ParseConfig(example.frameType, example.encodeConfig())
		if expected := example.buildConfig(); err != nil || !reflect.DeepEqual(config, expected) {
			t.Fatalf("%s: ParseConfig returned %+v and %v, expected %+v", example.name, config, err, expected)
		}
		if config.DataBytes() != len(example.data) {
			t.Fatalf("%s: DataBytes is %d, expected %d", example.name, config.DataBytes(), len(example.data))
		}
		// The text distinguishes all float64 values except NaNs.
		if actual := config.AppendValues(nil, example.data); fmt.Sprint(actual) != fmt.Sprint(example.expected) {
			t.Errorf("%s: the values are %v, expected %v", example.name, actual, example.expected)
		}
	}
}

func TestMalformedConfigIsRejected(t *testing.T) {
	for _, example := range listExamples() {
		body := example.encodeConfig()
		malformed := [][]byte{append(bytes.Clone(body), 0), append(make([]byte, 4), body[4:]...), c37118test.Pack(uint32(1e6), uint16(0), int16(30))}
		for size := range body {
			malformed = append(malformed, body[:size])
		}
		for _, body := range malformed {
			if _, err := c37118.ParseConfig(example.frameType, body); err == nil {
				t.Fatalf("%s: ParseConfig accepted %x", example.name, body)
			}
		}
	}
}

func TestReassemblerRejectsMissingFragmentAndRecovers(t *testing.T) {
	example := listExamples()[4]
	frames := c37118test.BuildConfigFrames(c37118.TypeConfig3, 1, example.buildConfig(), 90)
	var reassembler c37118.Reassembler
	for _, missingIndex := range []int{-1, 0, -1, 1, -1, len(frames) - 1, -1} {
		var actual []byte
		for index, frame := range frames {
			if index != missingIndex {
				actual, _ = reassembler.Add(frame.Body)
			}
		}
		if missingIndex < 0 && !bytes.Equal(actual, example.encodeConfig()) || missingIndex >= 0 && actual != nil {
			t.Fatalf("with missingIndex=%d of %d fragments, the result has %d bytes", missingIndex, len(frames), len(actual))
		}
	}
}
