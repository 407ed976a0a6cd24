package c37118source

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// suppressWakeUps makes conn readable only once it holds ReadBufferBytes or has ended. It returns nil unless that has succeeded.
func suppressWakeUps(conn net.Conn) syscall.RawConn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil
	}
	var optionError error
	err = raw.Control(func(descriptor uintptr) { optionError = setWakeUpBytes(descriptor, ReadBufferBytes) })
	if err != nil || optionError != nil {
		return nil
	}
	return raw
}

func setWakeUpBytes(descriptor uintptr, size int) error {
	return syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, size)
}

// readWithoutWaiting returns 0 and nil if the socket is empty. Linux ignores SO_RCVLOWAT in such a read.
func readWithoutWaiting(descriptor uintptr, buffer []byte) (int, error) {
	// The call cannot block, so the scheduler need not prepare to give the processor to another thread.
	size, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	switch {
	case errno == syscall.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case size == 0:
		return 0, io.EOF
	}
	return int(size), nil
}
