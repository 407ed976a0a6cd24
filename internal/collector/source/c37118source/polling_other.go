//go:build !linux

package c37118source

import (
	"errors"
	"net"
	"syscall"
)

// suppressWakeUps returns nil, so each frame wakes the reader of its connection.
func suppressWakeUps(net.Conn) syscall.RawConn { return nil }

func setWakeUpBytes(uintptr, int) error { return errors.ErrUnsupported }

func readWithoutWaiting(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }
