package configstore

import (
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"
)

const (
	// minWatchCount watches always continue, so one silent member delays nothing.
	minWatchCount = 2
	// The further watches may deliver this much, which covers takeovers and rebalancing. In a series of
	// failures, each transfer lists the pending slices of each range, and every member would send that to every node.
	redundantBurstBytes     = 4 << 20
	redundantBytesPerSecond = 64 << 10
	watchSuspensionTime     = time.Second
)

var errRedundantWatch = errors.New("other watches have delivered the same events")

// watchLimiter bounds the bytes that a mirror receives from more than minWatchCount members.
type watchLimiter struct {
	mutex  sync.Mutex
	budget *rate.Limiter
	// revisions has the last revision that the running watch of each member has delivered, or zero.
	revisions []int64
}

func newWatchLimiter(memberCount int) *watchLimiter {
	return &watchLimiter{budget: rate.NewLimiter(redundantBytesPerSecond, redundantBurstBytes), revisions: make([]int64, memberCount)}
}

// admitEvents returns false if the watch of the member at index must end.
func (l *watchLimiter) admitEvents(now time.Time, index int, events []*mvccpb.Event) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revisions[index] = 0
	revision, earlierCount := getLastRevision(events), 0
	for _, delivered := range l.revisions {
		if delivered >= revision {
			earlierCount++
		}
	}
	if earlierCount >= minWatchCount && !l.budget.AllowN(now, countEventBytes(events)) {
		return false
	}
	l.revisions[index] = revision
	return true
}

func (l *watchLimiter) endWatch(index int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revisions[index] = 0
}

func countEventBytes(events []*mvccpb.Event) (byteCount int) {
	for _, event := range events {
		byteCount += len(event.Kv.Key) + len(event.Kv.Value)
	}
	return byteCount
}
