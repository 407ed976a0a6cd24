package protocol

import (
	"cmp"
	"time"
)

// A record costs six messages whatever its size, so concurrent small writes share one record in
// each interval. The active writers of a group then cut 8,000 records a second. See journal/decisions/request-pacing.md.
const (
	recordIntervalPerWriter = 125 * time.Microsecond
	maxRecordInterval       = 10 * time.Millisecond
	// A timer cannot keep a shorter interval than minRecordInterval, and so few writers save nothing by one.
	minRecordInterval = time.Millisecond
	// A record of maxPacedRecordBytes neither waits for the end of an interval, nor starts one.
	maxPacedRecordBytes = 32 << 10
)

// startIntervalIfShared precedes the cut of a record. Writes that follow one another
// start no interval, because a wait would add nothing to their records.
func (a *Appender) startIntervalIfShared() {
	isShared := len(a.completions) > 1 || len(a.uncommitted) > 0
	if a.isInInterval || !isShared || a.builder.PendingBytes() >= maxPacedRecordBytes {
		return
	}
	a.mayRepeatInterval = true
	a.startInterval()
}

func (a *Appender) startInterval() {
	interval := min(time.Duration(cmp.Or(a.activeWriterCount, a.Usage().GetWriterCount()))*recordIntervalPerWriter, maxRecordInterval)
	if interval >= minRecordInterval {
		a.isInInterval = true
		a.output.StartInterval(interval)
	}
}

func (a *Appender) isPaced() bool {
	return a.isInInterval && a.builder.PendingBytes() < maxPacedRecordBytes
}

// EndInterval answers Output.StartInterval.
func (a *Appender) EndInterval() {
	a.isInInterval = false
	// Writes that arrive in bursts can leave an interval empty. The first ones of the next burst would then get a record each.
	if a.builder.PendingBytes() == 0 && a.mayRepeatInterval {
		a.startInterval()
	}
	a.mayRepeatInterval = false
	a.cutIfDue()
}
