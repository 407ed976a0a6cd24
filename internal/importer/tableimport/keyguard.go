package tableimport

import (
	"cmp"
	"fmt"
	"slices"
)

// keyGuard stops an import at a row that reveals a key column which detection missed, before
// that row is stored in the streams of another device or signal.
type keyGuard struct {
	keys []Column
	// identifiers may be keys, but had only the cell that they have in reference.
	identifiers []Column
	reference   []string
	// texts must not differ between consecutive rows with the same time.
	texts []Column
	// constants did not change in the sample while the time advanced. They must not change where it does not.
	constants []Column
	// direction is 1 if the times ascend, and -1 if they descend.
	direction int
}

// newKeyGuard returns nil if the layout has no column to check.
func newKeyGuard(layout *layout, candidates []keyCandidate, rows []timedRow) *keyGuard {
	if len(candidates) == 0 && len(layout.texts) == 0 {
		return nil
	}
	guard := &keyGuard{keys: layout.keys, texts: layout.texts, direction: 1}
	stepSum := 0
	for index := 1; index < len(rows); index++ {
		stepSum += cmp.Compare(rows[index].time, rows[index-1].time)
	}
	if stepSum < 0 {
		guard.direction = -1
	}
	for _, candidate := range candidates {
		first := slices.IndexFunc(rows, func(row timedRow) bool { return !isMissing(row.cell(candidate.index)) })
		if candidate.distinctCount == 1 && candidate.mayIdentify() && first >= 0 {
			guard.identifiers = append(guard.identifiers, candidate.Column)
			guard.reference = append(guard.reference, rows[first].cell(candidate.index))
		} else if !candidate.isAnnotation() && guard.isConstant(candidate.Column, rows) {
			guard.constants = append(guard.constants, candidate.Column)
		}
	}
	return guard
}

func (g *keyGuard) isAdvancing(previous, next timedRow) bool {
	return cmp.Compare(next.time, previous.time) == g.direction
}

// isConstant reports whether the time advances in most rows, and column changes in none of those.
func (g *keyGuard) isConstant(column Column, rows []timedRow) bool {
	advanceCount := 0
	for index := 1; index < len(rows); index++ {
		if !g.isAdvancing(rows[index-1], rows[index]) {
			continue
		}
		if rows[index-1].cell(column.index) != rows[index].cell(column.index) {
			return false
		}
		advanceCount++
	}
	return 2*advanceCount >= len(rows)
}

// checkRow compares next with the preceding row. The line of a row that does not exist is 0.
func (g *keyGuard) checkRow(previous, next timedRow) error {
	for index := range g.identifiers {
		column := &g.identifiers[index]
		if cell := next.cell(column.index); cell != g.reference[index] && !isMissing(cell) {
			return fmt.Errorf("line %d: column %q changes from %.64q to %.64q, "+
				"and is not in the stream names of the earlier rows; %s",
				next.line, column.Name, g.reference[index], cell, adviseOnKey(g.keys, column.Name))
		}
	}
	if previous.line == 0 || next.line == 0 || g.isAdvancing(previous, next) {
		return nil
	}
	isChanged := func(column Column) bool { return previous.cell(column.index) != next.cell(column.index) }
	if slices.ContainsFunc(g.keys, isChanged) {
		return nil
	}
	columns := g.constants
	if previous.time == next.time && slices.ContainsFunc(g.texts, isChanged) {
		columns = g.texts
	}
	if offset := slices.IndexFunc(columns, isChanged); offset >= 0 {
		column := columns[offset]
		return fmt.Errorf("line %d: the time does not advance and column %q changes from %.64q to %.64q, "+
			"so the rows would overwrite each other; %s",
			next.line, column.Name, previous.cell(column.index), next.cell(column.index), adviseOnKey(g.keys, column.Name))
	}
	return nil
}
