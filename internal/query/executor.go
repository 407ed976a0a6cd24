// Package query executes queries. The HTTP API, the commands, the Go client and the nodes all pass a Plan to an Executor,
// which reads through a source.Reader, and returns typed results. docs/internals/queries.md describes the layers.
//
// Invariant: the package parses no request and encodes no reply, and it blocks only through the scheduler of its Reader.
package query

import (
	"slices"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// Executor runs one query. It is not safe for concurrent use.
type Executor struct {
	Reader source.Reader
	// Hints can be nil.
	Hints *Hints
	// Memory is nil if there is no limit.
	Memory *Memory
	// JoinLimit, if not nil, bounds the reads of points by all Executors that share it.
	JoinLimit *task.Semaphore
	// ReportWarning, if not nil, receives each warning, in the task that has called the Executor or consumes its result.
	ReportWarning func(series.Warning)
	// ExpectLateWarnings, if not nil, is called before a result is returned if a warning can follow its first part.
	ExpectLateWarnings func()

	// isOwner says that the Executor answers a query that another has pushed down.
	isOwner    bool
	isReported map[series.Warning]bool
	// conflicts is nil without WatchConflicts.
	conflicts *conflictWatch
	// expiry is nil without WatchExpiry.
	expiry *expiryWatch
}

// addWarnings reports each warning once, because the replies of several owners can have the same.
func (e *Executor) addWarnings(warnings ...series.Warning) {
	for _, warning := range warnings {
		if e.isReported[warning] || e.ReportWarning == nil {
			continue
		}
		if e.isReported == nil {
			e.isReported = map[series.Warning]bool{}
		}
		e.isReported[warning] = true
		e.ReportWarning(warning)
	}
}

// CollectWarnings replaces ReportWarning. Each call of take returns the warnings since the previous one.
func (e *Executor) CollectWarnings() (take func() []series.Warning) {
	var warnings []series.Warning
	e.ReportWarning = func(warning series.Warning) { warnings = append(warnings, warning) }
	return func() []series.Warning {
		taken := slices.Clip(warnings)
		warnings = nil
		return taken
	}
}

func (e *Executor) newQuantityReader(statusMask uint32) quantity.Reader {
	reader := quantity.Reader{Source: e.Reader.WithArithmeticMeans(), StatusMask: statusMask}
	if e.expiry != nil {
		reader.ObserveUncertainFlags = e.expiry.addUncertainStatus
	}
	if e.JoinLimit != nil {
		reader.Source = quantity.LimitJoins(reader.Source, *e.JoinLimit)
	}
	return reader
}

func (e *Executor) expectLateWarnings() {
	if e.ExpectLateWarnings != nil {
		e.ExpectLateWarnings()
	}
}

// canPushDown reports whether the owners of streams should apply the default status rule of plan. A stream
// with a placement key has its status stream in its own range, so the query then needs one call to each owner.
func (e *Executor) canPushDown(plan *Plan, streams []series.Stream) bool {
	return !e.isOwner && len(streams) > 0 && !plan.Status.IsExplicit && !plan.Status.CountsFlagged && plan.Run == nil &&
		plan.SummarizesStoredPoints() && e.Reader.HavePlacementKeys(series.ListIDs(streams))
}
