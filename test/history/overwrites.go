package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout       = time.Minute // For one key.
	maxListedOperations = 16
)

// The model of an overwritten key is a register with at-least-once writes,
// because a client resends a write whose outcome it does not know:
//
//   - An acknowledged write takes effect for the last time between its call and
//     its return. Those effects are in the order of its producer.
//   - Any write may also take effect after its call, until it or a later write
//     of its producer has taken effect for the last time.
//   - A write with TakesEffectOnce has no other effect if it is acknowledged, and
//     at most one if it has failed. Failed deletions are exempt, because no read identifies them.
//   - A write that is known not to be stored never takes effect.
type registerState struct {
	cell cell
	// committed has, for each producer, the number of its last committed write.
	committed []int
	// applied has the failed writes with TakesEffectOnce that a read has returned.
	applied []*registerWrite
}

// registerWrite is a mutation, numbered from 1 within its producer.
type registerWrite struct {
	mutation
	producer, number int
	// previous is the number of the producer's preceding acknowledged write.
	previous int
}

// registerRead is an observation, with the writes that can explain it.
type registerRead struct {
	observation
	origins []*registerWrite
}

func stepRegister(stateValue, input, _ any) (bool, any) {
	state := stateValue.(registerState)
	if write, ok := input.(*registerWrite); ok {
		if state.committed[write.producer] != write.previous {
			return false, state
		}
		committed := slices.Clone(state.committed)
		committed[write.producer] = write.number
		return true, registerState{write.cell, committed, state.applied}
	}
	read := input.(*registerRead)
	next := registerState{read.cell, state.committed, state.applied}
	if state.cell == read.cell {
		return true, next
	}
	var single *registerWrite
	for _, origin := range read.origins {
		switch {
		case origin.write.Call > read.read.Return || origin.number <= state.committed[origin.producer]:
		case origin.write.TakesEffectOnce && origin.write.isAcknowledged():
		case !origin.write.TakesEffectOnce || !origin.cell.isPresent:
			return true, next
		case !slices.Contains(state.applied, origin):
			single = origin
		}
	}
	next.applied = append(slices.Clip(state.applied), single)
	return single != nil, next
}

func (s registerState) isEqual(other registerState) bool {
	return s.cell == other.cell && slices.Equal(s.committed, other.committed) && len(s.applied) == len(other.applied) &&
		!slices.ContainsFunc(s.applied, func(write *registerWrite) bool { return !slices.Contains(other.applied, write) })
}

// checkOverwrites searches for a linearization of the operations on k.
func (c *streamChecker) checkOverwrites(k *key) {
	operations, producerCount := listOperations(k)
	model := porcupine.Model{
		Init:  func() any { return registerState{committed: make([]int, producerCount)} },
		Step:  stepRegister,
		Equal: func(a, b any) bool { return a.(registerState).isEqual(b.(registerState)) },
	}
	switch porcupine.CheckOperationsTimeout(model, operations, searchTimeout) {
	case porcupine.Illegal:
		c.addViolation(KindOrder, "the operations on time %d have no linearization%s", k.time, describeConflict(model, operations))
	case porcupine.Unknown:
		c.addViolation(KindUnverified, "the search among %d operations on time %d exceeded %v", len(operations), k.time, searchTimeout)
	}
}

func listOperations(k *key) (operations []porcupine.Operation, producerCount int) {
	type producer struct{ index, writeCount, lastAcknowledged int }
	producers, origins := map[string]*producer{}, map[cell][]*registerWrite{}
	for _, m := range k.mutations {
		if m.write.isNotStored() {
			continue
		}
		p := producers[m.write.Producer]
		if p == nil {
			p = &producer{index: len(producers)}
			producers[m.write.Producer] = p
		}
		p.writeCount++
		write := &registerWrite{m, p.index, p.writeCount, p.lastAcknowledged}
		origins[m.cell] = append(origins[m.cell], write)
		if m.write.isAcknowledged() {
			p.lastAcknowledged = write.number
			operations = append(operations, porcupine.Operation{Input: write, Call: int64(m.write.Call), Return: int64(m.write.Return)})
		}
	}
	for _, o := range k.observations {
		operations = append(operations, porcupine.Operation{Input: &registerRead{o, origins[o.cell]}, Call: int64(o.read.Call), Return: int64(o.read.Return)})
	}
	return operations, len(producers)
}

// describeConflict lists the operations around the end of the longest partial linearization.
func describeConflict(model porcupine.Model, operations []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(model, operations, searchTimeout)
	var longest []int
	for _, partial := range slices.Concat(info.PartialLinearizations()...) {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	var text strings.Builder
	describe := func(prefix string, index int) {
		switch input := operations[index].Input.(type) {
		case *registerWrite:
			fmt.Fprintf(&text, "\n\t%s %v of %v", prefix, input.write, input.cell)
		case *registerRead:
			fmt.Fprintf(&text, "\n\t%s %v returned %v", prefix, input.read, input.cell)
		}
	}
	for _, index := range longest[max(0, len(longest)-maxListedOperations):] {
		describe("after", index)
	}
	blocked := -1
	for index, operation := range operations {
		if !slices.Contains(longest, index) && (blocked < 0 || operation.Return < operations[blocked].Return) {
			blocked = index
		}
	}
	if blocked >= 0 {
		describe("cannot follow:", blocked)
	}
	return text.String()
}

func (c cell) String() string {
	if !c.isPresent {
		return "no point"
	}
	return fmt.Sprint(math.Float64frombits(c.bits))
}
