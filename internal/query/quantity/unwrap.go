package quantity

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/series"
)

func buildUnwrap(arguments []term) (term, error) {
	operand := arguments[0]
	fullTurn, err := requireAngle(operand)
	angles := newUnwrapper(fullTurn)
	return term{unit: operand.unit, isUnwrapped: true, unwrapper: angles, computeReals: mapKernel(operand.computeReals, angles.unwrapAngle)}, err
}

// HasState reports whether the values of q depend on the start of its scan.
func (q *Quantity) HasState() bool { return len(q.unwrappers) > 0 }

// subtractMarginTurns precedes a scan that starts with margin. Each call of unwrap() then has no added turn at the end of margin.
func (r Reader) subtractMarginTurns(ctx context.Context, quantities []*Quantity, margin series.Interval) error {
	quantities = slices.DeleteFunc(slices.Clone(quantities), func(q *Quantity) bool { return !q.HasState() })
	if len(quantities) == 0 {
		return nil
	}
	for _, err := range r.scanStoredRows(ctx, newInputTable(quantities, margin), margin) {
		if err != nil {
			return err
		}
	}
	for _, q := range quantities {
		for _, angles := range q.unwrappers {
			turnCount := angles.turnCount
			*angles = *newUnwrapper(angles.fullTurn)
			angles.turnCount = -turnCount
		}
	}
	return nil
}

// saveTurnCounts precedes a second scan that continues the first. After restore, the first can continue too.
func saveTurnCounts(quantities []*Quantity) (restore func()) {
	saved := map[*unwrapper]unwrapper{}
	for _, q := range quantities {
		for _, angles := range q.unwrappers {
			saved[angles] = *angles
		}
	}
	return func() {
		for angles, state := range saved {
			*angles = state
		}
	}
}
