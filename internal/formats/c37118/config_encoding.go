package c37118

import (
	"encoding/binary"
	"math"
)

// Config2NameBytes is the length of a name in CFG-1 and CFG-2, and Config3NameBytes is its limit in CFG-3.
const (
	Config2NameBytes = 16
	Config3NameBytes = 255
)

// unknownComponent is a reserved phasor component of CFG-3. A Phasor has none, and 0 would mean the zero sequence.
const unknownComponent = 7

// Encode returns the argument of ParseConfig that describes c. Names must fit the frame type.
func (c *Config) Encode(frameType FrameType) []byte {
	output := &fieldWriter{isConfig3: frameType == TypeConfig3}
	output.writeUint32(c.TimeBase)
	output.writeUint16(uint16(len(c.Stations)))
	for index := range c.Stations {
		output.writeStation(&c.Stations[index])
	}
	output.writeUint16(uint16(c.DataRate))
	return output.data
}

// fieldWriter appends big-endian fields.
type fieldWriter struct {
	data      []byte
	isConfig3 bool
}

func (w *fieldWriter) writeUint16(value uint16) {
	w.data = binary.BigEndian.AppendUint16(w.data, value)
}

func (w *fieldWriter) writeUint32(value uint32) {
	w.data = binary.BigEndian.AppendUint32(w.data, value)
}

func (w *fieldWriter) writeFloats(values ...float64) {
	for _, value := range values {
		w.writeUint32(math.Float32bits(float32(value)))
	}
}

func (w *fieldWriter) writeName(name string) {
	if w.isConfig3 {
		w.data = append(append(w.data, byte(len(name))), name...)
	} else {
		w.data = append(w.data, (name + "                ")[:Config2NameBytes]...)
	}
}

func (w *fieldWriter) writeStation(station *Station) {
	w.writeName(station.Name)
	w.writeUint16(station.IDCode)
	if w.isConfig3 {
		w.data = append(w.data, make([]byte, 16)...) // G_PMU_ID
	}
	for _, field := range []int{int(station.Format), len(station.Phasors), len(station.Analogs), len(station.Digitals)} {
		w.writeUint16(uint16(field))
	}
	for _, phasor := range station.Phasors {
		w.writeName(phasor.Name)
	}
	for _, analog := range station.Analogs {
		w.writeName(analog.Name)
	}
	for _, bitNames := range station.Digitals {
		for _, name := range bitNames {
			w.writeName(name)
		}
	}
	w.writeScales(station)
	if w.isConfig3 {
		w.writeFloats(float64(station.Latitude), float64(station.Longitude), math.Inf(1)) // The elevation is unknown.
		w.data = append(w.data, 'M', 0, 0, 0, 0, 0, 0, 0, 0)                              // SVC_CLASS, WINDOW, GRP_DLY
	}
	w.writeUint16(uint16((60 - station.NominalFrequency) / 10))
	w.writeUint16(station.ChangeCount)
}

func (w *fieldWriter) writeScales(station *Station) {
	for _, phasor := range station.Phasors {
		var current uint32
		if phasor.IsCurrent {
			current = 1
		}
		if w.isConfig3 {
			w.writeUint32(current<<11 | unknownComponent<<8)
			w.writeFloats(phasor.Scale.Multiplier, phasor.AngleOffset)
		} else {
			w.writeUint32(current<<24 | uint32(phasor.Scale.Multiplier))
		}
	}
	for _, analog := range station.Analogs {
		if w.isConfig3 {
			w.writeFloats(analog.Scale.Multiplier, analog.Scale.Offset)
		} else {
			w.writeUint32(uint32(analog.UserFactor) & (1<<24 - 1))
		}
	}
	for range station.Digitals {
		w.writeUint32(math.MaxUint16) // DIGUNIT: every bit is valid, and normally 0.
	}
}
