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
	// hasStoredTime means that Time comes from the state, so it is the same for every observer.
	hasStoredTime bool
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
		isNew := state.Generation != h.Generation || event.Revision > h.Revision
		if event.hasStoredTime {
			isNew = h.lacksSeal(event.ClusterEvent)
		}
		if isNew {
			h.appendEvent(event.ClusterEvent)
			hasChanged = true
		}
	}
	if hasChanged && (state.Generation != h.Generation || state.Revision > h.Revision) {
		h.Generation, h.Revision = state.Generation, state.Revision
	}
	return hasChanged
}

// lacksSeal reports whether h has no event with the node and the time of seal, and cannot have dropped one.
// A coordinator of an earlier release stores the slightly later time of its observation.
func (h *EventHistory) lacksSeal(seal series.ClusterEvent) bool {
	mayBeDropped := len(h.Events) >= MaxEventCount && seal.Time < h.Events[0].Time
	return !mayBeDropped && !slices.ContainsFunc(h.Events, func(event series.ClusterEvent) bool {
		return event.Node == seal.Node && event.Kind == seal.Kind && time.Duration(event.Time-seal.Time).Abs() < shortestQuarantine
	})
}

// AddServerEvents adds the failures and the returns of replicas and coordinators that h does not have
// from another observer. A return needs an earlier failure. It reports whether h has changed.
func (h *EventHistory) AddServerEvents(events []series.ClusterEvent) (hasChanged bool) {
	for _, event := range events {
		last := series.ClusterEvent{Kind: series.EventJoin}
		for _, stored := range h.Events {
			if stored.Node == event.Node {
				last = stored
			}
		}
		if event.Kind != last.Kind && event.Time > last.Time {
			h.appendEvent(event)
			hasChanged = true
		}
	}
	return hasChanged
}

func (h *EventHistory) appendEvent(event series.ClusterEvent) {
	if len(h.Events) == 0 || !continuesHandoff(h.Events[len(h.Events)-1], event) {
		h.Events = append(h.Events, event)
		slices.SortStableFunc(h.Events, func(a, b series.ClusterEvent) int { return cmp.Compare(a.Time, b.Time) })
		h.Events = h.Events[max(len(h.Events)-MaxEventCount, 0):]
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

// ListEvents returns the events between previous and s in the order of their revisions, by default with the time now.
func (s *State) ListEvents(previous *State, now time.Time) []Event {
	events := s.listHandoffs(previous)
	for _, journal := range s.ListMatchingJournals(func(journal *Journal) bool { return previous.Journals[journal.ID] == nil }) {
		cause := "it opened a journal in group " + journal.Group
		events = append(events, newEvent(series.EventJoin, journal, cause, journal.CreateRevision))
	}
	for _, journal := range previous.ListOpenJournals() {
		if !s.IsOpen(journal.ID) {
			events = append(events, s.describeSeal(previous, journal.ID))
		}
	}
	for index := range events {
		if !events[index].hasStoredTime {
			events[index].Time = now.UnixNano()
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Revision, b.Revision) })
	return events
}

// ListSealEvents returns the failures whose journals s still has, for an observer that has not seen them open.
func (s *State) ListSealEvents() (events []Event) {
	for _, journal := range s.ListJournals() {
		quarantine := s.Quarantines[journal.Node]
		if journal.State == Open || quarantine == nil || quarantine.Revision < journal.CreateRevision {
			continue
		}
		event := s.describeSeal(s, journal.ID)
		event.applyQuarantine(quarantine)
		events = append(events, event)
	}
	return events
}

func (e *Event) applyQuarantine(quarantine *Quarantine) {
	e.Time, e.hasStoredTime = quarantine.Start.UnixNano(), true
	e.Cause = fmt.Sprintf("%.*s", maxCauseLength, quarantine.Reason)
	e.Kind = series.EventFailure
	if quarantine.IsSuspicion {
		e.Kind = series.EventExclusion
	}
}

func newEvent(kind series.ClusterEventKind, journal *Journal, cause string, revision int64) Event {
	return Event{ClusterEvent: series.ClusterEvent{Kind: kind, Node: journal.Node, Cause: cause}, Revision: revision}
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
	case journal.Draining && slices.ContainsFunc(s.ListOpenJournals(), func(other *Journal) bool { return !other.Draining }):
		event.Cause = "it stopped before its drain was complete"
	case journal.Draining:
		event.Kind, event.Cause = series.EventLeave, "it stopped, and no node could take its ranges"
	case quarantine != nil && quarantine.Revision > previous.Revision && event.RangeCount > 0:
		event.applyQuarantine(quarantine)
	}
	return event
}
