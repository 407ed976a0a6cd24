package quantity

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// MinListedCount is the number of streams from which one listing is cheaper than a lookup of each possible status stream.
	MinListedCount = 64
	// From minLargeKeyCount streams of one placement key, a query can have many calls for that key, each of which would list all of its range.
	minLargeKeyCount = 1024
	// prefetchTimeout bounds the wait for a range that the query may not need.
	prefetchTimeout = 100 * time.Millisecond
)

// Catalog is a Source that can list streams.
type Catalog interface {
	Source
	// FindNeighbors searches the ranges of ids, or all if that is nil.
	FindNeighbors(ctx context.Context, ids []series.StreamID, filter series.StreamFilter, limit int) (streams []series.Stream, matchCount int, _ error)
}

// prefetchedCatalog answers Describe from the result of an earlier call where it can.
type prefetchedCatalog struct {
	Catalog
	// streams is complete when isFetched is closed.
	streams   map[series.StreamID]*series.Stream
	isFetched chan struct{}
}

// ListLookupIDs returns the streams that the lookup of the status stream of a stored stream has needed, apart from that itself.
func (q *Quantity) ListLookupIDs(source Source) []series.StreamID {
	stored := q.inputs[0]
	prefix, lastPart := statusname.GetFirstCandidate(stored.stream.BaseName(), stored.stream.Tags["unit"])
	if stored.status.Name == prefix+lastPart && !hasStatusColumn(stored.stream) {
		return []series.StreamID{stored.status.ID}
	}
	return ListCandidateIDs(source, stored.stream)
}

// ListCandidateIDs returns the streams that the lookup of the status stream of stream can need.
func ListCandidateIDs(source Source, stream series.Stream) (ids []series.StreamID) {
	if stream.Tags["status_stream"] == statusname.None {
		return nil
	}
	for _, name := range slices.Concat(listStatusNames(stream), listParentStatusNames(stream)) {
		ids = append(ids, source.ResolveName(name).ID)
	}
	return ids
}

// PrefetchStreams returns a catalog that describes ids in one round trip, which starts in the background.
// The tags of a stream, the status streams beside it and those above it would otherwise take one each.
func PrefetchStreams(ctx context.Context, catalog Catalog, ids []series.StreamID) Catalog {
	scheduler := catalog.GetScheduler()
	prefetched := prefetchedCatalog{catalog, make(map[series.StreamID]*series.Stream, len(ids)), make(chan struct{})}
	scheduler.Go(func() {
		defer close(prefetched.isFetched)
		ctx, cancel := scheduler.WithTimeout(ctx, prefetchTimeout)
		defer cancel()
		ids = compactIDs(ids)
		if described, err := catalog.Describe(ctx, ids); err == nil { // The query may not need a stream that fails.
			for index, id := range ids {
				prefetched.streams[id] = described[index]
			}
		}
	})
	return prefetched
}

// compactIDs returns the distinct elements of ids, in its memory.
func compactIDs(ids []series.StreamID) []series.StreamID {
	slices.SortFunc(ids, func(left, right series.StreamID) int { return bytes.Compare(left[:], right[:]) })
	return slices.Compact(ids)
}

func (c prefetchedCatalog) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	c.GetScheduler().Select(task.Channels{c.isFetched})
	streams := make([]*series.Stream, len(ids))
	for index, id := range ids {
		var isKnown bool
		if streams[index], isKnown = c.streams[id]; !isKnown {
			return c.Catalog.Describe(ctx, ids)
		}
	}
	return streams, nil
}

// FindOptionalStatusStreams is FindStatusStreams for stored streams in a query that does not refuse them.
// It returns a warning for each stream whose tags name a missing status stream.
func FindOptionalStatusStreams(ctx context.Context, catalog Catalog, stored []*Quantity) (warnings []series.Warning, _ error) {
	inputs := make([]*input, len(stored))
	for index, q := range stored {
		inputs[index] = q.inputs[0]
	}
	unresolved, err := assignUsualStatuses(ctx, catalog, inputs)
	if err == nil {
		unresolved, err = selectInputsNearStatuses(ctx, catalog, unresolved)
	}
	if err == nil {
		err = assignStatusStreams(ctx, catalog, unresolved, refuseDuplicate)
	}
	if err != nil {
		return nil, err
	}
	for _, input := range inputs {
		if !input.hasStatus() && hasStatusTag(input.stream) {
			warnings = append(warnings, newUncheckedWarning(input.stream, "the status stream that its tags name does not exist"))
		}
		if input.status.ID == input.stream.ID { // Status words are never excluded.
			input.status = series.Stream{}
		}
	}
	return warnings, nil
}

