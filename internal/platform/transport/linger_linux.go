package transport

import "golang.org/x/sys/unix"

// DiscardOutputOnClose makes Close discard the bytes that the peer has not received. Otherwise the kernel retransmits them for minutes.
func (c *Conn) DiscardOutputOnClose() {
	if c.socket != nil {
		c.socket.discardsOutput.Store(true)
	}
}

// disableLinger makes the closing of descriptor reset its connection, if that has unacknowledged output.
func disableLinger(descriptor int) {
	if queuedBytes, _ := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ); queuedBytes > 0 {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
}
