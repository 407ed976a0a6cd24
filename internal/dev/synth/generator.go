// Package synth generates the streams of a simulated sensor fleet.
//
// Invariant: a value depends only on its channel and its frame index, so a
// checker recomputes it and stores nothing.
package synth

import "math"

// ValueModel selects the values of a fleet.
type ValueModel string

// The value models.
const (
	// ValuesFloat32 is a slow swing with noise and occasional voltage sags, rounded to float32.
	ValuesFloat32 ValueModel = "float32"
	// ValuesFloat64 is ValuesFloat32 with the remaining 29 mantissa bits random.
	ValuesFloat64 ValueModel = "float64"
	// ValuesDecimal is ValuesFloat32 rounded to three decimal digits.
	ValuesDecimal ValueModel = "decimal"
	// ValuesWalk is a float32 random walk that starts between 100 and 300, with
	// uniform steps in [-0.05, 0.05). Access to frame N costs N steps, unless it
	// follows the previous access.
	ValuesWalk ValueModel = "walk"
)

var valueModels = []ValueModel{ValuesFloat32, ValuesFloat64, ValuesDecimal, ValuesWalk}

const (
	goldenRatio = 0x9E3779B97F4A7C15
	multiplier  = 0xD6E8FEB86659FD93

	maxWalkStep = 0.05
	// Half of the periods of sagPeriodSeconds contain one sag.
	sagPeriodSeconds = 16
)

// Hash returns 64 pseudorandom bits that depend on seed and index.
func Hash(seed, index uint64) uint64 {
	bits := (seed + goldenRatio*(index+1)) * multiplier
	bits = (bits ^ bits>>32) * multiplier
	return bits ^ bits>>32
}

// Uniform returns a pseudorandom number in [0, 1) that depends on seed and index.
func Uniform(seed, index uint64) float64 { return float64(Hash(seed, index)>>11) / (1 << 53) }

// signal holds the parameters of one channel. See channelType.
type signal struct {
	seed                           uint64
	phase, phaseStep               uint32
	level, swing, ramp, noise, sag float32
}

// sample returns the value at index. Each product is converted explicitly,
// which forbids fused operations, so that every call site rounds alike.
func (s *signal) sample(index int64, sagDepth float32) float32 {
	sawtooth := float32(int32(s.phase+s.phaseStep*uint32(index))) * (1.0 / (1 << 31))
	magnitude := math.Float32frombits(math.Float32bits(sawtooth) &^ (1 << 31))
	sine := 4 * sawtooth * (1 - magnitude)
	bits := Hash(s.seed, uint64(index))
	noise := float32(int32(bits)>>1+int32(bits>>32)>>1) * (1.0 / (1 << 30))
	return s.level + float32(s.swing*sine) + float32(s.ramp*sawtooth) + float32(s.noise*noise) + float32(s.sag*sagDepth)
}

func (s *signal) walkStep(index int64) float32 {
	return float32(float32(int32(Hash(s.seed, uint64(index)))) * (maxWalkStep / (1 << 31)))
}

// Generator computes the values of channels of one fleet. It is not safe for concurrent use.
type Generator struct {
	fleet   Fleet
	signals []signal
	// walkValues holds the value of each walk before the frame at walkIndex.
	walkValues []float32
	walkIndex  int64
}

// NewGenerator returns a generator for channels, which f created.
func (f Fleet) NewGenerator(channels ...Channel) *Generator {
	generator := &Generator{fleet: f, signals: make([]signal, len(channels)), walkIndex: math.MaxInt64}
	for column, channel := range channels {
		generator.signals[column] = channel.signal
	}
	return generator
}

// Fill sets values to the frames that start at firstIndex, in frame-major
// order. len(values) is a multiple of the number of channels.
func (g *Generator) Fill(firstIndex int64, values []float64) {
	if len(values) == 0 {
		return
	}
	if g.fleet.Values == ValuesWalk {
		g.fillWalks(firstIndex, values)
	} else {
		g.fillSignals(firstIndex, values)
	}
	switch g.fleet.Values {
	case ValuesFloat64:
		g.transform(firstIndex, values, func(value float64, bits uint64) float64 {
			return math.Float64frombits(math.Float64bits(value) | bits>>35)
		})
	case ValuesDecimal:
		g.transform(firstIndex, values, func(value float64, _ uint64) float64 { return math.Round(value*1000) / 1000 })
	}
	if threshold := uint64(g.fleet.NaNFraction * (1 << 32)); threshold > 0 {
		g.transform(firstIndex, values, func(value float64, bits uint64) float64 {
			if uint64(uint32(bits)) < threshold {
				return math.Float64frombits(0x7FF8 << 48)
			}
			return value
		})
	}
}

func (g *Generator) fillSignals(index int64, values []float64) {
	var sag sagEvent
	for ; len(values) > 0; index, values = index+1, values[len(g.signals):] {
		if index >= sag.periodEnd {
			sag = g.fleet.findSag(index)
		}
		var depth float32
		if sag.start <= index && index < sag.end {
			depth = sag.depth
		}
		frame := values[:len(g.signals)]
		for column := range frame {
			frame[column] = float64(g.signals[column].sample(index, depth))
		}
	}
}

func (g *Generator) fillWalks(index int64, values []float64) {
	if index < g.walkIndex {
		g.walkValues, g.walkIndex = g.walkValues[:0], 0
		for _, signal := range g.signals {
			g.walkValues = append(g.walkValues, signal.level)
		}
	}
	frameCount := len(values) / len(g.signals)
	for column := range g.signals {
		signal, value := &g.signals[column], g.walkValues[column]
		for skipped := g.walkIndex; skipped < index; skipped++ {
			value += signal.walkStep(skipped)
		}
		for frame := range frameCount {
			value += signal.walkStep(index + int64(frame))
			values[frame*len(g.signals)+column] = float64(value)
		}
		g.walkValues[column] = value
	}
	g.walkIndex = index + int64(frameCount)
}

// transform replaces each value by a function of it and of random bits that
// are independent of its noise.
func (g *Generator) transform(index int64, values []float64, function func(value float64, bits uint64) float64) {
	for ; len(values) > 0; index, values = index+1, values[len(g.signals):] {
		for column := range g.signals {
			values[column] = function(values[column], Hash(^g.signals[column].seed, uint64(index)))
		}
	}
}

// sagEvent is a voltage sag over the frames [start, end), which all substations observe.
type sagEvent struct {
	start, end, periodEnd int64
	depth                 float32
}

// findSag returns the sag of the period that contains index. It lasts 0.1 to
// 0.6 s with a depth of 15% to 45%, or is empty.
func (f Fleet) findSag(index int64) sagEvent {
	periodFrames := sagPeriodSeconds * f.RateHz
	period := index / periodFrames
	seed, rate := Hash(f.Seed+1, uint64(period)), float64(f.RateHz)
	sag := sagEvent{periodEnd: (period + 1) * periodFrames}
	if seed&1 == 0 {
		sag.start = period*periodFrames + int64(Uniform(seed, 0)*(sagPeriodSeconds-1)*rate)
		sag.end = sag.start + int64((0.1+0.5*Uniform(seed, 1))*rate)
		sag.depth = float32(0.15 + 0.3*Uniform(seed, 2))
	}
	return sag
}
