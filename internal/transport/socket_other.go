//go:build !linux

package transport

import (
	"io"
	"net"
)

// socket is the fast path of a TCP connection, which only Linux has.
type socket struct{ io.Reader }

func newSocket(net.Conn) *socket { return nil }

func (*socket) tryWrite([]byte) int { return 0 }
