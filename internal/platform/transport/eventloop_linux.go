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
)

// eventLoop serves the sockets that are ready, one after another, on one
// goroutine. The runtime's poller would wake a goroutine and a thread for each
// of them, which costs more than a small message. See journal/decisions/write-path-wakeups.md.
type eventLoop struct {
	poller *poller
	// isRelay marks the loops of Conn.MoveToRelayLoop.
	isRelay bool
	// sockets maps an int32 descriptor to its *socket. The loop takes no lock that opening or closing
	// a socket holds, because many reconnects would then stop all connections. See journal/decisions/overload-collapse.md.
	sockets sync.Map
	// socketCount is guarded by the mutex of eventLoops.
	socketCount int
}

var eventLoops struct {
	mutex   sync.Mutex
	running []*eventLoop
}

// joinEventLoop sets s.loop, unless it fails.
func joinEventLoop(s *socket, isRelay bool) error {
	loop, err := acquireEventLoop(isRelay)
	if err != nil {
		return err
	}
	loop.sockets.Store(int32(s.descriptor), s)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor)}
	if err := unix.EpollCtl(loop.poller.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event); err != nil {
		loop.removeSocket(s.descriptor)
		return fmt.Errorf("epoll_ctl: %w", err)
	}
	s.loop = loop
	return nil
}

// moveToRelayLoop leaves s on its loop if no other can be started.
func (s *socket) moveToRelayLoop() {
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	if s.descriptor < 0 {
		return
	}
	previous := s.loop
	if err := joinEventLoop(s, true); err == nil {
		previous.removeSocket(s.descriptor)
	}
}

// acquireEventLoop counts one more socket for a loop, which then runs until the matching removeSocket.
func acquireEventLoop(isRelay bool) (*eventLoop, error) {
	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	running := slices.DeleteFunc(slices.Clone(eventLoops.running), func(l *eventLoop) bool { return l.isRelay != isRelay })
	if len(running) > 0 {
		smallest := slices.MinFunc(running, func(a, b *eventLoop) int { return a.socketCount - b.socketCount })
		if smallest.socketCount < socketsPerLoop || len(running) >= runtime.GOMAXPROCS(0)/processorsPerLoop {
			smallest.socketCount++
			return smallest, nil
		}
	}
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	loop := &eventLoop{poller: poller, isRelay: isRelay, socketCount: 1}
	eventLoops.running = append(eventLoops.running, loop)
	go poller.run(loop.handleEvents)
	return loop, nil
}

// removeSocket ends the loop with its last socket. descriptor must still be open.
func (l *eventLoop) removeSocket(descriptor int) {
	_ = unix.EpollCtl(l.poller.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	l.sockets.Delete(int32(descriptor))
	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	l.socketCount--
	if l.socketCount == 0 {
		eventLoops.running = slices.DeleteFunc(eventLoops.running, func(other *eventLoop) bool { return other == l })
		l.poller.stop()
	}
}

func (l *eventLoop) handleEvents(events []unix.EpollEvent) {
	deadline := time.Now().Add(maxPollDuration)
	for _, event := range events {
		value, isOpen := l.sockets.Load(event.Fd)
		if !isOpen {
			continue
		}
		s := value.(*socket)
		if event.Events&hangupEvents != 0 {
			s.hasHangup.Store(true)
		}
		if event.Events&(unix.EPOLLOUT|hangupEvents) != 0 {
			s.isWritable.Notify()
		}
		if event.Events&(unix.EPOLLIN|hangupEvents) != 0 {
			s.handleInput(deadline)
		}
	}
}
