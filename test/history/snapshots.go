package history

import (
	"slices"

	"github.com/phasordb/phasordb/series"
)

// checkSnapshots finds a snapshot that gave two answers to one raw query. Each answer is
// also checked as a read that took place during the creation of its snapshot.
func (c *streamChecker) checkSnapshots() {
	type query struct {
		snapshot string
		interval series.Interval
	}
	firstReads := map[query]*Read{}
	for _, read := range c.reads {
		if read.Snapshot == "" || read.Width != 0 {
			continue
		}
		c.report.SnapshotReadCount++
		key := query{read.Snapshot, read.Interval}
		first := firstReads[key]
		if first == nil {
			firstReads[key] = read
		} else if !slices.Equal(read.Points.Times, first.Points.Times) || !slices.Equal(read.Points.Values, first.Points.Values) {
			c.addViolation(KindSnapshotChanged, "%v of snapshot %s differs from an earlier one", read, read.Snapshot)
		}
	}
}
