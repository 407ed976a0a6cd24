package admission

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// roundBytes is what each round adds to the deficit of a waiting flow. It is the smallest limit of a portion.
const roundBytes = minAllowanceBytes / 2

// The backlog of a takeover reaches a node whose window has had no reason to grow, and each step of that growth takes a commit.
const resendAllowanceFactor = 8

// Live frames keep their rate, so a small window would only move their queue to the producer. A flow may therefore have the frames
// of the present commit delay in flight, whatever its cause. Those of targetQueueDelay and of catchUpFactor base delays drain its backlog.
const catchUpFactor = 8

// WindowConfig describes a Window.
type WindowConfig struct {
	// MaxBytes is the limit of the journal on its uncommitted bytes.
	MaxBytes int64
	// GetWriterCount returns the number of open journals in the group.
	GetWriterCount func() int64
	// GetPathDelay, unless nil, returns the least time in which the replicas of the last commit can acknowledge a record, or zero.
	GetPathDelay func() time.Duration
}

// Window divides the uncommitted bytes of a journal among flows. A flow never waits while it stays within an
// equal share. The others share the rest of the window by deficit round robin. It is safe for concurrent use.
type Window struct {
	controller *Controller
	config     WindowConfig
	// portionBytes is the size at which two portions fit into an allowance.
	portionBytes atomic.Int64

	mutex         sync.Mutex
	sizer         windowSizer
	inFlightBytes int64
	// excessCount is the number of grants in flight that exceeded a share.
	excessCount int
	// activeCount is the number of flows that wait or have bytes in flight.
	activeCount int64
	waiting     list.List // Of *Flow.
	// A round starts with the first grant after the end of the previous one.
	isInRound             bool
	round                 round
	roundStartedAt        time.Time
	previousRoundDuration time.Duration
}

// Flow is a producer's use of a Window, whose mutex guards it.
type Flow struct {
	// MayProceed is notified when a failed TryAcquire is worth repeating.
	MayProceed task.Signal
	// IsResending raises the allowance by resendAllowanceFactor. Only the caller of TryAcquire accesses it and LiveBytesPerSecond.
	IsResending bool
	// LiveBytesPerSecond is the size of one second of the flow's live frames, or zero if its next portion has none.
	LiveBytesPerSecond int64
	inFlightBytes      int64
	isActive           bool
	queueElement       *list.Element // Nil unless the flow waits.
	// missingBytes is the size of the waiting portion, minus the deficit that the rounds have granted.
	missingBytes int64
}

// Grant is the space of one portion in a Window.
type Grant struct {
	flow      *Flow
	sizeBytes int64
	grantedAt time.Time
	isExcess  bool
	endsRound bool
}

// NewWindow returns a window whose slow commits also reduce the other work of c.
func (c *Controller) NewWindow(config WindowConfig) *Window {
	w := &Window{controller: c, config: config, sizer: windowSizer{maxWindowBytes: config.MaxBytes, allowanceBytes: maxAllowanceBytes}}
	w.portionBytes.Store(maxAllowanceBytes / 2)
	return w
}

// NewFlow returns a flow with nothing in flight.
func NewFlow() *Flow { return &Flow{MayProceed: task.NewSignal()} }

// GetPortionBytes returns the size into which a producer should divide its backlog.
func (w *Window) GetPortionBytes() int64 { return w.portionBytes.Load() }

// TryAcquire grants sizeBytes to f, or else queues f until its next grant or StopWaiting.
func (w *Window) TryAcquire(f *Flow, sizeBytes int64) (granted Grant, ok bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !f.isActive {
		f.isActive = true
		w.activeCount++
	}
	w.round.demandBytes = max(w.round.demandBytes, w.inFlightBytes+sizeBytes)
	now := w.controller.scheduler.Now()
	isExcess := f.inFlightBytes+sizeBytes > w.getShareBytes(f, sizeBytes) && !w.fitsLiveAllowance(now, f, sizeBytes)
	if isExcess && !w.joinQueue(f, sizeBytes) {
		w.round.hasWaitingFlow = true
		return Grant{}, false
	}

	granted = Grant{flow: f, sizeBytes: sizeBytes, grantedAt: now, isExcess: isExcess, endsRound: !w.isInRound}
	f.inFlightBytes += sizeBytes
	w.inFlightBytes += sizeBytes
	if isExcess {
		w.excessCount++
	}
	if granted.endsRound {
		w.isInRound, w.roundStartedAt = true, now
		w.round = round{minDelay: math.MaxInt64, earlierBytes: w.inFlightBytes - sizeBytes, demandBytes: w.inFlightBytes, hasWaitingFlow: w.waiting.Len() > 0}
	}
	w.leaveQueue(f)
	return granted, true
}

