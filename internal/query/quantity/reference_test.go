package quantity

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func newEmptySource(batchRowCount int) memorySource {
	return memorySource{batchRowCount: batchRowCount, values: map[series.StreamID]map[int64]float64{}, streams: map[series.StreamID]series.Stream{}}
}

func (s memorySource) addStream(name string, tags map[string]string, values map[int64]float64) series.Stream {
	stream := series.Stream{ID: series.IDFromName(name), Name: name, Tags: tags}
	s.streams[stream.ID], s.values[stream.ID] = stream, values
	return stream
}

func roundFrameTime(index int, rate, resolution float64) int64 {
	return int64(math.Round(math.Round(float64(index)*1e9/rate/resolution) * resolution))
}

func collectColumns(t *testing.T, reader Reader, interval series.Interval, quantities ...*Quantity) []series.Points {
	columns := make([]series.Points, len(quantities))
	for rows, err := range reader.ScanRows(t.Context(), quantities, interval) {
		require.NoError(t, err)
		for index, cells := range rows.Columns {
			for row, rowTime := range rows.Times {
				if points := &columns[index]; cells.Present[row] {
					points.Times, points.Values = append(points.Times, rowTime), append(points.Values, cells.Values[row])
				}
			}
		}
	}
	return columns
}

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// ticksPerSecond is a multiple of the rate of every generated device.
const ticksPerSecond = 600

// referenceTerm is an expression, with its value in primary base units as a function of seconds.
type referenceTerm struct {
	text    string
	compute func(seconds float64) float64
}

type referenceDevice struct {
	magnitude, angle referenceTerm
	// storedTimes and isFlagged describe the frames that were not lost, by their tick.
	storedTimes map[int]int64
	isFlagged   map[int]bool
}

// generateDevice stores 4 s of a phasor with a random rate, time base, unit, side and calibration, and with lost and flagged frames.
func generateDevice(random *rand.Rand, source memorySource, name, unit string, delay int64) referenceDevice {
	rate, resolution := chooseOne(random, 30, 50, 60, 120), chooseOne(random, 1, 1e9/16777215, 1e3, 1e6)
	prefix, angleUnit := chooseOne(random, "", "k"), chooseOne(random, "deg", "rad")
	scale, ratio, angleOffset := chooseOne(random, 1, 2.5), chooseOne(random, 1, 120.0), chooseOne(random, 0, 0.5)
	level, speed, gapStart := 100+100*random.Float64(), 4*random.Float64()-2, random.IntN(6*rate)
	device := referenceDevice{
		magnitude:   referenceTerm{`"` + name + `/X.magnitude"`, func(seconds float64) float64 { return level + seconds }},
		angle:       referenceTerm{`"` + name + `/X.angle"`, func(seconds float64) float64 { return 3 + speed*seconds }},
		storedTimes: map[int]int64{}, isFlagged: map[int]bool{},
	}
	magnitudes, angles, statuses := map[int64]float64{}, map[int64]float64{}, map[int64]float64{}
	for index := range 4 * rate {
		if random.IntN(40) == 0 || index >= gapStart && index < gapStart+25 {
			continue
		}
		tick, seconds, frameTime := index*ticksPerSecond/rate, float64(index)/float64(rate), delay+roundFrameTime(index, float64(rate), resolution)
		device.storedTimes[tick], statuses[frameTime] = frameTime, 0
		magnitudes[frameTime] = device.magnitude.compute(seconds) / scale / ratio / map[string]float64{"": 1, "k": 1000}[prefix]
		angles[frameTime] = math.Remainder(device.angle.compute(seconds)+angleOffset, 2*math.Pi) * map[string]float64{"rad": 1, "deg": 180 / math.Pi}[angleUnit]
		if random.IntN(40) == 0 {
			device.isFlagged[tick], statuses[frameTime], magnitudes[frameTime], angles[frameTime] = true, 0x8000, 65535, 0
		}
	}
	tags := map[string]string{"unit": prefix + unit, "scale": fmt.Sprint(scale)}
	if ratio != 1 {
		tags["side"], tags["ratio"] = "secondary", fmt.Sprint(ratio)
	}
	source.addStream(name+"/X.magnitude", tags, magnitudes)
	source.addStream(name+"/X.angle", map[string]string{"unit": angleUnit, "angle_offset": fmt.Sprint(angleOffset)}, angles)
	source.addStream(name+"/status", nil, statuses)
	return device
}

