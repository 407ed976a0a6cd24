package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// PromisedMaxStall is the longest guaranteed delay of an operation outside an outage.
const PromisedMaxStall = 30 * time.Second

const (
	maxListedViolations = 5 // For each kind.
	never               = time.Duration(math.MaxInt64)
)

// streamChecker checks the operations of one stream.
type streamChecker struct {
	report *Report
	name   string
	writes []*Write
	reads  []*Read // Those that were answered.
	keys   []key   // Ordered by time.
}

// Check returns the violations in history. An operation that takes longer than
// maxStall is one, unless maxStall is 0.
func Check(history *History, maxStall time.Duration) *Report {
	report := &Report{ViolationCounts: map[Kind]int{}}
	checkers := map[string]*streamChecker{}
	getChecker := func(name string) *streamChecker {
		if checkers[name] == nil {
			checkers[name] = &streamChecker{report: report, name: name}
		}
		return checkers[name]
	}
	checkProgress := func(c *streamChecker, operation fmt.Stringer, span Span, failure *series.Error) int64 {
		if failure != nil && !failure.Retryable() {
			c.addViolation(KindNotRetryable, "%v: %v", operation, failure)
		}
		stall := history.measureStall(span)
		if maxStall > 0 && stall > maxStall {
			c.addViolation(KindStall, "%v stalled for %v, limit is %v", operation, stall, maxStall)
		}
		return stall.Milliseconds()
	}
	for _, write := range history.Writes {
		c := getChecker(write.Stream)
		c.writes = append(c.writes, write)
		report.MaxWriteStallMillis = max(report.MaxWriteStallMillis, checkProgress(c, write, write.Span, write.Failure))
		switch {
		case write.isAcknowledged():
			report.AcknowledgedCount++
		case write.isNotStored():
			report.NotStoredCount++
		default:
			report.IndeterminateCount++
		}
	}
	for _, read := range history.Reads {
		c := getChecker(read.Stream)
		report.MaxReadStallMillis = max(report.MaxReadStallMillis, checkProgress(c, read, read.Span, read.Failure))
		if read.Failure != nil {
			report.FailedReadCount++
			continue
		}
		report.AnsweredReadCount++
		c.reads = append(c.reads, read)
	}
	for _, query := range history.ChangeQueries {
		getChecker(query.Stream).checkChanges(query)
	}
	for _, name := range slices.Sorted(maps.Keys(checkers)) {
		c := checkers[name]
		c.checkFinalRead()
		c.checkFencing()
		c.checkSnapshots()
		c.indexKeys()
		for _, subscription := range history.Subscriptions {
			c.checkSubscription(history, subscription, maxStall)
		}
		c.checkResults()
		delete(checkers, name)
	}
	return report
}

func (h *History) measureStall(span Span) time.Duration {
	if span.IsPinned {
		return 0
	}
	start := span.Call
	for _, outage := range h.Outages {
		if outage.Call <= span.Return {
			start = max(start, outage.Return)
		}
	}
	return max(span.Return-start, 0)
}

func (c *streamChecker) addViolation(kind Kind, format string, arguments ...any) {
	if c.report.ViolationCounts[kind]++; c.report.ViolationCounts[kind] <= maxListedViolations {
		c.report.Violations = append(c.report.Violations, Violation{kind, c.name, fmt.Sprintf(format, arguments...)})
	}
}

// checkFinalRead requires a raw read of all time after the last
// acknowledgement. Without it, a lost point could go unnoticed.
func (c *streamChecker) checkFinalRead() {
	var lastAcknowledgement time.Duration
	for _, write := range c.writes {
		if write.isAcknowledged() {
			lastAcknowledgement = max(lastAcknowledgement, write.Return)
		}
	}
	if !slices.ContainsFunc(c.reads, func(read *Read) bool {
		return read.Call > lastAcknowledgement && read.Interval == series.AllTime && read.Width == 0
	}) {
		c.addViolation(KindUnverified, "no read of the whole stream succeeded after the last acknowledgement at %v", lastAcknowledgement)
	}
}

// checkFencing finds a write that was sent after a later epoch had acknowledged
// one, and was acknowledged nevertheless.
func (c *streamChecker) checkFencing() {
	firstByEpoch := map[uint64]*Write{}
	for _, write := range c.writes {
		if first := firstByEpoch[write.Epoch]; write.isAcknowledged() && (first == nil || write.Return < first.Return) {
			firstByEpoch[write.Epoch] = write
		}
	}
	for _, write := range c.writes {
		if write.Epoch == 0 || !write.isAcknowledged() {
			continue
		}
		for epoch, successor := range firstByEpoch {
			if epoch > write.Epoch && successor.Return < write.Call {
				c.addViolation(KindStaleOwner, "%v at epoch %d follows %v at epoch %d", write, write.Epoch, successor, epoch)
				break
			}
		}
	}
}
