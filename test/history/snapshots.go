package history

import (
	"slices"

	"github.com/phasordb/phasordb/series"
)

// checkSnapshots finds a snapshot that gave two answers to one raw query. It leaves the first answer in c.reads, as a read
// that took place during the creation of its snapshot. The search for a linearization is exponential in the repetitions.
func (c *streamChecker) checkSnapshots() {
	type query struct {
		snapshot string
		interval series.Interval
	}
	firstReads := map[query]*Read{}
	c.reads = slices.DeleteFunc(c.reads, func(read *Read) (isRepetition bool) {
		if read.Snapshot == "" || read.Width != 0 {
			return false
		}
		c.report.SnapshotReadCount++
		key := query{read.Snapshot, read.Interval}
		first := firstReads[key]
		if first == nil {
			firstReads[key] = read
		} else if !slices.Equal(read.Points.Times, first.Points.Times) || !slices.Equal(read.Points.Values, first.Points.Values) {
			c.addViolation(KindSnapshotChanged, "%v of snapshot %s differs from an earlier one", read, read.Snapshot)
		}
		return first != nil
	})
}
