package c37118

import (
	"encoding/binary"
	"math"
)

// statusConfigChange is the bit of STAT that surrounds a configuration change.
const statusConfigChange = 1 << 10

// absentInteger marks a missing value in a signed integer field.
const absentInteger = math.MinInt16

// The scales of integer fields that the standard fixes.
var (
	integerAngleScale = Scale{Multiplier: 1, Divisor: 1e4}
	integerROCOFScale = Scale{Multiplier: 1, Divisor: 100}
)

// DataBytes returns the size of the body of a data frame.
func (c *Config) DataBytes() (size int) {
	for index := range c.Stations {
		size += c.Stations[index].countDataBytes()
	}
	return size
}

func (s *Station) countDataBytes() int {
	getWidth := func(flag Format) int {
		if s.Format&flag != 0 {
			return 4
		}
		return 2
	}
	return 2 + 2*len(s.Phasors)*getWidth(FormatFloatPhasors) + 2*getWidth(FormatFloatFrequency) +
		len(s.Analogs)*getWidth(FormatFloatAnalogs) + 2*len(s.Digitals)
}

// ListStatusOffsets returns the offset of each station's STAT word in the body of a data frame.
func (c *Config) ListStatusOffsets() []int {
	offsets := make([]int, len(c.Stations))
	for index := 1; index < len(offsets); index++ {
		offsets[index] = offsets[index-1] + c.Stations[index-1].countDataBytes()
	}
	return offsets
}

// HasChangeFlag reports whether the STAT word at the start of data has the configuration change bit.
func HasChangeFlag(data []byte) bool { return binary.BigEndian.Uint16(data)&statusConfigChange != 0 }

// AppendValues appends the values of a data frame, whose body must have the size
// c.DataBytes(). For each station they are: STAT; the magnitude and the angle in
// radians, or the real and the imaginary part, of each phasor; the frequency in
// Hz; its rate of change in Hz/s; the analogs; the digital words. Floats
// are unconverted: only integers are scaled.
func (c *Config) AppendValues(values []float64, body []byte) []float64 {
	input := &fieldReader{data: body}
	for index := range c.Stations {
		station := &c.Stations[index]
		values = append(values, float64(input.readUint16()))
		values = input.appendPhasors(values, station)
		// An integer frequency is the deviation from nominal, in mHz.
		frequencyScale := Scale{Multiplier: 1, Offset: 1000 * station.NominalFrequency, Divisor: 1000}
		isFloat := station.Format&FormatFloatFrequency != 0
		values = append(values, input.readValue(isFloat, frequencyScale), input.readValue(isFloat, integerROCOFScale))
		for index := range station.Analogs {
			values = append(values, input.readValue(station.Format&FormatFloatAnalogs != 0, station.Analogs[index].Scale))
		}
		for range station.Digitals {
			values = append(values, float64(input.readUint16()))
		}
	}
	return values
}

// readValue reads a float, which is returned unconverted, or a signed integer, which is scaled.
func (r *fieldReader) readValue(isFloat bool, integerScale Scale) float64 {
	if isFloat {
		return float64(r.readFloat32())
	}
	if value := int16(r.readUint16()); value != absentInteger {
		return integerScale.apply(float64(value))
	}
	return math.NaN()
}

func (r *fieldReader) appendPhasors(values []float64, station *Station) []float64 {
	if station.Format&FormatFloatPhasors != 0 {
		for data := r.readBytes(8 * len(station.Phasors)); len(data) >= 4; data = data[4:] {
			values = append(values, float64(math.Float32frombits(binary.BigEndian.Uint32(data))))
		}
		return values
	}
	for index := range station.Phasors {
		first, second := r.readIntegerPhasor(&station.Phasors[index], station.Format)
		values = append(values, first, second)
	}
	return values
}

func (r *fieldReader) readIntegerPhasor(phasor *Phasor, format Format) (first, second float64) {
	if format&FormatPolar != 0 {
		magnitude, angle := phasor.Scale.apply(float64(r.readUint16())), r.readValue(false, integerAngleScale)
		if math.IsNaN(angle) { // The unsigned magnitude has no marker of its own.
			return angle, angle
		}
		return magnitude, angle - phasor.AngleOffset
	}
	first, second = r.readValue(false, phasor.Scale), r.readValue(false, phasor.Scale)
	if phasor.AngleOffset == 0 {
		return first, second
	}
	sine, cosine := math.Sincos(phasor.AngleOffset)
	return first*cosine + second*sine, second*cosine - first*sine
}

func (s Scale) apply(value float64) float64 {
	return (float64(value*s.Multiplier) + s.Offset) / s.Divisor
}
