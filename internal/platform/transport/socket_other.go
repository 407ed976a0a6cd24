//go:build !linux

package transport

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// socket is the fast path of a TCP connection, which only Linux has.
type socket struct{ io.ReadWriteCloser }

func newSocket(net.Conn) (*socket, error) { return nil, nil }

func (*socket) tryWrite([]byte) int { return 0 }

func (*socket) serve(receive func(mayBlock bool) error) error { return receive(true) }

func (*socket) moveToSharedLoop(bool) bool { return false }

func (*socket) enlargeSendBuffer() {}

func (*socket) enlargeReceiveWindow() {}

func (*socket) moveToGate() bool { return false }

// HoldInput only calls release after duration on this system.
func HoldInput(duration time.Duration, release func()) { time.AfterFunc(duration, release) }

// AfterFuncOnLoop is time.AfterFunc on this system.
func AfterFuncOnLoop(_ context.Context, delay time.Duration, callback func()) task.Timer {
	return time.AfterFunc(delay, callback)
}
