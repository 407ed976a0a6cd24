// Package writer appends to a node's journal: it connects a protocol.Appender
// to the replicas of the journal's group.
package writer

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

// A segment is closed after at most this many heartbeats, 3 s, so that it can
// leave the replicas' shared logs. The count starts at a random value, so that
// the replicas do not rewrite the segments of all nodes at the same moment.
const maxSegmentTicks = 30

// Config describes a journal.
type Config struct {
	Journal *cluster.Journal
	Dialer  *transport.Dialer
	// GetState returns the latest state, for the addresses of the replicas.
	GetState func() *cluster.State
	// OnSealed is called when a replica reports the seal.
	OnSealed func()
}

// Writer is safe for concurrent use. Completion functions run one at a time, in
// journal order, without the Writer's mutex. After the context of Start has
// ended, they may never run.
type Writer struct {
	config Config
	ctx    context.Context

	mutex        sync.Mutex
	appender     *protocol.Appender
	members      []member
	completions  []func()
	isCompleting bool
	segmentTicks int
	stall        stallMeter
	progressed   clock.Broadcast
}

// Start connects to the replicas, until ctx ends.
func Start(ctx context.Context, config Config) *Writer {
	groupSize := len(config.GetState().ListMembers(config.Journal.Group))
	w := &Writer{config: config, ctx: ctx, members: make([]member, groupSize)}
	w.appender = protocol.NewAppender(groupSize, protocol.MaxSegmentBytes, w.broadcast)
	for index := range w.members {
		go w.runMember(index)
	}
	go clock.Repeat(ctx, protocol.HeartbeatInterval, w.tick)
	return w
}

// Append journals entries, which Admit has admitted.
func (w *Writer) Append(entries []protocol.Entry, completion func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appender.Append(entries, completion)
}

// Admit returns nil if size more bytes may be appended. Otherwise it returns
// the reason, and a channel that is closed when that may have changed.
func (w *Writer) Admit(size int64) (<-chan struct{}, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	admission := w.appender.Admit(size)
	if admission == protocol.Admit {
		return nil, nil
	}
	group := w.config.Journal.Group
	refusal := series.Errorf(series.CodeUnavailable, "no majority of journal group %s acknowledges records", group)
	if usage := w.appender.Usage(); admission == protocol.QuotaFull {
		refusal = series.Errorf(series.CodeJournalFull, "journal group %s uses %d bytes of a quota of %d", group, usage.UsedBytes, usage.QuotaBytes)
	} else if admission == protocol.MemoryFull {
		refusal = series.Errorf(series.CodeOverloaded, "a majority of journal group %s is at its memory limit until it has written segment files", group)
	}
	return w.progressed.Next(), refusal
}

// CloseSegment ends the current segment. It needs no quota.
func (w *Writer) CloseSegment(completion func(last uint64)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appender.CloseSegment(completion)
	w.segmentTicks = 0
}

// ConfirmOpen is the read barrier. It returns nil once a majority has confirmed
// that the journal was not sealed at some time after the call.
func (w *Writer) ConfirmOpen(ctx context.Context) error {
	w.mutex.Lock()
	for round := w.appender.RequestRound(); w.appender.ConfirmedRound() < round; w.mutex.Lock() {
		progressed := w.progressed.Next()
		w.mutex.Unlock()
		select {
		case <-progressed:
		case <-w.ctx.Done():
			return series.Errorf(series.CodeNotOwner, "journal %v is closed", w.config.Journal.ID)
		case <-ctx.Done():
			return series.Errorf(series.CodeUnavailable, "no majority of journal group %s confirmed the read: %v", w.config.Journal.Group, ctx.Err())
		}
	}
	w.mutex.Unlock()
	return nil
}

// GetUsage returns the usage of the journal group, or nil if it is unknown.
func (w *Writer) GetUsage() *pb.JournalUsage {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.appender.Usage()
}

func (w *Writer) tick() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appender.SendHeartbeat()
	w.stall.sample(w.appender)
	if !w.appender.HasOpenSegment() {
		w.segmentTicks = rand.IntN(maxSegmentTicks)
	} else if w.segmentTicks++; w.segmentTicks >= maxSegmentTicks {
		w.appender.CloseSegment(func(uint64) {})
		w.segmentTicks = rand.IntN(maxSegmentTicks / 4)
	}
	w.closeObsoleteConnections()
}

// runCompletions runs the due completions, and requires the mutex. A small
// batch runs on the goroutine that received the acknowledgement, which saves
// the wake-up of a thread. That goroutine never stays for a second batch,
// because other connections would go unread.
func (w *Writer) runCompletions(isSmall bool) {
	if w.isCompleting || len(w.completions) == 0 {
		return
	}
	w.isCompleting = true
	if isSmall {
		w.runBatch()
	}
	if w.isCompleting = len(w.completions) > 0; !w.isCompleting {
		return
	}
	go func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for len(w.completions) > 0 {
			w.runBatch()
		}
		w.isCompleting = false
	}()
}

func (w *Writer) runBatch() {
	due := w.completions
	w.completions = nil
	w.mutex.Unlock()
	defer w.mutex.Lock()
	for _, completion := range due {
		completion()
	}
}
