package transport

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll = 128
	// A poller is busy after busyPollCount polls without a pause of runtimeTimeSlice.
	busyPollCount = 256
	// The runtime takes the processor from a goroutine that has not yielded for runtimeTimeSlice,
	// and its monitor thread then wakes about 60 times. A busy poller yields before that.
	runtimeTimeSlice = 10 * time.Millisecond
	yieldInterval    = runtimeTimeSlice / 2
	// stopEventID identifies the event of poller.stop. It is no valid descriptor.
	stopEventID = -1
)

// poller waits for the events of an epoll instance. While it is idle, it waits in the runtime's
// poller. That runs the scheduler and several system calls for each wake-up, so while it is busy, it
// blocks in epoll_wait itself and keeps its processor. See journal/decisions/single-frames.md.
type poller struct {
	descriptor int
	// gate is a second epoll instance, through which the runtime watches descriptor while the poller is idle.
	gate           *os.File
	gateDescriptor int
	events         [maxEventsPerPoll]unix.EpollEvent
	activity       pollActivity

	// stopMutex keeps stopDescriptor, an eventfd, open until stop has written to it.
	stopMutex      sync.Mutex
	stopDescriptor int
	isStopped      atomic.Bool
}

func newPoller() (*poller, error) {
	p := &poller{descriptor: -1, stopDescriptor: -1}
	if err := p.openDescriptors(); err != nil {
		p.closeDescriptors()
		return nil, fmt.Errorf("create an event loop: %w", err)
	}
	return p, nil
}

func (p *poller) openDescriptors() (err error) {
	if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if p.stopDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return err
	}
	if p.gateDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	_ = unix.SetNonblock(p.gateDescriptor, true) // It cannot fail, and makes NewFile use the runtime's poller.
	p.gate = os.NewFile(uintptr(p.gateDescriptor), "epoll")
	stopEvent := unix.EpollEvent{Events: unix.EPOLLIN, Fd: stopEventID}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, p.stopDescriptor, &stopEvent); err != nil {
		return err
	}
	return unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_ADD, p.descriptor, &unix.EpollEvent{})
}

func (p *poller) closeDescriptors() {
	p.stopMutex.Lock()
	defer p.stopMutex.Unlock()
	_ = p.gate.Close()
	_ = unix.Close(p.descriptor)
	_ = unix.Close(p.stopDescriptor)
}

// stop makes run return. It must be called only once.
func (p *poller) stop() {
	p.stopMutex.Lock()
	defer p.stopMutex.Unlock()
	p.isStopped.Store(true)
	_, _ = unix.Write(p.stopDescriptor, binary.NativeEndian.AppendUint64(nil, 1))
}

// run passes each batch of events to handle until stop is called, and then closes the descriptors.
func (p *poller) run(handle func([]unix.EpollEvent)) {
	defer p.closeDescriptors()
	for !p.isStopped.Load() {
		p.runWhileIdle(handle)
		p.runWhileBusy(handle)
	}
}

func (p *poller) runWhileIdle(handle func([]unix.EpollEvent)) {
	p.setGateEvents(unix.EPOLLIN)
	defer p.setGateEvents(0)
	// Neither call can fail, because gate is open and has no deadline.
	raw, _ := p.gate.SyscallConn()
	_ = raw.Read(func(uintptr) (isDone bool) {
		for {
			p.poll(handle, false)
			if p.isStopped.Load() || p.shouldBlock() {
				return true
			}
			// The runtime watches gate for edges, so it must not be ready when the wait begins.
			if count, errno := p.readEvents(p.gateDescriptor, false); count == 0 && errno == 0 {
				return false
			}
		}
	})
}

func (p *poller) runWhileBusy(handle func([]unix.EpollEvent)) {
	yieldedAt := p.activity.polledAt
	for !p.isStopped.Load() && p.activity.isBusy() {
		p.poll(handle, true)
		if p.activity.polledAt.Sub(yieldedAt) >= yieldInterval {
			yieldedAt = p.activity.polledAt
			runtime.Gosched()
		}
	}
}

// shouldBlock is false in a process that cannot spare a processor.
func (p *poller) shouldBlock() bool {
	return p.activity.isBusy() && runtime.GOMAXPROCS(0) >= processorsPerLoop
}

func (p *poller) setGateEvents(events uint32) {
	// Modifying an existing registration cannot fail.
	_ = unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &unix.EpollEvent{Events: events})
}

// poll passes one batch of events to handle.
func (p *poller) poll(handle func([]unix.EpollEvent), mayBlock bool) {
	count, errno := p.readEvents(p.descriptor, mayBlock)
	if errno != 0 { // Only EINTR is possible.
		return
	}
	p.activity.recordPoll(time.Now())
	handle(p.events[:count])
}

// readEvents fills p.events from the epoll instance descriptor.
func (p *poller) readEvents(descriptor int, mayBlock bool) (count uintptr, errno syscall.Errno) {
	if mayBlock {
		const infiniteTimeout = ^uintptr(0)
		count, _, errno = syscall.Syscall6(unix.SYS_EPOLL_PWAIT,
			uintptr(descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventsPerPoll, infiniteTimeout, 0, 0)
	} else { // A call that is announced to the scheduler would wake the monitor thread of an idle process.
		count, _, errno = syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT,
			uintptr(descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventsPerPoll, 0, 0, 0)
	}
	return count, errno
}

// pollActivity counts the polls since the last pause.
type pollActivity struct {
	polledAt  time.Time
	pollCount int
}

func (a *pollActivity) recordPoll(now time.Time) {
	if now.Sub(a.polledAt) >= runtimeTimeSlice {
		a.pollCount = 0
	}
	a.polledAt = now
	a.pollCount = min(a.pollCount+1, busyPollCount)
}

func (a *pollActivity) isBusy() bool { return a.pollCount == busyPollCount }
