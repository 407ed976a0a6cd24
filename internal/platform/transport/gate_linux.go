package transport

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// inputGate postpones the reads of connections whose requests would wait anyway. They then
// share one wake-up, which costs more than several requests. See journal/decisions/locality.md.
//
// Its sockets are in an epoll instance without a thread, which a shared loop watches while the gate is open.
type inputGate struct {
	sockets *eventLoop
	parent  *eventLoop
	timer   *loopTimer

	// pollMutex serializes the polls of sockets, because timer and parent can be on different loops.
	pollMutex sync.Mutex

	mutex     sync.Mutex
	releases  []func()
	isWatched bool
}

var errGateFull = errors.New("the gate has as many sockets as one loop serves")

// getInputGate returns the gate of this process, or nil if that is out of descriptors.
var getInputGate = sync.OnceValue(func() *inputGate {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	// The gate counts as a source of its own, so its loop is never stopped.
	g := &inputGate{sockets: &eventLoop{poller: &poller{descriptor: descriptor}, sourceCount: 1}, isWatched: true}
	if g.timer, err = newLoopTimer(context.Background(), g.releaseInput); err == nil {
		g.parent, err = joinEventLoop(descriptor, unix.EPOLLIN, g, false)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return nil
	}
	return g
})

func (s *socket) moveToGate() (hasMoved bool) {
	g := getInputGate()
	return g != nil && s.moveToLoop(func() (*eventLoop, error) {
		eventLoops.mutex.Lock()
		hasRoom := g.sockets.sourceCount <= socketsPerLoop
		if hasRoom {
			g.sockets.sourceCount++
		}
		eventLoops.mutex.Unlock()
		if !hasRoom {
			return nil, errGateFull
		}
		return g.sockets, g.sockets.addSource(s.descriptor, socketEvents, s)
	})
}

// HoldInput stops reading the connections of Conn.UseGate for at most duration. It then handles the input that has arrived,
// and calls release, which must not block. Reading continues afterwards, unless release has called HoldInput again.
func HoldInput(duration time.Duration, release func()) {
	g := getInputGate()
	if g == nil {
		time.AfterFunc(duration, release)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.releases = append(g.releases, release); len(g.releases) == 1 {
		g.timer.Reset(duration)
		g.updateWatch()
	}
}

func (g *inputGate) releaseInput() {
	g.handleEvents(0, time.Time{})
	g.mutex.Lock()
	releases := g.releases
	g.releases = nil
	g.mutex.Unlock()
	for _, release := range releases {
		release()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.updateWatch()
}

// updateWatch requires the mutex.
func (g *inputGate) updateWatch() {
	if g.isWatched == (len(g.releases) == 0) {
		return
	}
	event := unix.EpollEvent{Fd: int32(g.sockets.poller.descriptor)}
	if g.isWatched = !g.isWatched; g.isWatched {
		event.Events = unix.EPOLLIN
	}
	// Modifying an existing registration cannot fail.
	_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(g.parent.poller.descriptor), unix.EPOLL_CTL_MOD, uintptr(event.Fd), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func (g *inputGate) handleEvents(uint32, time.Time) {
	g.pollMutex.Lock()
	defer g.pollMutex.Unlock()
	g.sockets.poller.poll(g.sockets.handleEvents, false)
}
