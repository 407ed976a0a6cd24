package subscription

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/stamp"
)

// partCount is the number of consecutive stamps of a write. Each stands for an equal share
// of its frames, so a cursor can advance within a large write. The last is that of the entry.
const partCount = 16

func (e logEntry) getPartStamp(completedCount int) stamp.Stamp {
	return stamp.Stamp{EpochSum: e.stamp.EpochSum, Time: e.stamp.Time - int64(partCount-completedCount)}
}

// countParts returns the number of parts whose stamps are at most position.
func (e logEntry) countParts(position stamp.Stamp) int {
	switch {
	case !position.Before(e.stamp):
		return partCount
	case !e.Kind.HasPoints() || position.Before(e.getPartStamp(1)):
		return 0
	}
	return partCount - int(e.stamp.Time-position.Time)
}

// takeParts returns the parts of entry that follow the position of group, up to end and to about PagePoints selected points.
// The result has the stamp of its last part.
func (s *sender) takeParts(group *rangeGroup, entry logEntry, end stamp.Stamp) (_ logEntry, hasFrames bool, _ error) {
	if !entry.Kind.HasPoints() {
		return entry, true, nil
	}
	first, last := entry.countParts(group.position), entry.countParts(end)
	columnCount := len(entry.Columns.ListIDs())
	if pointCount, _ := batch.Measure(entry.Points, columnCount); pointCount > int64(s.Limits.PagePoints) {
		selectedPoints := int(pointCount) / columnCount * len(s.builder.getProjection(entry.Columns, group.selected).streams)
		last = min(last, first+max(partCount*s.Limits.PagePoints/max(selectedPoints, 1), 1))
	}
	if last-first == partCount {
		return entry, true, nil
	}
	block := &s.builder.block
	if err := block.Parse(entry.Points, columnCount); err != nil {
		return entry, false, err
	}
	entry.stamp = entry.getPartStamp(last)
	startFrame, endFrame := first*len(block.Times)/partCount, last*len(block.Times)/partCount
	if startFrame == endFrame {
		return entry, false, nil
	}
	columns := make([]int32, columnCount)
	for index := range columns {
		columns[index] = int32(index)
	}
	points := batch.Encode(block.Frames().Slice(startFrame, endFrame), columns)
	entry.Mutation.Mutation = &pb.Mutation{Kind: entry.Kind, Points: points, Run: entry.Run}
	return entry, true, nil
}
