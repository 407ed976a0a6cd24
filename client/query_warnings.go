package client

import (
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/series"
)

// warningLogs has a *rate.Sometimes for each series.WarningCode.
var warningLogs sync.Map

// logWarning reports a warning that the result of its method cannot hold, at most once a minute for each code.
func logWarning(warning series.Warning) {
	limiter, _ := warningLogs.LoadOrStore(warning.Code, &rate.Sometimes{Interval: time.Minute})
	limiter.(*rate.Sometimes).Do(func() { slog.Warn("phasordb: "+warning.Message, "code", warning.Code) })
}

// logUncertainFlags logs warning if the result may include flagged samples.
func logUncertainFlags(warning series.Warning) {
	if warning.Code == series.WarningFlaggedSamples {
		logWarning(warning)
	}
}

func logConflict(id series.StreamID) {
	logWarning(series.Warning{Code: series.WarningConflicts, Message: fmt.Sprintf(
		"conflicting values: the result has only the preferred version of some times of stream %s; Conflicts lists the others, and WithConflictObserver accepts them", id)})
}

// logPartWarnings yields parts, and calls logUncertainFlags for their warnings.
func logPartWarnings[T any](parts iter.Seq2[Part[T], error]) iter.Seq2[Part[T], error] {
	return func(yield func(Part[T], error) bool) {
		for part, err := range parts {
			for _, warning := range part.Warnings {
				logUncertainFlags(warning)
			}
			if !yield(part, err) {
				return
			}
		}
	}
}

// readUnexpired calls read for a query from the time start on, whose result has no warnings. Unless c has an observer, it fails if that lacks expired data.
// A query that names no time, with series.MinTime or series.EndOfTime, asks for the data that remains, so it only logs the expiry. It also logs conflicts.
func readUnexpired[T any](c *Client, start int64, read func(*Client) (T, error)) (T, error) {
	if c.reader.ObserveConflict == nil && c.reader.Run == nil {
		c = c.WithConflictObserver(logConflict)
	}
	if c.reader.ObserveExpiry != nil {
		result, err := read(c)
		return result, convertError(err)
	}
	var first struct {
		sync.Mutex
		failure *series.Error
	}
	result, err := read(c.WithExpiryObserver(func(id series.StreamID, end int64) {
		first.Lock()
		defer first.Unlock()
		if first.failure == nil {
			first.failure = series.AsError(series.Errorf(series.CodeInvalid, "the result lacks data of stream %s, which has expired before %s; WithExpiryObserver accepts that",
				id, time.Unix(0, end).UTC().Format(time.RFC3339Nano)))
		}
	}))
	first.Lock()
	defer first.Unlock()
	if err == nil && first.failure != nil {
		if start != series.MinTime && start != series.EndOfTime {
			return *new(T), first.failure
		}
		logWarning(series.Warning{Code: series.WarningExpired, Message: first.failure.Message})
	}
	return result, convertError(err)
}
