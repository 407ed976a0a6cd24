package events

import (
	"slices"

	"github.com/phasordb/phasordb/series"
)

// joinWrites appends each write to the previous one with the same layout, unless one of their streams has
// a change between them. The names of the streams then cost less, the further a subscriber is behind.
func joinWrites(changes []series.Change) []series.Change {
	if !hasRepeatedLayout(changes) {
		return changes
	}
	var joined []series.Change
	// The elements of joined in openWrites have the streams in isOpen. Each is the last change of its streams.
	openWrites, isOpen := map[layoutKey]int{}, map[series.StreamID]bool{}
	for _, change := range changes {
		isWrite := change.Kind == series.PointsWritten
		if index, exists := openWrites[&change.Streams[0]]; exists && isWrite {
			joined[index].Times = append(joined[index].Times, change.Times...)
			joined[index].Values = append(joined[index].Values, change.Values...)
			continue
		}
		if slices.ContainsFunc(change.Streams, func(stream series.Stream) bool { return isOpen[stream.ID] }) {
			openWrites, isOpen = map[layoutKey]int{}, map[series.StreamID]bool{}
		}
		if isWrite {
			openWrites[&change.Streams[0]] = len(joined)
			for _, stream := range change.Streams {
				isOpen[stream.ID] = true
			}
		}
		joined = append(joined, change)
	}
	return joined
}

func hasRepeatedLayout(changes []series.Change) bool {
	isUsed := make(map[layoutKey]bool, len(changes))
	for _, change := range changes {
		isUsed[&change.Streams[0]] = true
	}
	return len(isUsed) < len(changes)
}
