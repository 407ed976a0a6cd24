package rules

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// maxHistoryLength limits the transitions of an alarm that a revision can withdraw. minHistoryLength of them can be older than maxRescanAge.
const (
	maxHistoryLength = 4096
	minHistoryLength = 128
)

// transition is the sample at which an alarm is raised or cleared.
type transition struct {
	series.Point
	isRaised bool
	// generation is part of the ID of its event, unless it is 0.
	generation uint32
}

// history has transitions in time order. They alternate, and their memory is never modified.
type history []transition

// findIndex returns the number of transitions before start.
func (h history) findIndex(start int64) int {
	index, _ := slices.BinarySearchFunc(h, start, func(element transition, start int64) int { return cmp.Compare(element.Time, start) })
	return index
}

// keepGenerations returns h with the generation of each equal transition of former, and that of assign for the others.
func (h history) keepGenerations(former history, assign func(transition) transition) (updated history) {
	for _, element := range h {
		if index := former.findIndex(element.Time); index < len(former) && former[index].Time == element.Time && former[index].isRaised == element.isRaised {
			element.generation = former[index].generation
		} else {
			element = assign(element)
		}
		updated = append(updated, element)
	}
	return updated
}

// subtract returns the transitions of h for which other has none with the same time, direction and generation.
func (h history) subtract(other history) (remaining history) {
	next := 0
	for _, element := range h {
		for next < len(other) && other[next].Time < element.Time {
			next++
		}
		if next == len(other) || other[next].Time != element.Time || other[next].isRaised != element.isRaised || other[next].generation != element.generation {
			remaining = append(remaining, element)
		}
	}
	return remaining
}

// transitionRecord has the bits of the value, because JSON has no infinity.
type transitionRecord struct {
	Time       int64  `json:"time"`
	ValueBits  uint64 `json:"value_bits"`
	IsRaised   bool   `json:"is_raised,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
}

func formatHistoryPrefix(id series.StreamID) string { return id.String() + "/changes/" }

// addHistoryRecords adds the records that turn the saved history of the alarm with an ID into current.
func addHistoryRecords(records map[string]any, id series.StreamID, saved, current history) {
	if len(saved) == len(current) && (len(saved) == 0 || &saved[0] == &current[0]) {
		return
	}
	formatKey := func(element transition) string { return fmt.Sprintf("%s%019d", formatHistoryPrefix(id), element.Time) }
	for _, removed := range saved.subtract(current) {
		records[formatKey(removed)] = nil
	}
	for _, added := range current.subtract(saved) {
		records[formatKey(added)] = transitionRecord{added.Time, math.Float64bits(added.Value), added.isRaised, added.generation}
	}
}

func loadHistory(state *State, id series.StreamID) (loaded history, _ error) {
	records, err := listRecords[transitionRecord](state, formatHistoryPrefix(id))
	for _, record := range records {
		loaded = append(loaded, transition{series.Point{Time: record.Time, Value: math.Float64frombits(record.ValueBits)}, record.IsRaised, record.Generation})
	}
	return loaded, err
}
