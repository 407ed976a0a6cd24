package quantity

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// resampleByDefinition is the short reference of Resampling. It needs a MaxGap, finite values, and times that are not rounded.
// With a fullTurn, stored is unwrapped.
func resampleByDefinition(stored series.Points, r Resampling, fullTurn float64) (rows series.Points) {
	period := r.Rate.getPeriod()
	for row := -1.0; len(stored.Times) > 0 && (row-1)*period < float64(stored.Times[len(stored.Times)-1]); row++ {
		rowTime := int64(math.Round(row * period))
		value, exists := interpolateByDefinition(stored, r, rowTime)
		first, last := int64(math.Round((row-0.5)*period)), int64(math.Round((row+0.5)*period))
		mean, weight, containsGap, touchesGap := averageByDefinition(stored, r, first, last)
		switch {
		case r.Method == MethodLowPass:
			value, exists = filterByDefinition(stored, r, rowTime)
		case r.Method == MethodMean:
			value, exists = mean, weight > 0 && (fullTurn == 0 || !containsGap)
		case r.Method == MethodAuto && weight >= 2 && fullTurn == 0:
			value, exists = mean, true
		case r.Method == MethodAuto && weight >= 2 && !touchesGap:
			if fitted, isInside := fitByDefinition(stored, r, first, last, rowTime); isInside {
				value, exists = fitted, true
			}
		}
		if filtered := suppressAliasesByDefinition(stored, r, rowTime, fullTurn != 0); r.Method == MethodAuto && !math.IsNaN(filtered) {
			value = filtered
		}
		if exists {
			rows.Times, rows.Values = append(rows.Times, rowTime), append(rows.Values, value)
		}
	}
	return rows
}

// hasGapBefore also takes the index after the last sample.
func hasGapBefore(stored series.Points, r Resampling, index int) bool {
	return index == 0 || index == len(stored.Times) || stored.Times[index]-stored.Times[index-1] > int64(r.MaxGap)
}

func interpolateByDefinition(stored series.Points, r Resampling, rowTime int64) (float64, bool) {
	index, isStored := slices.BinarySearch(stored.Times, rowTime)
	switch {
	case isStored:
		return stored.Values[index], true
	case hasGapBefore(stored, r, index):
		return 0, false
	case r.Method == MethodPrevious:
		return stored.Values[index-1], true
	}
	fraction := float64(rowTime-stored.Times[index-1]) / float64(stored.Times[index]-stored.Times[index-1])
	return stored.Values[index-1] + fraction*(stored.Values[index]-stored.Values[index-1]), true
}

func averageByDefinition(stored series.Points, r Resampling, first, last int64) (mean, totalWeight float64, containsGap, touchesGap bool) {
	for index, _ := slices.BinarySearch(stored.Times, first); index < len(stored.Times) && stored.Times[index] <= last; index++ {
		weight := 1.0
		if stored.Times[index] == first || stored.Times[index] == last {
			weight = 0.5
		}
		containsGap = containsGap || totalWeight > 0 && hasGapBefore(stored, r, index)
		touchesGap = touchesGap || hasGapBefore(stored, r, index) || hasGapBefore(stored, r, index+1)
		mean, totalWeight = mean+weight*stored.Values[index], totalWeight+weight
	}
	return mean / totalWeight, totalWeight, containsGap, touchesGap
}

// fitByDefinition returns the least-squares line through the samples from first to last at rowTime, limited to their range.
func fitByDefinition(stored series.Points, r Resampling, first, last, rowTime int64) (value float64, isInside bool) {
	start, _ := slices.BinarySearch(stored.Times, first)
	end, _ := slices.BinarySearch(stored.Times, last+1)
	samples := stored.Slice(start, end)
	average := func(compute func(offset, value float64) float64) float64 {
		terms := series.Points{Times: samples.Times}
		for index, sampleTime := range samples.Times {
			terms.Values = append(terms.Values, compute(float64(sampleTime-rowTime), samples.Values[index]))
		}
		mean, _, _, _ := averageByDefinition(terms, r, first, last)
		return mean
	}
	meanOffset, mean := average(func(x, _ float64) float64 { return x }), average(func(_, y float64) float64 { return y })
	slope := average(func(x, y float64) float64 { return (x - meanOffset) * (y - mean) }) / average(func(x, _ float64) float64 { return (x - meanOffset) * (x - meanOffset) })
	return min(max(mean-slope*meanOffset, slices.Min(samples.Values)), slices.Max(samples.Values)), stored.Times[start] <= rowTime && rowTime <= stored.Times[end-1]
}

