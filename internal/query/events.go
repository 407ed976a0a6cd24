package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const (
	// MaxEventExcursions bounds the excursions that a search for events holds.
	MaxEventExcursions = 500_000
	// eventExcursionBytes covers an excursion and its series.EventStream. Memory is reserved for eventExcursionStep at a time.
	eventExcursionBytes = 192
	eventExcursionStep  = 8192
	// maxMomentaryDuration is the time for which a value can be near 0 during a fault and a reclosure.
	maxMomentaryDuration = uint64(3 * time.Second)
)

type foundExcursion struct {
	series.Excursion
	streamIndex int
	nominal     float64
}

// FindEvents groups the excursions of plan.Search, and returns the events in time order.
func (e *Executor) FindEvents(ctx context.Context, plan *Plan) ([]series.Event, error) {
	result, err := e.Search(ctx, plan)
	if err != nil {
		return nil, err
	}
	var found []foundExcursion
	for part, err := range result.Parts {
		for index := 0; index < len(part.Data.Excursions) && err == nil; index++ {
			if len(found) == MaxEventExcursions {
				err = series.Errorf(series.CodeTooLarge, "the search has more than %d excursions; use a stricter threshold, fewer streams or a shorter interval", MaxEventExcursions)
			} else if len(found)%eventExcursionStep == 0 {
				err = e.ReserveMemory(ctx, eventExcursionStep*eventExcursionBytes)
			}
			found = append(found, foundExcursion{part.Data.Excursions[index], part.StreamIndex, part.Data.Nominal})
		}
		if err != nil {
			return nil, err
		}
	}
	return groupEvents(found, result.Streams, plan.Search), nil
}

// groupEvents takes the excursions in the order of their streams, which decides ties.
// An interruption would join all excursions during it, so it shares an event only with interruptions that start at about its time.
func groupEvents(found []foundExcursion, streams []series.Stream, search *series.EventSearch) []series.Event {
	slices.SortStableFunc(found, func(left, right foundExcursion) int { return cmp.Compare(left.First, right.First) })
	var interruptions []foundExcursion
	found = slices.DeleteFunc(found, func(excursion foundExcursion) bool {
		isRemoved := isInterruption(excursion, search)
		if isRemoved {
			interruptions = append(interruptions, excursion)
		}
		return isRemoved
	})
	events := slices.Concat(groupOverlaps(found, streams, search, math.MaxUint64), groupOverlaps(interruptions, streams, search, maxMomentaryDuration))
	slices.SortStableFunc(events, func(left, right series.Event) int { return cmp.Compare(left.Start, right.Start) })
	return events
}

func isInterruption(excursion foundExcursion, search *series.EventSearch) bool {
	return search.Threshold.Below && uint64(excursion.Last-excursion.First) > maxMomentaryDuration &&
		quantity.IsSwitchedOff(excursion.Extreme, selectReference(excursion, search))
}

// groupOverlaps joins the excursions of found, which is sorted, whose first maxLinkDuration nanoseconds overlap.
func groupOverlaps(found []foundExcursion, streams []series.Stream, search *series.EventSearch, maxLinkDuration uint64) (events []series.Event) {
	for len(found) > 0 {
		event, positions := series.Event{Interval: series.Interval{Start: found[0].First, End: found[0].Last + 1}}, map[int]int{}
		for linkEnd := event.Start; len(found) > 0 && found[0].First <= linkEnd; found = found[1:] {
			next := found[0]
			event.End, linkEnd = max(event.End, next.Last+1), max(linkEnd, next.First+int64(min(uint64(next.Last-next.First), maxLinkDuration)))
			added := series.EventStream{Stream: streams[next.streamIndex], Excursion: next.Excursion, Nominal: next.nominal, Depth: measureDepth(next, search)}
			position, isListed := positions[next.streamIndex]
			if !isListed {
				positions[next.streamIndex], event.Streams = len(event.Streams), append(event.Streams, added)
				continue
			}
			listed := &event.Streams[position]
			listed.Last, listed.Count = added.Last, listed.Count+added.Count
			if added.Extreme < listed.Extreme == search.Threshold.Below {
				listed.Extreme, listed.Depth = added.Extreme, added.Depth
			}
		}
		slices.SortStableFunc(event.Streams, func(left, right series.EventStream) int {
			if search.OrdersByOnset && left.First != right.First {
				return cmp.Compare(left.First, right.First)
			}
			return cmp.Compare(right.Depth, left.Depth)
		})
		events = append(events, event)
	}
	return events
}

// selectReference returns the value from which the depth of excursion is measured.
func selectReference(excursion foundExcursion, search *series.EventSearch) float64 {
	if search.Base == series.BaseOne && !math.IsInf(search.Threshold.Value, 0) {
		return search.Threshold.Value
	}
	return excursion.nominal
}

// measureDepth is negative for an excursion that stays on the other side of its nominal value.
func measureDepth(excursion foundExcursion, search *series.EventSearch) float64 {
	reference := selectReference(excursion, search)
	depth := (excursion.Extreme - reference) / cmp.Or(math.Abs(reference), 1)
	if search.Threshold.Below {
		return -depth
	}
	return depth
}