func hasStatusTag(stream series.Stream) bool {
	tag := stream.Tags["status_stream"]
	return tag != statusname.None && (tag != "" || hasStatusColumn(stream))
}

func newUncheckedWarning(stream series.Stream, reason string) series.Warning {
	message := fmt.Sprintf("the result may include flagged samples of %s: %s; set its tag status_stream to a name or to none", stream.Name, reason)
	return series.Warning{Code: series.WarningFlaggedSamples, Name: stream.Name, Message: message}
}

// getUsualStatusName returns the first possible name of the status stream of stream, in two parts, unless its tags select another.
func getUsualStatusName(stream series.Stream) (prefix, lastPart string, isUsual bool) {
	if stream.Tags["status_stream"] != "" || hasStatusColumn(stream) {
		return "", "", false
	}
	prefix, lastPart = statusname.GetFirstCandidate(stream.BaseName(), stream.Tags["unit"])
	return prefix, lastPart, true
}

// GroupByDevice returns the first of streams for each usual name of a status stream, and every stream without one.
// siblings has the indexes of the other streams for each of those. If the first HasUsualStatus, they have the same status stream.
func GroupByDevice(streams []series.Stream) (first []series.Stream, siblings [][]int) {
	positionByPrefix := map[string]int{}
	for index, stream := range streams {
		prefix, lastPart, isUsual := getUsualStatusName(stream)
		if position, isListed := positionByPrefix[prefix]; isUsual && isListed {
			siblings[position] = append(siblings[position], index)
			continue
		}
		if isUsual && stream.Name[min(len(prefix), len(stream.Name)):] != lastPart { // A status stream has none itself.
			positionByPrefix[prefix] = len(first)
		}
		first, siblings = append(first, stream), append(siblings, nil)
	}
	return first, siblings
}

// HasUsualStatus reports whether the status stream of a stored stream has its first possible name.
func (q *Quantity) HasUsualStatus() bool {
	prefix, lastPart, isUsual := getUsualStatusName(q.inputs[0].stream)
	return isUsual && q.inputs[0].status.Name == prefix+lastPart
}

// assignUsualStatuses finds the status streams that have their first possible name, with one lookup for each device. It returns the other inputs.
func assignUsualStatuses(ctx context.Context, source Source, inputs []*input) (unresolved []*input, _ error) {
	var candidates []series.Stream
	positions, positionByPrefix := slices.Repeat([]int{-1}, len(inputs)), map[string]int{}
	for index, input := range inputs {
		prefix, lastPart, isUsual := getUsualStatusName(input.stream)
		if !isUsual {
			continue
		}
		position, isListed := positionByPrefix[prefix]
		if !isListed {
			position, positionByPrefix[prefix], candidates = len(candidates), len(candidates), append(candidates, source.ResolveName(prefix+lastPart))
		}
		positions[index] = position
	}
	stored, err := source.Describe(ctx, series.ListIDs(candidates))
	if err != nil {
		return nil, err
	}
	for index, position := range positions {
		if position < 0 || stored[position] == nil {
			unresolved = append(unresolved, inputs[index])
			continue
		}
		inputs[index].status = series.Stream{ID: candidates[position].ID, Name: candidates[position].Name, Tags: stored[position].Tags}
	}
	return unresolved, nil
}

