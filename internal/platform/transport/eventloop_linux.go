package transport

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A loop takes socketsPerLoop sockets before another one starts, up to one
	// loop for each processorsPerLoop.
	socketsPerLoop    = 128
	processorsPerLoop = 4
	// After maxPollDuration, the remaining sockets of a poll continue on their own goroutines.
	maxPollDuration = 5 * time.Millisecond
	hangupEvents    = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	socketEvents    = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
)

// eventLoop serves the sockets that are ready, one after another, on one
// goroutine. The runtime's poller would wake a goroutine and a thread for each
// of them, which costs more than a small message. See journal/decisions/write-path-wakeups.md.
type eventLoop struct {
	poller *poller
	// isRelay marks the loops of Conn.MoveToRelayLoop.
	isRelay bool
	// sources maps an int32 descriptor to its eventSource. The loop takes no lock that opening or closing
	// a socket holds, because many reconnects would then stop all connections. See journal/decisions/overload-collapse.md.
	sources sync.Map
	// sourceCount is guarded by the mutex of eventLoops.
	sourceCount int
}

// eventSource is a socket, a timer or the inputGate.
type eventSource interface {
	// handleEvents runs on the loop, and should end before deadline.
	handleEvents(events uint32, deadline time.Time)
}

var eventLoops struct {
	mutex   sync.Mutex
	running []*eventLoop
}

// joinEventLoop adds a source to a shared loop, and returns that.
func joinEventLoop(descriptor int, events uint32, source eventSource, isRelay bool) (*eventLoop, error) {
	loop, err := acquireEventLoop(isRelay)
	if err != nil {
		return nil, err
	}
	return loop, loop.addSource(descriptor, events, source)
}

// addSource requires that the caller has counted source.
func (l *eventLoop) addSource(descriptor int, events uint32, source eventSource) error {
	l.sources.Store(int32(descriptor), source)
	if err := unix.EpollCtl(l.poller.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}); err != nil {
		l.removeSource(descriptor)
		return fmt.Errorf("epoll_ctl: %w", err)
	}
	return nil
}

// moveToLoop leaves s on its loop if join fails. The new loop reports the input that is already there.
func (s *socket) moveToLoop(join func() (*eventLoop, error)) (hasMoved bool) {
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	if s.descriptor < 0 {
		return false
	}
	loop, err := join()
	if err == nil {
		s.loop.removeSource(s.descriptor)
		s.loop = loop
	}
	return err == nil
}

// moveToSharedLoop requires that s is on no loop of that kind.
func (s *socket) moveToSharedLoop(isRelay bool) (hasMoved bool) {
	return s.moveToLoop(func() (*eventLoop, error) { return joinEventLoop(s.descriptor, socketEvents, s, isRelay) })
}

// acquireEventLoop counts one more source for a loop, which then runs until the matching removeSource.
func acquireEventLoop(isRelay bool) (*eventLoop, error) {
	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	running := slices.DeleteFunc(slices.Clone(eventLoops.running), func(l *eventLoop) bool { return l.isRelay != isRelay })
	if len(running) > 0 {
		smallest := slices.MinFunc(running, func(a, b *eventLoop) int { return a.sourceCount - b.sourceCount })
		if smallest.sourceCount < socketsPerLoop || len(running) >= runtime.GOMAXPROCS(0)/processorsPerLoop {
			smallest.sourceCount++
			return smallest, nil
		}
	}
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	loop := &eventLoop{poller: poller, isRelay: isRelay, sourceCount: 1}
	eventLoops.running = append(eventLoops.running, loop)
	go poller.run(loop.handleEvents)
	return loop, nil
}

// removeSource ends the loop with its last source. descriptor must still be open.
func (l *eventLoop) removeSource(descriptor int) {
	_ = unix.EpollCtl(l.poller.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	l.sources.Delete(int32(descriptor))
	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	l.sourceCount--
	if l.sourceCount == 0 {
		eventLoops.running = slices.DeleteFunc(eventLoops.running, func(other *eventLoop) bool { return other == l })
		l.poller.stop()
	}
}

func (l *eventLoop) handleEvents(events []unix.EpollEvent) {
	deadline := time.Now().Add(maxPollDuration)
	for _, event := range events {
		if source, isOpen := l.sources.Load(event.Fd); isOpen {
			source.(eventSource).handleEvents(event.Events, deadline)
		}
	}
}

func (s *socket) handleEvents(events uint32, deadline time.Time) {
	if events&hangupEvents != 0 {
		s.hasHangup.Store(true)
	}
	if events&(unix.EPOLLOUT|hangupEvents) != 0 {
		s.isWritable.Notify()
	}
	if events&(unix.EPOLLIN|hangupEvents) != 0 {
		s.handleInput(deadline)
	}
}
