package series

import (
	"fmt"
	"time"
)

// DefaultUndoPeriod is the time for which a deletion can be undone, unless the cluster has another setting.
const DefaultUndoPeriod = 7 * 24 * time.Hour

// DeletionID identifies one deletion from one stream, including its retries.
type DeletionID uint64

func (id DeletionID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Deletion is a deletion that can be undone.
type Deletion struct {
	ID   DeletionID
	Time int64 // When its owner accepted it, in Unix nanoseconds.
	// Stream has no tags. It has no name if that is unknown.
	Stream   Stream
	Interval Interval
	// DeletesStream reports that the name and the tags were deleted too. Interval is then AllTime.
	DeletesStream bool
	// With DeletesStream, a retention rule had removed points of the stream before ExpiredBefore. It is MinTime if none had, and EndOfTime if that is unknown.
	ExpiredBefore int64
}

// DeletionFilter selects the deletions that satisfy all of its fields. The zero value selects all.
type DeletionFilter struct {
	IDs     []DeletionID
	Streams []StreamID
	// Prefix is the start of the stream's name.
	Prefix string
	// Since is the earliest Deletion.Time.
	Since int64
	// DeletesStream selects only the deletions of whole streams.
	DeletesStream bool
}