// selectInputsNearStatuses removes inputs that cannot have a status stream, because none is beside, above or below their names.
func selectInputsNearStatuses(ctx context.Context, catalog Catalog, inputs []*input) ([]*input, error) {
	if len(inputs) < MinListedCount {
		return inputs, nil
	}
	prefix := inputs[0].stream.Name
	for _, input := range inputs {
		for prefix != "" && (!strings.HasSuffix(prefix, "/") || !strings.HasPrefix(input.stream.Name, prefix)) {
			prefix, _ = path.Split(strings.TrimSuffix(prefix, "/"))
		}
	}
	var neighbors []series.StreamID // If all inputs have keys, only their ranges and listNamesBesideKey can have their status streams.
	if catalog.MayHaveOwnStatusStreams() || slices.ContainsFunc(inputs, func(i *input) bool { return measureKey(i.stream) == 0 }) {
		above := &input{stream: series.Named(prefix + "channel")}
		if err := assignStatusStreams(ctx, catalog, []*input{above}, refuseDuplicate); err != nil || above.hasStatus() || above.parentStatus.Name != "" {
			return inputs, err
		}
	} else if len(inputs) >= minLargeKeyCount && hasOnePlacementKey(inputs) {
		return inputs, nil
	} else {
		prefix = ""
		for _, input := range inputs {
			neighbors = append(neighbors, input.stream.ID)
		}
	}
	separators, hasStatusBelow := []string{"/"}, map[string]bool{}
	if slices.ContainsFunc(inputs, func(i *input) bool { return strings.Contains(i.stream.Name[len(prefix):], series.KeySeparator) }) {
		separators = append(separators, series.KeySeparator)
	}
	for _, separator := range separators {
		listed, matchCount, err := catalog.FindNeighbors(ctx, neighbors, series.StreamFilter{Prefix: prefix, Contains: separator + "stat"}, 2*len(inputs))
		if err != nil || matchCount > len(listed) {
			return inputs, err
		}
		for _, stream := range listed {
			if index := strings.LastIndex(stream.Name, separator); index >= 0 && strings.HasPrefix(strings.ToLower(stream.Name[index:]), separator+"stat") {
				hasStatusBelow[stream.Name[:index]] = true
			}
		}
	}
	besideKeys, err := findRelatedStreams(ctx, catalog, inputs, listNamesBesideKey, refuseDuplicate)
	if err != nil {
		return nil, err
	}
	var selected []*input
	for index, candidate := range inputs {
		name := candidate.stream.BaseName()
		isNear := hasStatusTag(candidate.stream) || besideKeys[index].Name != "" ||
			slices.ContainsFunc(statusname.ListKeyPrefixes(name, 0, len(name)), func(prefix string) bool {
				return hasStatusBelow[strings.TrimSuffix(prefix, series.KeySeparator)]
			})
		for ; !isNear && len(hasStatusBelow) > 0 && name != ""; name = name[:max(strings.LastIndex(name, "/"), 0)] {
			isNear = hasStatusBelow[name]
		}
		if isNear {
			selected = append(selected, candidate)
		}
	}
	return selected, nil
}

func hasOnePlacementKey(inputs []*input) bool {
	key := inputs[0].stream.Name[:measureKey(inputs[0].stream)]
	return !slices.ContainsFunc(inputs, func(i *input) bool { return !strings.HasPrefix(i.stream.Name, key) })
}

// HasStatusStream reports whether the samples of an input of q can be excluded.
func (q *Quantity) HasStatusStream() bool { return slices.ContainsFunc(q.inputs, (*input).hasStatus) }

// GetStatusStream returns the status stream of a stored stream, or nil.
func (q *Quantity) GetStatusStream() *series.Stream {
	if !q.inputs[0].hasStatus() {
		return nil
	}
	return new(q.inputs[0].status)
}

// DismissParentStatuses follows FindOptionalStatusStreams. In place of the refusal of CountExcluded,
// it returns a warning for each stream whose name does not show whether the flags of another in interval apply to it.
func (r Reader) DismissParentStatuses(ctx context.Context, stored []*Quantity, interval series.Interval) (warnings []series.Warning, _ error) {
	counts, err := r.countExcludedWords(ctx, listParentStatusIDs(stored), interval)
	for _, q := range stored {
		input := q.inputs[0]
		if counts[input.parentStatus.ID] > 0 {
			warnings = append(warnings, newUncheckedWarning(input.stream, input.parentStatus.Name+" flags samples, and may be its status stream"))
		}
		input.parentStatus = series.Stream{}
	}
	return warnings, err
}

// FindExcludedPoints reports for each of points, which belong to stored and can be nil, whether its status word excludes it.
// The result lacks the index of a point without a status word at its time.
func (r Reader) FindExcludedPoints(ctx context.Context, stored []*Quantity, points []*series.Point) (map[int]bool, error) {
	indexesByTime := map[int64][]int{}
	for index, point := range points {
		if point != nil && stored[index].HasStatusStream() {
			indexesByTime[point.Time] = append(indexesByTime[point.Time], index)
		}
	}
	words := make([][]series.Window, len(points))
	times := slices.Sorted(maps.Keys(indexesByTime))
	err := r.Source.GetScheduler().ForEach(ctx, len(times), maxConcurrentScans, func(ctx context.Context, timeIndex int) error {
		var ids []series.StreamID
		pointTime, positions := times[timeIndex], map[series.StreamID]int{}
		for _, index := range indexesByTime[pointTime] {
			id := stored[index].inputs[0].status.ID
			if _, isListed := positions[id]; !isListed {
				positions[id], ids = len(ids), append(ids, id)
			}
		}
		windows, err := r.Source.WindowsMany(ctx, ids, series.Interval{Start: pointTime, End: pointTime + 1}, 1)
		if err != nil {
			return err
		}
		for _, index := range indexesByTime[pointTime] {
			words[index] = windows[positions[stored[index].inputs[0].status.ID]]
		}
		return nil
	})
	results := map[int]bool{}
	for index, windows := range words {
		if len(windows) > 0 {
			results[index] = series.IsFlagged(windows[0].Min, r.StatusMask)
		}
	}
	return results, err
}