// joinQueue queues f, unless it waits already, and reports whether it may proceed.
func (w *Window) joinQueue(f *Flow, sizeBytes int64) bool {
	if f.queueElement == nil {
		f.queueElement = w.waiting.PushBack(f)
		f.missingBytes = sizeBytes
	}
	return w.selectNext() == f
}

// selectNext returns the waiting flow that may proceed, or nil. It stays selected until it leaves the queue.
func (w *Window) selectNext() *Flow {
	for w.waiting.Len() > 0 && w.hasSpace() {
		head := w.waiting.Front().Value.(*Flow)
		if head.missingBytes <= roundBytes || w.waiting.Len() == 1 {
			head.missingBytes = 0
			return head
		}
		head.missingBytes -= roundBytes
		w.waiting.MoveToBack(head.queueElement)
	}
	return nil
}

// getShareBytes returns the share of f, whose next portion has sizeBytes. A mutation of over half of the allowance has none.
// All allowances take at most half of the journal's own limit, at which producers would wait in no order.
func (w *Window) getShareBytes(f *Flow, sizeBytes int64) int64 {
	shareBytes, allowanceBytes := w.sizer.windowBytes/w.activeCount, w.sizer.allowanceBytes
	if f.IsResending {
		allowanceBytes *= resendAllowanceFactor
	}
	if sizeBytes > allowanceBytes/2 {
		return shareBytes
	}
	return max(shareBytes, min(allowanceBytes, w.config.MaxBytes/2/w.activeCount))
}

// fitsLiveAllowance reports whether the rate of f admits its next portion. The limit of that allowance shrinks with the fixed one.
func (w *Window) fitsLiveAllowance(now time.Time, f *Flow, sizeBytes int64) bool {
	commitDelay := w.previousRoundDuration
	if w.isInRound {
		commitDelay = max(commitDelay, now.Sub(w.roundStartedAt))
	}
	limit := maxQueueDelay * time.Duration(w.sizer.allowanceBytes) / maxAllowanceBytes
	allowedTime := min(commitDelay+targetQueueDelay+catchUpFactor*w.sizer.baseDelay, limit)
	return float64(f.inFlightBytes) < float64(f.LiveBytesPerSecond)*allowedTime.Seconds() && w.inFlightBytes+sizeBytes <= w.config.MaxBytes/2
}

// hasSpace always permits one excess grant, so that shares cannot starve a portion that is larger than one.
func (w *Window) hasSpace() bool {
	return w.inFlightBytes < w.sizer.windowBytes || w.excessCount == 0
}

// StopWaiting removes f from the queue.
func (w *Window) StopWaiting(f *Flow) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.leaveQueue(f)
	w.deactivateIfIdle(f)
}

// Release follows the commit of a portion.
func (w *Window) Release(granted Grant) {
	delay := w.controller.scheduler.Since(granted.grantedAt)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	f := granted.flow
	f.inFlightBytes -= granted.sizeBytes
	w.inFlightBytes -= granted.sizeBytes
	if granted.isExcess {
		w.excessCount--
	}
	w.round.minDelay = min(w.round.minDelay, delay)
	if granted.endsRound {
		w.finishRound(delay)
	}
	if f.queueElement != nil {
		f.MayProceed.Notify()
	}
	w.deactivateIfIdle(f)
	w.notifyNext()
}

func (w *Window) finishRound(duration time.Duration) {
	w.isInRound, w.previousRoundDuration = false, duration
	w.round.duration, w.round.writerCount = duration, w.config.GetWriterCount()
	if w.config.GetPathDelay != nil {
		w.round.pathDelay = w.config.GetPathDelay()
	}
	w.sizer.addRound(w.round)
	w.portionBytes.Store(w.sizer.allowanceBytes / 2)
	// A single slow commit counts here, because a flush or a replay can be its cause, and those can wait.
	w.controller.recordCommitDelay(duration - w.sizer.baseDelay)
}

func (w *Window) leaveQueue(f *Flow) {
	if f.queueElement != nil {
		w.waiting.Remove(f.queueElement)
		f.queueElement = nil
		w.notifyNext()
	}
}

func (w *Window) deactivateIfIdle(f *Flow) {
	if f.isActive && f.inFlightBytes == 0 && f.queueElement == nil {
		f.isActive = false
		w.activeCount--
	}
}

func (w *Window) notifyNext() {
	if next := w.selectNext(); next != nil {
		next.MayProceed.Notify()
	}
}
