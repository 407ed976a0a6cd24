package quantity

import (
	"math"
	"path"
	"regexp"
	"strings"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	degreesPerTurn = 360
	radiansPerTurn = 2 * math.Pi
	// A wrapped angle can exceed its range by the rounding of its device, as in 3.1416.
	rangeMargin = 1.001
)

// angleNamePattern matches the word "ang" or "angle", as in VoltageAng and VA_ANG.
var angleNamePattern = regexp.MustCompile(`(^|[^A-Za-z])(?i:ang|angle)([^A-Za-z]|$)|Ang(le)?([^a-z]|$)`)

// findFullTurn returns the size of a full turn in unit, or 0 if that is not a unit of angles.
func findFullTurn(unit string) float64 {
	switch strings.ToLower(unit) {
	case "deg", "degree", "degrees", "°":
		return degreesPerTurn
	case "rad", "radian", "radians":
		return radiansPerTurn
	default:
		return 0
	}
}

// inferFullTurn returns the period at which the values of stream wrap, or 0. An angle without a unit gets that
// of degrees. That has no effect on radians, because no two of them are more than 180 apart.
func inferFullTurn(stream series.Stream) float64 {
	unit := stream.Tags["unit"]
	if unit == "" && (stream.Tags["kind"] == "angle" || angleNamePattern.MatchString(path.Base(stream.Name))) {
		return degreesPerTurn
	}
	return findFullTurn(unit)
}

// wrapAngle returns the equivalent of angle in (-fullTurn/2, fullTurn/2].
func wrapAngle(angle, fullTurn float64) float64 {
	return angle - fullTurn*math.Ceil(angle/fullTurn-0.5)
}

// newUnwrapper returns a function that adds whole turns to each angle of a sequence, so that
// it is within half a turn of the previous finite one.
func newUnwrapper(fullTurn float64) func(float64) float64 {
	previous, turnCount := math.NaN(), 0.0
	return func(angle float64) float64 {
		if !summary.IsFinite(angle) {
			return angle
		}
		if step := angle - previous; math.Abs(step) > fullTurn/2 {
			turnCount -= math.Round(step / fullTurn)
		}
		previous = angle
		return angle + turnCount*fullTurn
	}
}

// mayContainWrap reports whether window has wrapped angles that are more than half a turn apart.
// In any other window, the arithmetic mean minimizes the squared angular distances.
func mayContainWrap(window series.Window, fullTurn float64) bool {
	span := window.Max - window.Min
	return span > fullTurn/2 && max(span, window.Max, -window.Min) <= fullTurn*rangeMargin
}

// MayContainWrap reports whether the mean of window would need a correction if its values were angles.
func MayContainWrap(window series.Window) bool {
	return mayContainWrap(window, degreesPerTurn) || mayContainWrap(window, radiansPerTurn)
}

// vectorSum is the sum of the unit vectors of angles.
type vectorSum struct{ sine, cosine, count float64 }

func (s *vectorSum) addAngles(angles []float64, fullTurn float64) {
	radiansPerUnit := radiansPerTurn / fullTurn
	for _, angle := range angles {
		if summary.IsFinite(angle) {
			sine, cosine := math.Sincos(angle * radiansPerUnit)
			s.sine += sine
			s.cosine += cosine
			s.count++
		}
	}
}

// setStatistics gives window the circular mean and standard deviation. The mean is negative only if an angle is.
func (s *vectorSum) setStatistics(window *series.Window, fullTurn float64) {
	unitsPerRadian := fullTurn / radiansPerTurn
	sine, cosine := s.sine/s.count, s.cosine/s.count
	window.Mean = math.Atan2(sine, cosine) * unitsPerRadian
	if window.Mean < 0 && window.Min >= 0 {
		window.Mean += fullTurn
	}
	window.StdDev = math.Sqrt(max(-2*math.Log(math.Hypot(sine, cosine)), 0)) * unitsPerRadian
}
