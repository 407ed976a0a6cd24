package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// MaxEventCount is the length of an EventHistory.
const MaxEventCount = 200

const (
	// Consecutive handoffs with the same cause are one event if they are within handoffMergePeriod of the first.
	handoffMergePeriod = time.Minute
	maxCauseLength     = 300
	rebalancingCause   = "the coordinators rebalanced the ranges"
)

// Event is a series.ClusterEvent with the config store revision of its change.
type Event struct {
	series.ClusterEvent
	Revision int64
}

// EventHistory has the latest events, oldest first. It is advisory: no decision depends on it.
type EventHistory struct {
	// Generation and Revision identify the last state whose events were added.
	Generation uint64                `json:"generation"`
	Revision   int64                 `json:"revision"`
	Events     []series.ClusterEvent `json:"events"`
}

// AddEvents adds the events that led to state, except those that another observer has added.
// It reports whether h has changed.
func (h *EventHistory) AddEvents(events []Event, state *State) (hasChanged bool) {
	for _, event := range events {
		if state.Generation != h.Generation || event.Revision > h.Revision {
			h.appendEvent(event.ClusterEvent)
			hasChanged = true
		}
	}
	if hasChanged {
		h.Generation, h.Revision = state.Generation, state.Revision
		h.Events = h.Events[max(len(h.Events)-MaxEventCount, 0):]
	}
	return hasChanged
}

func (h *EventHistory) appendEvent(event series.ClusterEvent) {
	if len(h.Events) == 0 || !continuesHandoff(h.Events[len(h.Events)-1], event) {
		h.Events = append(h.Events, event)
		return
	}
	last := &h.Events[len(h.Events)-1]
	last.RangeCount += event.RangeCount
	if last.Node != event.Node {
		last.Node = ""
	}
}

func continuesHandoff(first, next series.ClusterEvent) bool {
	if next.Kind != series.EventHandoff || next.Cause != first.Cause || time.Duration(next.Time-first.Time) > handoffMergePeriod {
		return false
	}
	return next.Node == first.Node || next.Cause == rebalancingCause
}

// ListEvents returns the events between previous and s in the order of their revisions, with the time now.
func (s *State) ListEvents(previous *State, now time.Time) []Event {
	events := s.listHandoffs(previous)
	for _, journal := range s.ListJournals() {
		if previous.Journals[journal.ID] == nil {
			cause := "it opened a journal in group " + journal.Group
			events = append(events, newEvent(series.EventJoin, journal, cause, journal.CreateRevision))
		}
	}
	for _, journal := range previous.ListOpenJournals() {
		if !s.IsOpen(journal.ID) {
			events = append(events, s.describeSeal(previous, journal.ID))
		}
	}
	for index := range events {
		events[index].Time = now.UnixNano()
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Revision, b.Revision) })
	return events
}

func newEvent(kind series.ClusterEventKind, journal *Journal, cause string, revision int64) Event {
	return Event{series.ClusterEvent{Kind: kind, Node: journal.Node, Cause: cause}, revision}
}

// isHandedOff reports whether the range was transferred since the record before, while its owner was open.
func (s *State) isHandedOff(before *Range) bool {
	after, source := s.Ranges[before.Index], s.Journals[before.Owner]
	return after.Owner != before.Owner && source != nil && (source.State == Open || after.Revision < source.Revision)
}

// listHandoffs returns an event for each source and revision.
func (s *State) listHandoffs(previous *State) (events []Event) {
	for _, after := range s.ListChangedRanges(previous) {
		before := previous.Ranges[after.Index]
		if !s.isHandedOff(before) {
			continue
		}
		source, cause := s.Journals[before.Owner], rebalancingCause
		if source.Draining {
			cause = "it is draining"
		}
		index := slices.IndexFunc(events, func(event Event) bool { return event.Node == source.Node && event.Revision == after.Revision })
		if index < 0 {
			index = len(events)
			events = append(events, newEvent(series.EventHandoff, source, cause, after.Revision))
		}
		events[index].RangeCount++
	}
	return events
}

// describeSeal returns the event of a journal that is open in previous and not in s.
func (s *State) describeSeal(previous *State, id JournalID) Event {
	journal := cmp.Or(s.Journals[id], previous.Journals[id])
	// If the journal is already deleted, the earliest possible revision prevents a duplicate.
	revision := max(journal.Revision, previous.Revision+1)
	event := newEvent(series.EventFailure, journal, "its journal was sealed without a drain", revision)
	for _, before := range previous.Ranges {
		if before.Owner == id && !s.isHandedOff(before) {
			event.RangeCount++
		}
	}
	switch quarantine := s.Quarantines[journal.Node]; {
	case journal.Draining && event.RangeCount == 0:
		event.Kind, event.Cause = series.EventLeave, "it left after a complete drain"
	case journal.Draining:
		event.Kind, event.Cause = series.EventLeave, "it stopped before its drain was complete"
	case quarantine != nil && quarantine.Revision > previous.Revision:
		event.Cause = fmt.Sprintf("%.*s", maxCauseLength, quarantine.Reason)
		if quarantine.IsSuspicion {
			event.Kind = series.EventExclusion
		}
	}
	return event
}