// filterByDefinition shares the weights of the filter, whose response has a test of its own.
func filterByDefinition(stored series.Points, r Resampling, rowTime int64) (float64, bool) {
	period := r.Rate.getPeriod()
	start, _ := slices.BinarySearch(stored.Times, rowTime-int64(filterRadius*period)+1)
	end, _ := slices.BinarySearch(stored.Times, rowTime+int64(filterRadius*period))
	sum, minDistance, maxDistance := filterSum{}, math.Inf(1), 0.0
	for index := start; index <= end; index++ {
		if hasGapBefore(stored, r, index) {
			return 0, false
		}
		distance := float64(stored.Times[index] - stored.Times[index-1])
		minDistance, maxDistance, sum.reference = min(minDistance, distance), max(maxDistance, distance), stored.Values[start-1]
		sum.addSample(1, float64(stored.Times[index-1]-rowTime)/period, stored.Values[index-1])
	}
	return sum.computeValue(), minDistance <= period+1 && maxDistance <= 1.5*minDistance
}

// suppressAliasesByDefinition returns NaN for a row that MethodAuto does not filter.
func suppressAliasesByDefinition(stored series.Points, r Resampling, rowTime int64, isAngle bool) float64 {
	period := r.Rate.getPeriod()
	getDistance := func(index int) float64 { return float64(stored.Times[index] - stored.Times[index-1]) }
	startsSegment := func(index int) bool {
		return index == 0 || index == len(stored.Times) || isAngle && hasGapBefore(stored, r, index) || getDistance(index) > 1.5*period ||
			index > 1 && min(getDistance(index), getDistance(index-1)) >= 0.995*period
	}
	end, _ := slices.BinarySearch(stored.Times, rowTime)
	start := end
	for !startsSegment(start) && stored.Times[start-1] > rowTime-int64(filterRadius*period) {
		start--
	}
	for !startsSegment(end) && stored.Times[end] < rowTime+int64(filterRadius*period) {
		end++
	}
	if start == end || rowTime-stored.Times[start] < int64(2*period) || stored.Times[end-1]-rowTime < int64(2*period) {
		return math.NaN()
	}
	sum, nearValues, nearEnd := filterSum{reference: stored.Values[start]}, []float64{}, 0
	for index := start; index < end; index++ {
		sum.addSample(1, float64(stored.Times[index]-rowTime)/period, stored.Values[index])
		if index > start && stored.Times[index] > rowTime-int64(period/2) && stored.Times[index-1] < rowTime+int64(period/2) {
			nearValues, nearEnd = append(nearValues, stored.Values[index-1], stored.Values[index]), index+1
		}
	}
	span, distanceCount := float64(stored.Times[end-1]-stored.Times[start]), float64(end-start-1)
	if (span+1e6)/distanceCount >= 0.995*period || sum.filtered.weight*span/distanceCount < 0.5*period/(2*filterCutoff) {
		return math.NaN()
	}
	value, nearStart := sum.computeValue(), nearEnd-len(nearValues)/2-1
	fitStart, _ := slices.BinarySearch(stored.Times, rowTime-int64(2*period))
	fitEnd, _ := slices.BinarySearch(stored.Times, rowTime+int64(2*period)+1)
	for _, bounds := range [][2]int{{fitStart, nearEnd}, {nearStart, fitEnd}, {nearStart, nearEnd}} {
		value = limitByDefinition(stored.Slice(bounds[0], bounds[1]), rowTime, value)
	}
	return min(max(value, slices.Min(nearValues)), slices.Max(nearValues))
}

