package configstore

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// sourceSilenceTimeout applies while the watched member has yet to deliver a known revision.
	sourceSilenceTimeout = 100 * time.Millisecond
	// Under overload every source is silent at times, and redundant watches add load.
	silenceReportInterval = 2 * time.Second
	silenceReportBurst    = 2
)

// watchFailover decides when the mirror's redundant watches start again.
type watchFailover struct {
	scheduler           task.Scheduler
	getReceivedRevision func() int64
	resumeSignals       []task.Signal // One for each member.
	silenceLimiter      *rate.Limiter
}

func newWatchFailover(scheduler task.Scheduler, memberCount int, getReceivedRevision func() int64) *watchFailover {
	f := &watchFailover{
		scheduler:           scheduler,
		getReceivedRevision: getReceivedRevision,
		silenceLimiter:      rate.NewLimiter(rate.Every(silenceReportInterval), silenceReportBurst),
	}
	for range memberCount {
		f.resumeSignals = append(f.resumeSignals, task.NewSignal())
	}
	return f
}

func (f *watchFailover) waitUntilResumed(ctx context.Context, memberIndex int) {
	f.scheduler.Wait(ctx, f.resumeSignals[memberIndex])
}

// resumeWatches makes the mirror watch every member, until one of them delivers a revision first.
func (f *watchFailover) resumeWatches() {
	for _, signal := range f.resumeSignals {
		signal.Notify()
	}
}

func (f *watchFailover) reportSilence() {
	isAllowed := f.silenceLimiter.AllowN(f.scheduler.Now(), 1)
	if isAllowed {
		f.resumeWatches()
	}
}

// expectRevision resumes the watches if the source falls silent before it has delivered revision.
func (f *watchFailover) expectRevision(revision int64) {
	received := f.getReceivedRevision()
	if received >= revision {
		return
	}
	f.scheduler.AfterFunc(sourceSilenceTimeout, func() {
		if f.getReceivedRevision() == received {
			f.reportSilence()
		} else {
			f.expectRevision(revision)
		}
	})
}

// monitorJournals watches the journal keys on one member. They rarely change, and
// every takeover begins with one, so this reveals a silent source when that matters most.
func (f *watchFailover) monitorJournals(ctx context.Context, member etcd.Member) {
	for ctx.Err() == nil {
		_ = member.Watch(ctx, journalPrefix, 0, func(response etcd.WatchResponse) error {
			f.expectRevision(getLastRevision(response.Events))
			return nil
		})
		f.scheduler.Sleep(ctx, rewatchDelay)
	}
}

// monitorConnection resumes the watches when the connection to one member is lost.
func (f *watchFailover) monitorConnection(ctx context.Context, member etcd.Member) {
	for member.WaitForDisconnect(ctx) {
		f.resumeWatches()
	}
}
