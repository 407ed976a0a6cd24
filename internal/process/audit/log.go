// Package audit records who changed or exported what, and whose credentials were refused.
//
// Invariant: an entry leaves the queue of a Log only when the object store has it, and
// an operation begins only after that. An attestation and a revocation need only the queued entry, and an export waits only briefly.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	maxQueueBytes = 32 << 20
	maxBatchBytes = 1 << 20
	// Exports leave the rest of the queue to operations.
	maxExportQueueBytes = maxQueueBytes / 2
	// maxListedIDs bounds the IDs of an export in a reply and in the server's own log. Its object has all.
	maxListedIDs = 6
	// entryBytes and detailBytes estimate the memory of an entry, apart from the text of its details.
	entryBytes  = 640
	detailBytes = 48
	// maxTextLength limits the fields whose text a caller can choose, in characters.
	maxTextLength = 256

	// Operations are refused once the sink has stored none of the queued entries for maxStoreWait.
	maxStoreWait = 3 * time.Second
	// That time is counted in steps of stallTickInterval, so a pause of the server adds at most one step.
	stallTickInterval = 100 * time.Millisecond
	storeTimeout      = 10 * time.Second
	retryDelay        = time.Second
)

// Sink stores entries durably. After an error, it is called with the same entries again.
type Sink func(context.Context, []series.AuditEntry) error

// Log is the queue of one server's entries. It is safe for concurrent use.
type Log struct {
	server  string
	sink    atomic.Pointer[Sink]
	hasWork task.Signal

	mutex      sync.Mutex
	queue      []series.AuditEntry
	queueBytes int
	lastTime   int64
	isFailing  bool
	// stallDuration is the server's running time since a batch was last stored, or the queue ceased to be empty.
	stallDuration time.Duration
	stallTimer    *time.Timer
	// hasOutcome is notified after each call of the sink, and when stallDuration reaches maxStoreWait.
	hasOutcome task.Broadcast

	refusals refusalWindow
}

// NewLog returns the log of the server at an address. It stores nothing without SetSink and Run.
func NewLog(server string) *Log { return &Log{server: server, hasWork: task.NewSignal()} }

// SetSink selects where the entries are stored.
func (l *Log) SetSink(sink Sink) { l.sink.Store(&sink) }

// CountQueuedEntries returns the number of entries that are not yet stored.
func (l *Log) CountQueuedEntries() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue)
}

// details is the type of series.AuditEntry.Details.
type details = map[string]string

func newEntry(caller security.Caller, action series.AuditAction) series.AuditEntry {
	return series.AuditEntry{Action: action, Actor: limitText(caller.Actor), Address: limitText(caller.Address), Via: caller.Via}
}

func limitText(text string) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.*s", maxTextLength, text), "?")
}

func measureEntry(entry series.AuditEntry) int {
	sizeBytes := entryBytes
	for key, value := range entry.Details {
		sizeBytes += detailBytes + len(key) + len(value)
	}
	return sizeBytes
}

// addEntries queues a copy of entry for each of subjects. It fails if the queue stays full.
func (l *Log) addEntries(ctx context.Context, entry series.AuditEntry, subjects ...details) error {
	for _, subject := range subjects {
		entry.Details = subject
		if l.addEntry(entry) == nil {
			continue
		}
		// One request can have more entries than the queue holds.
		if err := l.waitUntilStored(ctx); err != nil {
			return err
		}
		if err := l.addEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// addEntry sets the time and the server of entry, and queues it. It fails if the queue is full.
func (l *Log) addEntry(entry series.AuditEntry) error {
	if err := l.enqueueEntry(entry); err != nil {
		return err
	}
	logEntry("audit", entry)
	l.hasWork.Notify()
	return nil
}

func logEntry(message string, entry series.AuditEntry) {
	slog.Info(message, "action", entry.Action, "actor", entry.Actor, "address", entry.Address, "via", entry.Via,
		"details", limitListedIDs(entry.Details, series.StreamID{}), "error", entry.Error)
}

// limitListedIDs returns subject with at most maxListedIDs in stream_id. They include selected if subject does.
func limitListedIDs(subject details, selected series.StreamID) details {
	ids := strings.SplitN(subject["stream_id"], " ", maxListedIDs+1)
	if len(ids) <= maxListedIDs {
		return subject
	}
	if text := selected.String(); strings.Contains(ids[maxListedIDs], text) {
		ids[0] = text
	}
	subject = maps.Clone(subject)
	subject["stream_id"] = strings.Join(ids[:maxListedIDs], " ")
	return subject
}

func (l *Log) hasRoomForExports() bool { return l.getQueueBytes() < maxExportQueueBytes }

func (l *Log) getQueueBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueBytes
}

// getLastTime returns the time of the last queued entry.
func (l *Log) getLastTime() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastTime
}

