// Package source reads stored streams from their owners, in pages. It knows nothing of status words or quantities.
//
// The Go client and the nodes use the same Reader, with different Routers. It blocks only through its task.Scheduler.
package source

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// Owner has the calls of one node. It is the node's own service, or a connection to it.
type Owner interface {
	Query(context.Context, *pb.QueryRequest) (*pb.QueryResponse, error)
	ListStreams(context.Context, *pb.ListStreamsRequest) (*pb.ListStreamsResponse, error)
}

// Call is a read of a list of items, each of which belongs to a range.
type Call struct {
	Ranges []uint32 // By item.
	// MaxItemCount bounds the items of one request.
	MaxItemCount int
	// Send makes the request for the items with the given indexes. Calls are concurrent, and a failed one must have no effect.
	Send func(ctx context.Context, owner Owner, indexes []int) error
}

// Router finds the owners of ranges.
type Router interface {
	RangeCount() int
	// GetFormerNames can be stale.
	GetFormerNames() formernames.Record
	// CallOwners returns nil once call.Send has succeeded exactly once for each item. It retries through takeovers.
	CallOwners(ctx context.Context, call Call) error
}

// GroupByOwner divides indexes into the requests of c. Each has one owner, and keeps the items of a range together.
func GroupByOwner[Key comparable](c Call, indexes []int, getOwner func(rangeIndex uint32) Key) (groups [][]int) {
	if len(indexes) == 1 {
		return [][]int{indexes}
	}
	var byOwner [][]int
	positions := map[Key]int{}
	for _, index := range indexes {
		owner := getOwner(c.Ranges[index])
		position, exists := positions[owner]
		if !exists {
			position, positions[owner], byOwner = len(byOwner), len(byOwner), append(byOwner, nil)
		}
		byOwner[position] = append(byOwner[position], index)
	}
	for _, owned := range byOwner {
		if len(owned) > c.MaxItemCount {
			slices.SortStableFunc(owned, func(left, right int) int { return cmp.Compare(c.Ranges[left], c.Ranges[right]) })
		}
		groups = slices.AppendSeq(groups, slices.Chunk(owned, c.MaxItemCount))
	}
	return groups
}

// ListIndexes returns the indexes of all items of c.
func (c Call) ListIndexes() []int {
	indexes := make([]int, len(c.Ranges))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// Reader reads stored streams. It is safe for concurrent use, and a copy can have other options.
type Reader struct {
	Router
	scheduler task.Scheduler
	// hasOwnStatusReply says that an owner has reported formernames.OwnStatusStreams, which the Router may not know yet.
	hasOwnStatusReply *atomic.Bool
	usesSmallCalls    bool
	// thresholds has the value of each target of an excursion query, or is nil.
	thresholds map[series.StreamID]*float64

	// Snapshot has the ID 0 for the live streams.
	Snapshot series.Snapshot
	// UsesArithmeticMeans turns off the circular means of angles.
	UsesArithmeticMeans bool
	// Run, if not nil, is the only run whose points are read.
	Run *series.RunID
	// ObserveConflict, if not nil, receives the stream of each page that covers a conflict. Calls can be concurrent.
	ObserveConflict func(series.StreamID)
	// UsesStatistics adds the statistics of expired points to windows, and to the extent of the data.
	UsesStatistics bool
	// ObserveExpiry, if not nil, receives the stream of each page that lacks expired data before end. Calls can be concurrent.
	ObserveExpiry func(id series.StreamID, end int64)
}

// NewReader returns a Reader of the live streams.
func NewReader(scheduler task.Scheduler, router Router) Reader {
	return Reader{Router: router, scheduler: scheduler, hasOwnStatusReply: new(atomic.Bool)}
}

// GetScheduler returns the scheduler of the process.
func (r Reader) GetScheduler() task.Scheduler { return r.scheduler }

// WithSnapshot returns a Reader of snapshot, or of the live streams for the zero value.
func (r Reader) WithSnapshot(snapshot series.Snapshot) Reader {
	r.Snapshot = snapshot
	return r
}

// WithArithmeticMeans returns r with UsesArithmeticMeans set.
func (r Reader) WithArithmeticMeans() Reader {
	r.UsesArithmeticMeans = true
	return r
}

// getMaxItemCount returns the limit of all nodes. Those of release 0.4.0 stop before the finalization.
func (r Reader) getMaxItemCount() int {
	if r.usesSmallCalls || r.GetFormerNames().GetPhase() == formernames.Unfinalized {
		return pb.MaxQueryTargets
	}
	return pb.MaxBatchTargets
}

// CheckCoverage returns an error with series.CodeInvalid if r reads a partial snapshot, and interval
// extends beyond that of the snapshot. A bound of series.AllTime stands for the snapshot's bound.
func (r Reader) CheckCoverage(interval series.Interval) error {
	held := r.Snapshot.Interval
	isOutside := func(bound int64) bool {
		return bound != series.MinTime && bound != series.EndOfTime && (bound < held.Start || bound > held.End)
	}
	isDisjoint := interval.Start >= held.End || interval.End <= held.Start
	if !r.Snapshot.IsPartial || !isOutside(interval.Start) && !isOutside(interval.End) && !isDisjoint {
		return nil
	}
	formatTime := func(bound int64) string { return time.Unix(0, bound).UTC().Format(time.RFC3339Nano) }
	return series.Errorf(series.CodeInvalid, "the interval of the query exceeds that of the partial snapshot %q, which has start=%s end=%s",
		r.Snapshot.Name, formatTime(held.Start), formatTime(held.End))
}
