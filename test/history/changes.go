package history

import (
	"fmt"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/series"
)

// ChangeQuery is an answered query of the changed intervals of a stream.
type ChangeQuery struct {
	Span
	Stream string
	// Since is the creation of the snapshot.
	Since     Span
	Intervals []series.Interval
}

func (q *ChangeQuery) String() string {
	return fmt.Sprintf("changes in [%v, %v] since the snapshot in [%v, %v]", q.Call, q.Return, q.Since.Call, q.Since.Return)
}

// covers accepts adjacent intervals.
func (q *ChangeQuery) covers(interval series.Interval) bool {
	index := sort.Search(len(q.Intervals), func(index int) bool { return q.Intervals[index].End > interval.Start })
	for ; index < len(q.Intervals) && q.Intervals[index].Start <= interval.Start; index++ {
		interval.Start = q.Intervals[index].End
	}
	return interval.Start >= interval.End
}

// checkChanges requires that a query covers each write between its snapshot and its call, and is empty without any.
func (c *streamChecker) checkChanges(query *ChangeQuery) {
	c.report.ChangeQueryCount++
	isOmitted := func(timestamp int64) bool {
		return !query.covers(series.Interval{Start: timestamp, End: timestamp + 1})
	}
	mayHaveChanged := false
	for _, write := range c.writes {
		isEarlier := write.isAcknowledged() && write.Return < query.Since.Call
		mayHaveChanged = mayHaveChanged || (!isEarlier && !write.isNotStored() && write.Call <= query.Return)
		if !write.isAcknowledged() || write.Call <= query.Since.Return || write.Return >= query.Call {
			continue
		}
		if slices.ContainsFunc(write.Points.Times, isOmitted) || (write.Deleted != nil && !query.covers(*write.Deleted)) {
			c.addViolation(KindWrongChanges, "%v omit %v", query, write)
		}
	}
	if !mayHaveChanged && len(query.Intervals) > 0 {
		c.addViolation(KindWrongChanges, "%v are %v, expected none", query, query.Intervals)
	}
}