// limitByDefinition limits value to 3 standard deviations from the least-squares line through at least 4 samples.
func limitByDefinition(samples series.Points, rowTime int64, value float64) float64 {
	if len(samples.Times) < 4 {
		return value
	}
	average := func(compute func(offset, value float64) float64) (mean float64) {
		for index, sampleTime := range samples.Times {
			mean += compute(float64(sampleTime-rowTime), samples.Values[index]) / float64(len(samples.Times))
		}
		return mean
	}
	meanOffset, mean := average(func(x, _ float64) float64 { return x }), average(func(_, y float64) float64 { return y })
	slope := average(func(x, y float64) float64 { return (x - meanOffset) * (y - mean) }) / average(func(x, _ float64) float64 { return (x - meanOffset) * (x - meanOffset) })
	center := mean - slope*meanOffset
	margin := 3 * math.Sqrt(max(average(func(x, y float64) float64 { return (y - center - slope*x) * (y - center - slope*x) }),
		minResidualFraction*average(func(_, y float64) float64 { return (y - mean) * (y - mean) })))
	return min(max(value, center-margin), center+margin)
}

// phasorEnvelopes have an amplitude of about 100, and take periods of the result. Resampling the inputs of a quantity distorted each.
var phasorEnvelopes = map[string]func(periods float64) complex128{
	"reversal":    func(periods float64) complex128 { return complex(100*math.Sin(math.Pi*periods/2+0.3), 5) },
	"trip":        func(periods float64) complex128 { return complex(0.01, 100*float64(int(periods/17)%2)) },
	"angle swing": func(periods float64) complex128 { return cmplx.Rect(100+20*math.Sin(periods), math.Sin(1.5*periods)) },
	"faults": func(periods float64) complex128 {
		return complex(100, -900*math.Exp(-math.Pow(5*math.Remainder(periods-0.85, 3), 4)))
	},
	"wander": func(periods float64) complex128 { return cmplx.Rect(100+periods/10, 0.5*math.Sin(periods/10)) },
}

type resamplingCase struct {
	source     memorySource
	resampling Resampling
	// power and degrees have the true values at the times of the good frames. degrees is unwrapped.
	power, degrees series.Points
}

// generateResamplingCase stores 80 periods of a rotating current in both forms, and its voltage, with lost and flagged frames and a gap.
func generateResamplingCase(random *rand.Rand, envelope func(float64) complex128) resamplingCase {
	rates := chooseOne(random, [2]int64{120, 30}, [2]int64{60, 30}, [2]int64{50, 30}, [2]int64{60, 50}, [2]int64{30, 30}, [2]int64{30, 2}, [2]int64{5, 50})
	c := resamplingCase{source: newEmptySource(chooseOne(random, 3, 50, 1000))}
	c.resampling = Resampling{Rate: Rate{rates[1], 1e9}, MaxGap: time.Duration(3.5e9 / float64(rates[0]))}
	frameCount := int(max(80*rates[0]/rates[1], 40))
	turnsPerRow, gapStart, lossRate := chooseOne(random, 0, 0.0401, 0.3001)*min(1, float64(rates[0])/float64(rates[1])), random.IntN(frameCount), chooseOne(random, 0, 0.01, 0.1)
	values, angles := map[string]map[int64]float64{}, newUnwrapper(360)
	for frame := range frameCount {
		if frame > 0 && random.Float64() < lossRate || frame > gapStart && frame < gapStart+6 {
			continue
		}
		frameTime, periods := roundFrameTime(frame, float64(rates[0]), 1), float64(frame)*float64(rates[1])/float64(rates[0])
		voltage := cmplx.Rect(1, 2*math.Pi*turnsPerRow*periods+0.1)
		current, status := voltage*envelope(periods), 0.0
		if frame > 0 && random.Float64() < lossRate {
			current, status = 0, 0x8000
		} else {
			c.power.Times, c.power.Values = append(c.power.Times, frameTime), append(c.power.Values, real(envelope(periods)))
			c.degrees.Times, c.degrees.Values = c.power.Times, append(c.degrees.Values, angles.unwrapAngle(cmplx.Phase(current)*180/math.Pi))
		}
		for name, value := range map[string]float64{
			"V.real": real(voltage), "V.imaginary": imag(voltage), "rectangular.real": real(current), "rectangular.imaginary": imag(current),
			"polar.magnitude": cmplx.Abs(current), "polar.angle": cmplx.Phase(current), "status": status,
		} {
			if values[name] == nil {
				values[name] = map[int64]float64{}
				c.source.addStream(name, map[string]string{"unit": map[string]string{"polar.angle": "rad"}[name]}, values[name])
			}
			values[name][frameTime] = value
		}
	}
	return c
}