// isStored reports whether the entries up to lastTime are stored.
func (l *Log) isStored(lastTime int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue) == 0 || l.queue[0].Time > lastTime
}

func (l *Log) enqueueEntry(entry series.AuditEntry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queueBytes >= maxQueueBytes {
		return series.Errorf(series.CodeOverloaded, "server %s has %d audit entries that are not yet stored", l.server, len(l.queue))
	}
	l.lastTime = max(time.Now().UnixNano(), l.lastTime+1)
	entry.Time, entry.Server = l.lastTime, l.server
	if len(l.queue) == 0 {
		l.restartStallTimerLocked()
	}
	l.queue = append(l.queue, entry)
	l.queueBytes += measureEntry(entry)
	return nil
}

func (l *Log) restartStallTimerLocked() {
	l.stallDuration = 0
	if l.stallTimer == nil {
		l.stallTimer = time.AfterFunc(stallTickInterval, l.countStallTick)
	} else {
		l.stallTimer.Reset(stallTickInterval)
	}
}

func (l *Log) countStallTick() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.stallDuration += stallTickInterval; l.stallDuration >= maxStoreWait {
		l.hasOutcome.Notify()
	} else if len(l.queue) > 0 {
		l.stallTimer.Reset(stallTickInterval)
	}
}

// checkProgress fails while the sink is stalled. Operations that are refused by it do not fill the queue.
func (l *Log) checkProgress() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkProgressLocked()
}

func (l *Log) checkProgressLocked() error {
	if len(l.queue) == 0 || l.stallDuration < maxStoreWait {
		return nil
	}
	return series.Errorf(series.CodeUnavailable,
		"the operation needs an audit entry, but server %s has stored none in the object store for over %v", l.server, maxStoreWait)
}

// waitUntilStored returns nil when the earlier entries are stored. It fails if the sink stalls.
func (l *Log) waitUntilStored(ctx context.Context) error {
	return l.waitUntilStoredThrough(ctx, l.getLastTime())
}

// waitUntilStoredThrough is waitUntilStored for the entries up to lastTime.
func (l *Log) waitUntilStoredThrough(ctx context.Context, lastTime int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.queue) > 0 && l.queue[0].Time <= lastTime {
		if err := cmp.Or(l.checkProgressLocked(), ctx.Err()); err != nil {
			return series.AsError(err)
		}
		hasOutcome := l.hasOutcome.Next()
		l.mutex.Unlock()
		task.System.Wait(ctx, hasOutcome)
		l.mutex.Lock()
	}
	return nil
}

// Flush precedes the exit of the server.
func (l *Log) Flush() {
	l.closeRefusalWindow()
	_ = l.waitUntilStored(context.Background()) // No operation but an attestation has begun without its entry.
}

// Run stores the queued entries until ctx ends. Those that arrive during one call of the sink share the next.
func (l *Log) Run(ctx context.Context) {
	for task.System.Wait(ctx, l.hasWork) {
		for batch := l.selectBatch(); len(batch) > 0; batch = l.selectBatch() {
			for !l.storeBatch(ctx, batch) {
				if !task.System.Sleep(ctx, retryDelay) {
					return
				}
			}
		}
	}
}

func (l *Log) selectBatch() []series.AuditEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := 0
	for sizeBytes := 0; count < len(l.queue) && sizeBytes < maxBatchBytes; count++ {
		sizeBytes += measureEntry(l.queue[count])
	}
	return l.queue[:count:count]
}

// storeBatch removes batch from the front of the queue if the sink accepts it.
func (l *Log) storeBatch(ctx context.Context, batch []series.AuditEntry) (isStored bool) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	sink := l.sink.Load()
	if sink == nil {
		return false
	}
	err := (*sink)(ctx, batch)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		for _, entry := range batch {
			l.queueBytes -= measureEntry(entry)
		}
		l.queue = slices.Delete(l.queue, 0, len(batch))
		l.restartStallTimerLocked()
	} else if !l.isFailing {
		slog.Warn("cannot store the audit log; retrying", "error", err)
	}
	l.isFailing = err != nil
	l.hasOutcome.Notify()
	return err == nil
}
