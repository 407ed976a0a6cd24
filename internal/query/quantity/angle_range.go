package quantity

import (
	"go/token"
	"math"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// angleRange is the range of a term that is computed from wrapped angles. A value beyond it shows that one was stored unwrapped.
// The zero value is the range of one wrapped angle.
type angleRange struct {
	// shift is the sum of the added numbers, and extraTurns is the width of the range beyond one turn.
	shift, extraTurns float64
}

// combineAngleRanges returns the range of the result of operator.
func combineAngleRanges(operator token.Token, left, right term) angleRange {
	if operator == token.MUL && left.constant != nil {
		left, right = right, left
	}
	switch apply, first, second := operators[operator], left.angleRange, right.angleRange; {
	case operator == token.ADD || operator == token.SUB:
		return angleRange{apply(first.shift, second.shift), first.extraTurns + second.extraTurns + 1}
	case right.constant != nil:
		return angleRange{apply(first.shift, *right.constant), math.Abs(apply(1+first.extraTurns, *right.constant)) - 1}
	default:
		return angleRange{}
	}
}

// mayContainWrap is angle.MayContainWrap for a window of the term. hasJump says that two consecutive values are over half a turn apart.
func (r angleRange) mayContainWrap(window series.Window, fullTurn float64, hasJump bool) bool {
	if hasJump && angle.MayContainWrap(window, fullTurn) { // The shift can undo one of the stored range.
		return true
	}
	window.Min, window.Max = window.Min-r.shift, window.Max-r.shift
	return angle.MayContainWrap(window, fullTurn) || hasJump && angle.FitsRange(window, (1+r.extraTurns)*fullTurn)
}
