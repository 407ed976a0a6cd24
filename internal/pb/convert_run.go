package pb

import "github.com/phasordb/phasordb/series"

// HasPoints reports whether a mutation of kind k has a point block.
func (k Mutation_Kind) HasPoints() bool {
	return k == Mutation_KIND_POINTS || k == Mutation_KIND_RUN_POINTS
}

// GetRunID returns the run of a mutation, or zero if it has none or a malformed one.
func (x *Mutation) GetRunID() (id series.RunID) {
	if len(x.Run) == len(id) {
		id = series.RunID(x.Run)
	}
	return id
}

// NewConflict returns the message of conflict.
func NewConflict(conflict series.Conflict) *Conflict {
	message := &Conflict{Interval: NewInterval(conflict.Interval), Count: conflict.Count, Runs: make([][]byte, len(conflict.Runs))}
	for index := range conflict.Runs {
		message.Runs[index] = conflict.Runs[index][:]
	}
	return message
}

// ToSeries is the inverse of NewConflict.
func (c *Conflict) ToSeries() series.Conflict {
	conflict := series.Conflict{Interval: c.Interval.ToSeries(), Count: c.Count, Runs: make([]series.RunID, len(c.Runs))}
	for index, run := range c.Runs {
		copy(conflict.Runs[index][:], run)
	}
	return conflict
}
