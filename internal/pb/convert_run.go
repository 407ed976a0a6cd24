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
