package c37118_test

import (
	"testing"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// BenchmarkFrame checks and decodes a frame with 9 float phasors.
func BenchmarkFrame(b *testing.B) {
	config := &c37118.Config{Stations: []c37118.Station{{Format: 15, Phasors: make([]c37118.Phasor, 9)}}}
	frame := c37118.Frame{Version: 1, IDCode: 1, Body: make([]byte, config.DataBytes())}
	encoded := frame.AppendTo(nil)
	b.Run("split", func(b *testing.B) {
		for splitter := new(c37118.Splitter); b.Loop(); {
			splitter.Push(encoded, func(c37118.Frame) {})
		}
	})
	b.Run("decode", func(b *testing.B) {
		for values := []float64(nil); b.Loop(); {
			values = config.AppendValues(values[:0], frame.Body)
		}
	})
}
