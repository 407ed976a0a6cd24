package configstore

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// splitSteps returns smaller lists that can be committed separately, or nil if there are none. The steps on a journal stay
// with those on its ranges. If steps has nothing else, the result omits half of the ranges, which the caller decides again.
func splitSteps(state *cluster.State, steps []cluster.Step) [][]cluster.Step {
	var units [][]cluster.Step
	unitIndexes := map[cluster.JournalID]int{}
	for _, step := range steps {
		id := step.GetJournalID()
		if step.Range != nil {
			id = state.Ranges[step.Range.Index].Owner
		}
		index, isListed := unitIndexes[id]
		if isIndependent := id == 0 && step.Range == nil; isIndependent || !isListed {
			index, units = len(units), append(units, nil)
			if !isIndependent {
				unitIndexes[id] = index
			}
		}
		units[index] = append(units[index], step)
	}
	if half := len(units) / 2; half > 0 {
		return [][]cluster.Step{slices.Concat(units[:half]...), slices.Concat(units[half:]...)}
	}
	ranges := slices.DeleteFunc(slices.Clone(steps), func(step cluster.Step) bool { return step.Range == nil })
	if len(ranges) < 2 {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(steps), func(step cluster.Step) bool { return step.Range != nil })
	return [][]cluster.Step{append(others, ranges[:len(ranges)/2]...)}
}
