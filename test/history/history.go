// Package history checks a record of what clients sent and received against the
// guarantees in docs/guarantees.md. It performs no I/O, and knows nothing of
// the servers' state. Package recorder produces the record.
package history

import (
	"fmt"
	"time"

	"github.com/phasordb/phasordb/series"
)

// Span is the period from the call of an operation to its return, measured on
// one monotonic clock.
type Span struct {
	Call, Return time.Duration
	// IsPinned marks an operation that was addressed to one node. It has no stall
	// limit, because that node may be paused for any time.
	IsPinned bool
}

// Write is the part of a write or a delete that concerns one stream.
type Write struct {
	Span
	Stream string
	// The writes of one Producer take effect in the order of History.Writes.
	Producer string
	Points   series.Points
	// Deleted is set for a delete, which has no Points.
	Deleted *series.Interval
	// Epoch is set for a write that was sent once, to a fixed owner.
	Epoch uint64
	// TakesEffectOnce is set if only a client.Writer or a client that numbers its attempts can have resent the write.
	TakesEffectOnce bool
	// Failure is nil if the write was acknowledged.
	Failure *series.Error
}

func (w *Write) isAcknowledged() bool { return w.Failure == nil }

func (w *Write) isNotStored() bool { return w.Failure != nil && !w.Failure.MayBeStored }

func (w *Write) String() string {
	outcome := "acknowledged"
	if w.Failure != nil {
		outcome = fmt.Sprintf("failed with %q, may_be_stored=%v", w.Failure, w.Failure.MayBeStored)
	}
	return fmt.Sprintf("write by %s in [%v, %v] (%s)", w.Producer, w.Call, w.Return, outcome)
}

// Read is a raw query, or a window query if Width is positive.
type Read struct {
	Span
	Stream   string
	Reader   string
	Interval series.Interval
	Width    time.Duration
	Points   series.Points
	Windows  []series.Window
	// Snapshot, if not empty, names the snapshot that was read. Span is then that of its creation.
	Snapshot string
	Failure  *series.Error
}

func (r *Read) String() string {
	return fmt.Sprintf("read by %s in [%v, %v] of times [%d, %d) with width=%d", r.Reader, r.Call, r.Return, r.Interval.Start, r.Interval.End, r.Width)
}

// History is a record of completed operations. Every written value is finite,
// and differs from the other values of its stream and timestamp.
type History struct {
	Writes        []*Write
	Reads         []*Read
	Subscriptions []*Subscription
	ChangeQueries []*ChangeQuery
	// Outages are the periods in which no progress is guaranteed, such as those
	// without a majority. A stall is measured from the end of the last one.
	Outages []Span
}

// Kind classifies a Violation.
type Kind string

// The kinds of violation.
const (
	KindLost         Kind = "lost"          // A point that was acknowledged, or read before, is missing.
	KindDuplicate    Kind = "duplicate"     // A result repeats a point, or is out of order.
	KindPhantom      Kind = "phantom"       // A result has a point that no earlier call wrote.
	KindNotStored    Kind = "not_stored"    // A write is visible although its error said that it was not stored.
	KindPartial      Kind = "partial"       // Only a part of one stream's write is visible.
	KindOrder        Kind = "order"         // No order of the writes explains the results.
	KindWrongWindow  Kind = "wrong_window"  // Window statistics disagree with the points.
	KindWrongChanges Kind = "wrong_changes" // Changed intervals omit a mutation, or exist without one.
	KindStaleOwner   Kind = "stale_owner"   // A former owner acknowledged a write.
	KindNotRetryable Kind = "not_retryable" // A valid request failed with a permanent error.
	KindStall        Kind = "stall"         // An operation exceeded the stall limit.
	KindUnverified   Kind = "unverified"    // The history is insufficient for a verdict.

	KindSnapshotChanged Kind = "snapshot_changed" // Two reads of one snapshot differ.
)

// Violation is one broken guarantee.
type Violation struct {
	Kind    Kind   `json:"kind"`
	Stream  string `json:"stream"`
	Message string `json:"message"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: stream %s: %s", v.Kind, v.Stream, v.Message)
}

// Report is the result of Check.
type Report struct {
	AcknowledgedCount   int   `json:"acknowledged_writes"`
	NotStoredCount      int   `json:"not_stored_writes"`
	IndeterminateCount  int   `json:"indeterminate_writes"`
	AnsweredReadCount   int   `json:"answered_reads"`
	SnapshotReadCount   int   `json:"snapshot_reads"`
	FailedReadCount     int   `json:"failed_reads"`
	ChangeQueryCount    int   `json:"change_queries"`
	OverwrittenKeyCount int   `json:"overwritten_keys"`
	MaxWriteStallMillis int64 `json:"max_write_stall_ms"`
	MaxReadStallMillis  int64 `json:"max_read_stall_ms"`
	// The next fields cover the points of all subscriptions that were written once.
	DeliveredPointCount    int   `json:"delivered_points"`
	RedeliveredPointCount  int   `json:"redelivered_points"`
	MaxDeliveryStallMillis int64 `json:"max_delivery_stall_ms"`
	// ViolationCounts counts all violations. Violations lists the first of each kind.
	ViolationCounts map[Kind]int `json:"violation_counts"`
	Violations      []Violation  `json:"violations"`
}