// generateLinearTerm applies random operators that keep the unit of operand.
func generateLinearTerm(random *rand.Rand, operand referenceTerm) referenceTerm {
	text, factor := operand.text, 1.0
	for range random.IntN(4) {
		switch random.IntN(4) {
		case 0:
			text, factor = "-("+text+")", -factor
		case 1:
			text, factor = "1.5 * ("+text+")", 1.5*factor
		case 2:
			text, factor = "("+text+") / 4", factor/4
		default:
			text, factor = text+" - 3 * "+operand.text, factor-3
		}
	}
	return referenceTerm{text, func(seconds float64) float64 { return factor * operand.compute(seconds) }}
}

type referenceCase struct {
	source           memorySource
	voltage, current referenceDevice
	power            referenceTerm
	apparentPower    float64
}

func generateCase(random *rand.Rand) referenceCase {
	c := referenceCase{source: newEmptySource(chooseOne(random, 1, 7, 1000))}
	c.voltage, c.current = generateDevice(random, c.source, "north", "V", 0), generateDevice(random, c.source, "south", "A", 0)
	generateDevice(random, c.source, "other", "V", -random.Int64N(2e6))
	voltage, current := generateLinearTerm(random, c.voltage.magnitude), generateLinearTerm(random, c.current.magnitude)
	name := chooseOne(random, "real_power", "reactive_power")
	project := map[string]func(float64) float64{"real_power": math.Cos, "reactive_power": math.Sin}[name]
	c.power.text = fmt.Sprintf("%s(phasor(%s, %s), phasor(%s, deg(-%s)))", name, voltage.text, c.voltage.angle.text, current.text, c.current.angle.text)
	c.power.compute = func(seconds float64) float64 {
		return voltage.compute(seconds) * current.compute(seconds) * project(c.voltage.angle.compute(seconds)+c.current.angle.compute(seconds))
	}
	c.apparentPower = math.Abs(voltage.compute(0) * current.compute(0))
	return c
}

// scanPower returns the power, and requires that another column does not change its values.
func (c referenceCase) scanPower(t *testing.T, reader Reader, interval series.Interval) (series.Points, *Quantity) {
	reader.Source, reader.StatusMask = c.source, series.BadStatusMask
	power := parseQuantity(t, c.source, c.power.text)
	alone := collectColumns(t, reader, interval, power)[0]
	joined := collectColumns(t, reader, interval, parseQuantity(t, c.source, `"other/X.angle"`), parseQuantity(t, c.source, c.power.text))[1]
	require.Equal(t, alone.Values, joined.Values)
	return alone, power
}

func (c referenceCase) checkPairing(t *testing.T, tolerance time.Duration) {
	actual, power := c.scanPower(t, Reader{Tolerance: tolerance}, series.AllTime)
	var expected series.Points
	for _, tick := range slices.Sorted(maps.Keys(c.voltage.storedTimes)) {
		first := c.voltage.storedTimes[tick]
		if second, exists := c.current.storedTimes[tick]; exists && time.Duration(first-second).Abs() <= tolerance {
			expected.Times = append(expected.Times, min(first, second))
			expected.Values = append(expected.Values, c.power.compute(float64(tick)/ticksPerSecond))
			if c.voltage.isFlagged[tick] || c.current.isFlagged[tick] {
				expected.Times[len(expected.Times)-1], expected.Values = -1, expected.Values[:len(expected.Values)-1]
			}
		}
	}
	require.EqualValues(t, len(c.voltage.storedTimes)+len(c.current.storedTimes)-2*len(expected.Times), power.unpairedCount)
	require.Equal(t, slices.DeleteFunc(expected.Times, func(rowTime int64) bool { return rowTime < 0 }), actual.Times)
	require.InDeltaSlice(t, expected.Values, actual.Values, 1e-9*c.apparentPower, c.power.text)
}

// checkResampling compares the resampled power with the interpolation of that at the stored times.
func (c referenceCase) checkResampling(t *testing.T, random *rand.Rand) {
	reader := Reader{Tolerance: 600 * time.Microsecond}
	stored, _ := c.scanPower(t, reader, series.AllTime)
	reader.Resampling = &Resampling{Rate: Rate{chooseOne[int64](random, 5, 25, 30, 50, 100), 1e9}, Method: MethodLinear, MaxGap: 250 * time.Millisecond}
	actual, _ := c.scanPower(t, reader, series.AllTime)
	expected := resampleByDefinition(stored, *reader.Resampling, 0)
	require.Equal(t, expected.Times, actual.Times)
	require.InDeltaSlice(t, expected.Values, actual.Values, 1e-9*c.apparentPower)
}

func TestGeneratedQuantitiesEqualTheReference(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			c := generateCase(random)
			c.checkPairing(t, 0)
			c.checkPairing(t, 600*time.Microsecond)
			c.checkResampling(t, random)
		})
	}
}
