package presence

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const descriptorDirectory = "/proc/thread-self/fd/"

// checkSupport fails before Linux 5.9, without /proc, and under some seccomp filters.
var checkSupport = sync.OnceValue(func() error { return <-startIsolatedThread(nil, func() error { return nil }) })

// holdSocket moves socket to the descriptor table of one thread, and waits until
// the peer closes it or ctx ends.
//
// A thread that exits releases the address space and then its descriptor table.
// Only the last one unmaps the memory, so at most one of the presence
// connections of a process closes late.
func holdSocket(ctx context.Context, socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	// The runtime's poller cannot serve another table, so closing a pipe ends the wait.
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("create a pipe: %w", err)
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	var result <-chan error
	if err := raw.Control(func(descriptor uintptr) {
		result = startIsolatedThread([]int{int(descriptor), pipe[0]}, func() error {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}, {Fd: int32(pipe[0])}}
			for {
				if _, err := unix.Poll(polled, -1); !errors.Is(err, unix.EINTR) {
					return err
				}
			}
		})
	}); err != nil {
		return err
	}
	_ = socket.Close() // The thread has the only other descriptor.
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startIsolatedThread runs work on a thread that ends with it, and whose own
// descriptor table has copies of kept. It returns once that table exists.
func startIsolatedThread(kept []int, work func() error) <-chan error {
	result, isStarted := make(chan error, 1), make(chan struct{})
	var run func()
	run = func() {
		runtime.LockOSThread()
		// The main thread never ends, and /proc/PID/fd shows its table. While this goroutine occupies it, the next gets another.
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread()
			go run()
			<-isStarted
			return
		}
		err := unshareDescriptors(kept)
		if close(isStarted); err == nil {
			err = work()
		}
		result <- err
	}
	go run()
	<-isStarted
	return result
}

// unshareDescriptors gives the calling thread its own table, with only kept, the
// standard streams, and the anonymous inodes, through which the runtime wakes its poller.
func unshareDescriptors(kept []int) error {
	// Container runtimes permit this call, unlike unshare(2).
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return fmt.Errorf("close_range(CLOSE_RANGE_UNSHARE): %w", err)
	}
	entries, err := os.ReadDir(descriptorDirectory)
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		target, err := os.Readlink(descriptorDirectory + entry.Name())
		if err == nil && descriptor > unix.Stderr && !slices.Contains(kept, descriptor) && !strings.HasPrefix(target, "anon_inode:") {
			_ = unix.Close(descriptor)
		}
	}
	return err
}
