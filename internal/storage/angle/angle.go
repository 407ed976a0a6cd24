// Package angle identifies the streams whose values wrap, and computes their circular statistics.
package angle

import (
	"math"
	"regexp"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// The size of a full turn in each unit.
const (
	DegreesPerTurn = 360
	RadiansPerTurn = 2 * math.Pi
)

// A wrapped angle can exceed its range by the rounding of its device, as in 3.1416.
const rangeMargin = 1.001

// namePattern matches the word "ang" or "angle", as in VoltageAng and VA_ANG.
var namePattern = regexp.MustCompile(`(^|[^A-Za-z])(?i:ang|angle)([^A-Za-z]|$)|Ang(le)?([^a-z]|$)`)

// isAngleName is namePattern.MatchString, but 20 times faster for most other names.
func isAngleName(name string) bool {
	return strings.Contains(strings.ToLower(name), "ang") && namePattern.MatchString(name)
}

// FindFullTurn returns the size of a full turn in unit, or 0 if that is not a unit of angles.
func FindFullTurn(unit string) float64 {
	switch strings.TrimSuffix(strings.ToLower(strings.Trim(unit, " .")), "s") {
	case "deg", "degree", "°":
		return DegreesPerTurn
	case "rad", "radian":
		return RadiansPerTurn
	default:
		return 0
	}
}

// InferFullTurn returns the period at which the values of stream wrap, or 0. An angle without a unit gets that
// of degrees. That has no effect on radians, because no two of them are more than 180 apart.
func InferFullTurn(stream series.Stream) float64 {
	unit := stream.Tags["unit"]
	if unit == "" && (stream.Tags["kind"] == "angle" || isAngleName(statusname.GetLastPart(stream))) {
		return DegreesPerTurn
	}
	return FindFullTurn(unit)
}

// Wrap returns the equivalent of value in (-fullTurn/2, fullTurn/2].
func Wrap(value, fullTurn float64) float64 {
	return value - fullTurn*math.Ceil(value/fullTurn-0.5)
}

// MayContainWrap reports whether window has wrapped angles that are more than half a turn apart.
// In any other window, the arithmetic mean minimizes the squared angular distances.
func MayContainWrap(window series.Window, fullTurn float64) bool {
	return window.Max-window.Min > fullTurn/2 && FitsRange(window, fullTurn)
}

// FitsRange reports whether the angles of window are at most limit from 0 and from each other.
func FitsRange(window series.Window, limit float64) bool {
	return max(window.Max-window.Min, window.Max, -window.Min) <= limit*rangeMargin
}

// MayContainWrapInAnyUnit is MayContainWrap for a caller that has not read the unit yet.
func MayContainWrapInAnyUnit(window series.Window) bool {
	return MayContainWrap(window, DegreesPerTurn) || MayContainWrap(window, RadiansPerTurn)
}

// VectorSum is the sum of the unit vectors of angles.
type VectorSum struct{ Sine, Cosine, Count float64 }

// AddAngles adds the finite elements of angles.
func (s *VectorSum) AddAngles(angles []float64, fullTurn float64) {
	radiansPerUnit := RadiansPerTurn / fullTurn
	for _, value := range angles {
		if summary.IsFinite(value) {
			sine, cosine := math.Sincos(value * radiansPerUnit)
			s.Sine += sine
			s.Cosine += cosine
			s.Count++
		}
	}
}

// SetStatistics gives window the circular mean and standard deviation. The mean is negative only if an angle is.
func (s *VectorSum) SetStatistics(window *series.Window, fullTurn float64) {
	unitsPerRadian := fullTurn / RadiansPerTurn
	sine, cosine := s.Sine/s.Count, s.Cosine/s.Count
	window.Mean = math.Atan2(sine, cosine) * unitsPerRadian
	if window.Mean < 0 && window.Min >= 0 {
		window.Mean += fullTurn
	}
	window.StdDev = math.Sqrt(max(-2*math.Log(math.Hypot(sine, cosine)), 0)) * unitsPerRadian
}
