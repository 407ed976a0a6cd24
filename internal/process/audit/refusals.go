package audit

import (
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

const (
	maxRefusalsPerWindow = 16
	// Refusals must not fill the queue during an outage, because that would block operations.
	maxQueuedRefusals = 4096
	// The window doubles while refusals are omitted.
	minRefusalWindow = time.Minute
	maxRefusalWindow = time.Hour
)

// refusalKey identifies the refusals of which a window records only the first.
type refusalKey struct{ actor, host, cause string }

// refusalWindow bounds the entries for refusals.
type refusalWindow struct {
	mutex        sync.Mutex
	duration     time.Duration
	isRecorded   map[refusalKey]bool // Nil between windows.
	omittedCount int
}

// RecordRefusal records or counts the refusal of a request of caller. It does not block.
func (l *Log) RecordRefusal(caller security.Caller, request string, cause error) {
	w := &l.refusals
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isRecorded == nil {
		w.isRecorded = map[refusalKey]bool{}
		w.duration = max(w.duration, minRefusalWindow)
		time.AfterFunc(w.duration, l.closeRefusalWindow)
	}
	host, _, _ := net.SplitHostPort(caller.Address)
	key := refusalKey{caller.Actor, host, limitText(cause.Error())}
	if w.isRecorded[key] || len(w.isRecorded) == maxRefusalsPerWindow || l.CountQueuedEntries() >= maxQueuedRefusals {
		w.omittedCount++
		return
	}
	w.isRecorded[key] = true
	entry := newEntry(caller, series.AuditRefuseCredentials)
	entry.Details = details{"request": limitText(request)}
	entry.Error = key.cause
	if l.addEntry(entry) != nil {
		w.omittedCount++
	}
}

// closeRefusalWindow records the number of the omitted refusals.
func (l *Log) closeRefusalWindow() {
	w := &l.refusals
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRecorded = nil
	if w.omittedCount == 0 {
		w.duration = minRefusalWindow
		return
	}
	w.duration = min(2*w.duration, maxRefusalWindow)
	subject := details{"omitted_count": strconv.Itoa(w.omittedCount)}
	if l.addEntry(series.AuditEntry{Action: series.AuditRefuseCredentials, Details: subject}) == nil {
		w.omittedCount = 0
	}
}
