// Package writer appends to a node's journal: it connects a protocol.Appender
// to the replicas of the journal's group.
package writer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// A segment is closed after at most this many heartbeats, 3 s, so that it can
// leave the replicas' shared logs. The count starts at a random value, so that
// the replicas do not rewrite the segments of all nodes at the same moment.
const maxSegmentTicks = 30

// Config describes a journal.
type Config struct {
	Journal   *cluster.Journal
	Scheduler task.Scheduler
	Network   peer.Network
	// GetState returns the latest state, for the addresses of the replicas.
	GetState func() *cluster.State
	// IsRecorded, unless nil, reports whether a restore would find a replica. Until then, its acknowledgements of records do not count.
	// It is called with the mutex held.
	IsRecorded func(*cluster.Replica) bool
	// OnSealed is called when a replica reports the seal.
	OnSealed func()
	// WrapCompletions, unless nil, calls run, which runs the completion functions that became due together.
	WrapCompletions func(run func())
	// MakeHealthReport, unless nil, is health.Monitor.MakeReport. It is called with the mutex held.
	MakeHealthReport func(now time.Time, commitLag time.Duration) *pb.NodeHealth
	// MaxSegmentBytes defaults to protocol.MaxSegmentBytes.
	MaxSegmentBytes int
}

// Writer is safe for concurrent use. Completion functions run one at a time, in
// journal order, without the Writer's mutex. After the context of Start has
// ended, they may never run.
type Writer struct {
	config Config
	ctx    context.Context
	loop   peer.EventLoop // Nil if the network has none.
	// The mutex is held while items are added to the queues, which keeps them in journal order.
	outbox         workQueue[outgoingRecord]
	completions    workQueue[func()]
	closedSequence atomic.Uint64
	pathDelay      atomic.Int64
	spansSites     bool

	mutex    sync.Mutex
	appender *protocol.Appender
	echoer   *protocol.Echoer
	members  []member // One for each voter of the journal. Only echoer takes the index in the group.
	commits  commitMeter
	// dueCompletions is reused by each response.
	dueCompletions []func()
	segmentTicks   int
	// hasSentHeartbeat is reset by each tick.
	hasSentHeartbeat bool
	// idleTimer is reset by each echo, so it wakes no thread while records flow.
	idleTimer  task.Timer
	stall      stallMeter
	spaceFreed task.Broadcast
	progressed task.Broadcast
}

// Start connects to the replicas, until ctx ends.
func Start(ctx context.Context, config Config) *Writer {
	voters := config.GetState().ListVoters(config.Journal)
	w := &Writer{config: config, ctx: ctx, members: make([]member, len(voters)), echoer: protocol.NewEchoer(voters[0].GroupSize)}
	w.appender = protocol.NewAppender(len(voters), cmp.Or(config.MaxSegmentBytes, protocol.MaxSegmentBytes),
		protocol.Output{SendRecord: w.queueRecord, SendHeartbeat: w.sendHeartbeat, StartInterval: w.startInterval})
	w.spansSites = slices.ContainsFunc(voters, func(voter *cluster.Replica) bool { return voter.Location.GetSite() != voters[0].Location.GetSite() })
	w.commits.responseTimes = slices.Repeat([]time.Time{config.Scheduler.Now()}, len(voters))
	w.outbox = workQueue[outgoingRecord]{scheduler: config.Scheduler, process: sendRecords}
	w.completions = workQueue[func()]{scheduler: config.Scheduler, process: w.runCompletions}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.loop, _ = config.Network.(peer.EventLoop); w.loop != nil {
		w.idleTimer = w.loop.AfterFunc(ctx, protocol.EchoInterval, w.sendIdleHeartbeat)
	} else {
		w.idleTimer = config.Scheduler.AfterFunc(protocol.EchoInterval, w.sendIdleHeartbeat)
	}
	for index := range w.members {
		config.Scheduler.Go(func() { w.runMember(index) })
	}
	config.Scheduler.Go(func() { config.Scheduler.Repeat(ctx, protocol.HeartbeatInterval, w.tick) })
	return w
}

func (w *Writer) runCompletions(completions []func()) {
	run := func() {
		for _, completion := range completions {
			completion()
		}
	}
	if w.config.WrapCompletions != nil {
		w.config.WrapCompletions(run)
	} else {
		run()
	}
}

// Append gives entries, which Admit has admitted, their position in the journal. The caller must
// then call SendAppended, after it has released the locks that order its calls.
func (w *Writer) Append(entries []protocol.Entry, completion func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appender.Append(entries, completion)
}

// SendAppended encodes and sends the records that are due.
func (w *Writer) SendAppended() { w.outbox.run(true) }

// Admit returns nil if size more bytes may be appended by a producer that must leave reservedBytes
// free. Otherwise it returns the reason, and a channel that is closed when that may have changed.
func (w *Writer) Admit(size, reservedBytes int64) (<-chan struct{}, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	admission := w.appender.Admit(size)
	if admission == protocol.Admit && reservedBytes > 0 {
		admission = w.appender.CheckReserve(reservedBytes)
	}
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
	if refusal.Code != series.CodeUnavailable {
		return w.spaceFreed.Next(), refusal
	}
	return w.progressed.Next(), refusal
}

// CloseSegment ends the current segment. It needs no quota.
func (w *Writer) CloseSegment(completion func(last uint64)) {
	defer w.SendAppended()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appender.CloseSegment(completion)
	w.segmentTicks = 0
}

// GetClosedSequence returns the end of a recent segment whose completion functions have all run, or 0.
func (w *Writer) GetClosedSequence() uint64 { return w.closedSequence.Load() }

// ConfirmOpen is the read barrier. It returns nil once a majority has confirmed
// that the journal was not sealed at some time after the call.
func (w *Writer) ConfirmOpen(ctx context.Context) error {
	w.mutex.Lock()
	round := w.appender.RequestRound()
	w.mutex.Unlock()
	for {
		progressed := w.watchRound(round)
		if progressed == nil {
			return nil
		}
		w.config.Scheduler.Select(task.Channels{progressed, w.ctx.Done(), ctx.Done()})
		if w.ctx.Err() != nil {
			return series.Errorf(series.CodeNotOwner, "journal %v is closed", w.config.Journal.ID)
		}
		if ctx.Err() != nil {
			return series.Errorf(series.CodeUnavailable, "no majority of journal group %s confirmed the read: %v", w.config.Journal.Group, ctx.Err())
		}
	}
}

// watchRound returns nil if round is confirmed, and otherwise a channel that is closed at the next response.
func (w *Writer) watchRound(round uint64) <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.appender.ConfirmedRound() >= round {
		return nil
	}
	return w.progressed.Next()
}

// GetUsage returns the usage of the journal group, or nil if it is unknown.
func (w *Writer) GetUsage() *pb.JournalUsage {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.appender.Usage()
}

// HasFillingMember is protocol.Tracker.HasFillingMember.
func (w *Writer) HasFillingMember() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.appender.HasFillingMember()
}

func (w *Writer) startInterval(interval time.Duration) {
	if w.loop != nil {
		w.loop.HoldWrites(interval, w.endInterval) // Small writes cannot enter a record before then.
	} else {
		w.config.Scheduler.AfterFunc(interval, w.endInterval)
	}
}

func (w *Writer) endInterval() {
	defer w.SendAppended()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.appender.EndInterval()
}

func (w *Writer) sendIdleHeartbeat() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() == nil {
		w.appender.SendHeartbeat()
		w.hasSentHeartbeat = true
		// The next one shares the wake-ups of the other periodic tasks, and is never later than without that.
		now := w.config.Scheduler.Now()
		w.idleTimer.Reset(now.Add(protocol.EchoInterval).Truncate(protocol.EchoInterval).Sub(now))
	}
}

func (w *Writer) tick() {
	defer w.outbox.run(false) // A large record must not delay the next heartbeat.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasSentHeartbeat {
		w.appender.SendHeartbeat()
	}
	w.hasSentHeartbeat = false
	w.stall.sample(w.appender)
	if w.spansSites && w.commits.minCommitTime > 0 {
		w.appender.SetDistance(w.commits.minCommitTime)
	}
	w.commits.minCommitTime = 0
	if !w.appender.HasOpenSegment() {
		w.segmentTicks = w.config.Scheduler.Random().IntN(maxSegmentTicks)
	} else if w.segmentTicks++; w.segmentTicks >= maxSegmentTicks {
		w.appender.CloseSegment(w.closedSequence.Store)
		w.segmentTicks = w.config.Scheduler.Random().IntN(maxSegmentTicks / 4)
	}
	w.closeObsoleteConnections()
}
