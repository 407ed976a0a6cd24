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
// of them, which costs more than a small message. See journal/write-path-wakeups.md.
type eventLoop struct {
	poller *poller
	// sockets is keyed by descriptor, and guarded by the mutex of eventLoops.
	sockets map[int32]*socket
}

var eventLoops struct {
	mutex   sync.RWMutex
	running []*eventLoop
}

// joinEventLoop sets s.loop.
func joinEventLoop(s *socket) (err error) {
	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	if s.loop, err = selectEventLoop(); err != nil {
		return err
	}
	s.loop.sockets[int32(s.descriptor)] = s
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.descriptor)}
	if err := unix.EpollCtl(s.loop.poller.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, &event); err != nil {
		s.loop.remove(s)
		return fmt.Errorf("epoll_ctl: %w", err)
	}
	return nil
}

func leaveEventLoop(s *socket) {
	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	_ = unix.EpollCtl(s.loop.poller.descriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	s.loop.remove(s)
}

// selectEventLoop requires the mutex of eventLoops.
func selectEventLoop() (*eventLoop, error) {
	if running := eventLoops.running; len(running) > 0 {
		smallest := slices.MinFunc(running, func(a, b *eventLoop) int { return len(a.sockets) - len(b.sockets) })
		if len(smallest.sockets) < socketsPerLoop || len(running) >= runtime.GOMAXPROCS(0)/processorsPerLoop {
			return smallest, nil
		}
	}
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	loop := &eventLoop{poller: poller, sockets: map[int32]*socket{}}
	eventLoops.running = append(eventLoops.running, loop)
	go poller.run(loop.handleEvents)
	return loop, nil
}

// remove ends the loop with its last socket. It requires the mutex of eventLoops.
func (l *eventLoop) remove(s *socket) {
	if delete(l.sockets, int32(s.descriptor)); len(l.sockets) == 0 {
		eventLoops.running = slices.DeleteFunc(eventLoops.running, func(other *eventLoop) bool { return other == l })
		l.poller.stop()
	}
}

func (l *eventLoop) handleEvents(events []unix.EpollEvent) {
	deadline := time.Now().Add(maxPollDuration)
	for _, event := range events {
		eventLoops.mutex.RLock()
		s := l.sockets[event.Fd]
		eventLoops.mutex.RUnlock()
		if s == nil {
			continue
		}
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
