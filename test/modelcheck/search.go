// Package modelcheck explores every interleaving of small models of the ownership protocol.
// The models are in its tests. Each is also run with one rule removed at a time, and must then fail.
package modelcheck

import "slices"

// A Visitor receives one successor of a state. violation names the invariant that the action broke, or is empty.
type Visitor[State comparable] func(action string, next State, violation string)

// Result is the outcome of a search.
type Result struct {
	StateCount int
	// Violation is empty if every reachable state was visited without one. Trace is a shortest path to it.
	Violation string
	Trace     []string
}

// Search visits the states that are reachable from initial, breadth first, until the first violation.
func Search[State comparable](initial State, expand func(State, Visitor[State])) Result {
	type discovery struct {
		state       State
		action      string
		parentIndex int
	}
	queue := []discovery{{state: initial}}
	isDiscovered := map[State]bool{initial: true}
	var result Result
	for index := 0; index < len(queue) && result.Violation == ""; index++ {
		expand(queue[index].state, func(action string, next State, violation string) {
			if violation != "" && result.Violation == "" {
				result.Violation, result.Trace = violation, []string{action}
				for ancestor := index; ancestor != 0; ancestor = queue[ancestor].parentIndex {
					result.Trace = append(result.Trace, queue[ancestor].action)
				}
				slices.Reverse(result.Trace)
			}
			if !isDiscovered[next] {
				isDiscovered[next] = true
				queue = append(queue, discovery{next, action, index})
			}
		})
	}
	result.StateCount = len(queue)
	return result
}