// requireReference compares expression, for both forms of the current, with the reference. With a fullTurn, whole turns do not count.
func (c resamplingCase) requireReference(t *testing.T, expression string, stored series.Points, fullTurn float64, isUnwrapped bool) {
	expected := resampleByDefinition(stored, c.resampling, fullTurn)
	reader := Reader{Source: c.source, StatusMask: series.BadStatusMask, Resampling: &c.resampling}
	parse := func(form string) *Quantity { return parseQuantity(t, c.source, fmt.Sprintf(expression, form)) }
	columns := collectColumns(t, reader, series.AllTime, parse("polar"), parse("rectangular"))
	require.Equal(t, expected.Times, columns[0].Times, expression)
	require.Equal(t, expected.Times, columns[1].Times, expression)
	measureError := func(actual, expected float64) float64 {
		if fullTurn == 0 || isUnwrapped {
			return actual - expected
		}
		return math.Remainder(actual-expected, fullTurn)
	}
	for index, actual := range columns[0].Values {
		require.InDelta(t, 0, measureError(actual, expected.Values[index]), 1e-5, "%s: time=%d", expression, expected.Times[index])
		require.InDelta(t, 0, measureError(actual, columns[1].Values[index]), 1e-6, "%s: time=%d", expression, expected.Times[index])
	}
	if start, end := len(expected.Times)/3, len(expected.Times)/2; start < end && !isUnwrapped { // A row does not depend on the interval.
		part := collectColumns(t, reader, series.Interval{Start: expected.Times[start], End: expected.Times[end]}, parse("polar"))[0]
		require.Equal(t, expected.Times[start:end], part.Times)
		for index, actual := range part.Values {
			require.InDelta(t, 0, measureError(actual, columns[0].Values[start+index]), 1e-9)
		}
	}
}

// requireRange checks that each row is within the range of the samples that are within half a period, or next to the row.
func (c resamplingCase) requireRange(t *testing.T) {
	reader, magnitude := Reader{Source: c.source, StatusMask: series.BadStatusMask}, parseQuantity(t, c.source, `magnitude("rectangular")`)
	stored := collectColumns(t, reader, series.AllTime, magnitude)[0]
	reader.Resampling = &c.resampling
	rows, reach := collectColumns(t, reader, series.AllTime, magnitude)[0], int64(c.resampling.Rate.getPeriod()/2)+1
	for index, rowTime := range rows.Times {
		start, _ := slices.BinarySearch(stored.Times, rowTime-reach)
		end, _ := slices.BinarySearch(stored.Times, rowTime+reach)
		samples := stored.Values[max(start-1, 0):min(end+1, len(stored.Values))]
		require.GreaterOrEqual(t, rows.Values[index], slices.Min(samples))
		require.LessOrEqual(t, rows.Values[index], slices.Max(samples))
	}
}

func TestResamplingEqualsTheReference(t *testing.T) {
	for name, envelope := range phasorEnvelopes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				c := generateResamplingCase(rand.New(rand.NewPCG(seed, uint64(len(name)))), envelope)
				for _, c.resampling.Method = range []Method{MethodAuto, MethodMean, MethodLowPass, MethodLinear, MethodPrevious} {
					t.Run(fmt.Sprintf("seed=%d,method=%d", seed, c.resampling.Method), func(t *testing.T) {
						c.requireReference(t, `real_power("V", %q)`, c.power, 0, false)
						c.requireReference(t, `angle(%q)`, c.degrees, 360, false)
						if c.resampling.Method != MethodMean { // The mean of an unwrapped angle is defined across a gap.
							c.requireReference(t, `unwrap(angle(%q))`, c.degrees, 360, true)
						}
						if c.resampling.Method != MethodLowPass {
							c.requireRange(t)
						}
					})
				}
			}
		})
	}
}
