package ingest

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// window divides the uncommitted bytes of a journal among its sessions. A session never waits
// while it stays within an equal share. The others take turns for the rest of the window.
// It is safe for concurrent use.
type window struct {
	getTime        func() time.Time
	getWriterCount func() int64
	// portionBytes is the cost at which two portions fit into any share.
	portionBytes atomic.Int64

	mutex         sync.Mutex
	controller    delayController
	inFlightBytes int64
	// excessCount is the number of grants in flight that exceeded a share.
	excessCount int
	// activeCount is the number of flows that wait or have bytes in flight.
	activeCount int64
	waiting     list.List // Of *flow, in the order of their turns.
	// One grant at a time measures the delay, which keeps the clock off most writes.
	isSampling  bool
	sampleStart time.Time
	sample      delaySample
	// peakDelay is the highest sample since TakePeakQueueDelay.
	peakDelay time.Duration
}

// flow is a session's use of a window, whose mutex guards it.
type flow struct {
	// mayProceed is notified when a failed tryAcquire is worth repeating.
	mayProceed    task.Signal
	inFlightBytes int64
	queueElement  *list.Element // Nil unless the flow waits.
	isActive      bool
}

// grant is the space of one portion in a window.
type grant struct {
	flow      *flow
	sizeBytes int64
	isExcess  bool
	isSample  bool
}

func newWindow(getTime func() time.Time, getWriterCount func() int64) *window {
	w := &window{getTime: getTime, getWriterCount: getWriterCount, controller: newDelayController()}
	w.portionBytes.Store(w.controller.allowanceBytes / 2)
	return w
}

func newFlow() *flow { return &flow{mayProceed: task.NewSignal()} }

// tryAcquire grants sizeBytes to f, or else queues f until its next grant or stopWaiting.
func (w *window) tryAcquire(f *flow, sizeBytes int64) (granted grant, ok bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !f.isActive {
		f.isActive = true
		w.activeCount++
	}
	w.sample.demandBytes = max(w.sample.demandBytes, w.inFlightBytes+sizeBytes)
	isExcess := f.inFlightBytes+sizeBytes > w.getShareBytes(sizeBytes)
	hasTurn := w.waiting.Front() == f.queueElement && w.hasSpace()
	if isExcess && !hasTurn {
		if f.queueElement == nil {
			f.queueElement = w.waiting.PushBack(f)
		}
		return grant{}, false
	}

	granted = grant{flow: f, sizeBytes: sizeBytes, isExcess: isExcess, isSample: !w.isSampling}
	f.inFlightBytes += sizeBytes
	w.inFlightBytes += sizeBytes
	if isExcess {
		w.excessCount++
	}
	if granted.isSample {
		w.isSampling, w.sampleStart = true, w.getTime()
		w.sample = delaySample{earlierBytes: w.inFlightBytes - sizeBytes, demandBytes: w.inFlightBytes}
	}
	w.leaveQueue(f)
	return granted, true
}

// getShareBytes returns the share of a flow whose next portion has sizeBytes. A large mutation has no allowance.
func (w *window) getShareBytes(sizeBytes int64) int64 {
	shareBytes := w.controller.windowBytes / w.activeCount
	if sizeBytes > w.portionBytes.Load() {
		return shareBytes
	}
	return max(shareBytes, w.controller.allowanceBytes)
}

// hasSpace always permits one excess grant, so that shares cannot starve a portion that is larger than one.
func (w *window) hasSpace() bool {
	return w.inFlightBytes < w.controller.windowBytes || w.excessCount == 0
}

// stopWaiting passes the turn of f to the next flow.
func (w *window) stopWaiting(f *flow) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.leaveQueue(f)
	w.deactivateIfIdle(f)
}

// release follows the commit of a portion.
func (w *window) release(granted grant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	f := granted.flow
	f.inFlightBytes -= granted.sizeBytes
	w.inFlightBytes -= granted.sizeBytes
	if granted.isExcess {
		w.excessCount--
	}
	if granted.isSample {
		w.isSampling = false
		w.sample.delay, w.sample.writerCount = w.getTime().Sub(w.sampleStart), w.getWriterCount()
		w.peakDelay = max(w.peakDelay, w.sample.delay)
		w.controller.addSample(w.sample)
		w.portionBytes.Store(w.controller.allowanceBytes / 2)
	}
	if f.queueElement != nil {
		f.mayProceed.Notify()
	}
	w.deactivateIfIdle(f)
	w.notifyNext()
}

// TakePeakQueueDelay returns the most by which a commit, finished or not, has
// been slower than that of an idle journal since the previous call.
func (s *Sequencer) TakePeakQueueDelay() time.Duration {
	w := s.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	peak := w.peakDelay
	w.peakDelay = 0
	if w.isSampling {
		peak = max(peak, w.getTime().Sub(w.sampleStart))
	}
	return max(peak-w.controller.baseDelay, 0)
}

func (w *window) leaveQueue(f *flow) {
	if f.queueElement != nil {
		w.waiting.Remove(f.queueElement)
		f.queueElement = nil
		w.notifyNext()
	}
}

func (w *window) deactivateIfIdle(f *flow) {
	if f.isActive && f.inFlightBytes == 0 && f.queueElement == nil {
		f.isActive = false
		w.activeCount--
	}
}

func (w *window) notifyNext() {
	if next := w.waiting.Front(); next != nil && w.hasSpace() {
		next.Value.(*flow).mayProceed.Notify()
	}
}
