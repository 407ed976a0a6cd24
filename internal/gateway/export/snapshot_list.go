package export

import "github.com/phasordb/phasordb/series"

// maxMeasuredStreams bounds the work of a list of snapshots that is measured by default.
const maxMeasuredStreams = 50_000

// IsQuickToMeasure reports whether a list measures snapshots without an explicit request.
func IsQuickToMeasure(snapshots []series.Snapshot) bool {
	var streamCount uint64
	for _, snapshot := range snapshots {
		if !snapshot.IsPartial {
			streamCount += snapshot.Cost.StreamCount
		}
	}
	return streamCount <= maxMeasuredStreams
}
