//go:build !linux

package presence

import (
	"context"
	"errors"
	"net"
)

func checkSupport() error { return errors.New("the system is not Linux") }

func holdSocket(context.Context, *net.TCPConn) error { return errors.ErrUnsupported }
