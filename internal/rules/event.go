package rules

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

const (
	raisedState  = "raised"
	clearedState = "cleared"
	staleState   = "stale" // Only in the metrics.
)

// event is a change of the state of an alarm, or its withdrawal, as the webhook receives it.
type event struct {
	// ID is the same in each repetition of the event, and in its withdrawal. A change that is found again after that has another.
	ID     string `json:"id"`
	Rule   string `json:"rule"`
	Stream string `json:"stream"`
	// State is raisedState or clearedState.
	State string    `json:"state"`
	Time  time.Time `json:"time"`
	// Value is a number, or a string if it is infinite.
	Value json.RawMessage   `json:"value"`
	Tags  map[string]string `json:"tags"`
	// IsLate marks a change that a revision has found.
	IsLate bool `json:"late,omitempty"`
	// IsRestated marks an event that is no change, but gives the present state to a receiver that keeps the last one.
	IsRestated bool `json:"restated,omitempty"`
	// ActualState is empty unless this is a withdrawal. It is then the state at Time.
	ActualState string `json:"actual_state,omitempty"`
}

func formatState(isRaised bool) string {
	if isRaised {
		return raisedState
	}
	return clearedState
}

func newEvent(alarm *instance, change transition) event {
	state := formatState(change.isRaised)
	id := fmt.Sprintf("%s-%d-%s", alarm.output.ID, change.Time, state)
	if change.generation > 0 {
		id += fmt.Sprint("-", change.generation)
	}
	return event{
		ID: id, Rule: alarm.rule.Name, Stream: alarm.output.Name, State: state,
		Time: time.Unix(0, change.Time).UTC(), Value: textformat.AppendJSONFloat(nil, change.Value), Tags: alarm.output.Tags,
	}
}

func newWithdrawal(alarm *instance, change transition, isRaised bool) event {
	created := newEvent(alarm, change)
	created.ActualState = formatState(isRaised)
	return created
}

// newRestatement returns an event with an ID of its own, because a receiver ignores a repetition.
func newRestatement(alarm *instance, change transition, now time.Time) event {
	created := newEvent(alarm, change)
	created.ID, created.IsRestated = fmt.Sprintf("%d-%s", now.UnixNano(), created.ID), true
	return created
}

// separateWithdrawals returns the changes among events, and the withdrawals. Those are applied last, so each has the latest state at its time.
func separateWithdrawals(events []event) (changes, withdrawals []event) {
	type sampleKey struct {
		stream string
		time   int64
	}
	changes, latestStates := []event{}, map[sampleKey]string{}
	for _, current := range slices.Backward(events) {
		key := sampleKey{current.Stream, current.Time.UnixNano()}
		if !current.IsRestated {
			latestStates[key] = cmp.Or(latestStates[key], current.ActualState, current.State)
		}
		if current.ActualState == "" {
			changes = append(changes, current)
		} else {
			current.ActualState = latestStates[key]
			withdrawals = append(withdrawals, current)
		}
	}
	slices.Reverse(changes)
	slices.Reverse(withdrawals)
	return changes, withdrawals
}
