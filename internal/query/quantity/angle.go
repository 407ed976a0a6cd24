package quantity

import (
	"math"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// MayWrapInRadians reports whether window may contain a wrap if its values are radians.
func MayWrapInRadians(window series.Window) bool {
	return angle.MayContainWrap(window, angle.RadiansPerTurn)
}

// unwrapper removes the wraps from a sequence of angles. With a fullTurn of 0, it changes no value.
type unwrapper struct {
	fullTurn, previous, turnCount float64
	// hasWrapped says that the sequence had a wrap, and isSigned that a negative angle was next to the last one.
	hasWrapped, isSigned bool
}

func newUnwrapper(fullTurn float64) *unwrapper {
	return &unwrapper{fullTurn: fullTurn, previous: math.NaN()}
}

// unwrapAngle adds whole turns to value, so that it is within half a turn of the previous finite result.
func (u *unwrapper) unwrapAngle(value float64) float64 {
	if u.fullTurn == 0 || !summary.IsFinite(value) {
		return value
	}
	if step := value - u.previous; math.Abs(step) > u.fullTurn/2 {
		u.turnCount -= math.Round(step / u.fullTurn)
		u.hasWrapped = true
		u.isSigned = min(value, u.previous) < 0
	}
	u.previous = value
	return value + u.turnCount*u.fullTurn
}

// rewrapAngle returns an unwrapped value to the range of the sequence.
func (u *unwrapper) rewrapAngle(value float64) float64 {
	if !u.hasWrapped {
		return value
	}
	value = angle.Wrap(value, u.fullTurn)
	if value < 0 && !u.isSigned {
		value += u.fullTurn
	}
	return value
}
