package check

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// CompareChanges requires that actual covers each point that was first sent after since, and acknowledged before queryStart.
func (s *Stream) CompareChanges(actual []series.Interval, since, queryStart time.Time) (f Findings) {
	l, sinceOffset, queryOffset := s.Ledger, since.Sub(epoch), queryStart.Sub(epoch)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for batch, record := range l.batches {
		if record.sentAt <= sinceOffset || record.getRule(queryOffset)&isRequired == 0 {
			continue
		}
		for offset := range l.FramesPerBatch {
			timestamp := l.Clock.Time(l.FirstIndex(int64(batch)) + offset)
			covers := func(changed series.Interval) bool { return changed.Start <= timestamp && timestamp < changed.End }
			if !slices.ContainsFunc(actual, covers) {
				f.record(&f.WrongAnswers, 1, s.Stream.Name, timestamp, "the changed intervals omit the point")
			}
		}
	}
	return f
}
