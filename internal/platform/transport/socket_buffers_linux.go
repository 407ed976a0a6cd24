package transport

import (
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A socket's buffers bound the bytes of one round trip. See journal/decisions/standing-queues.md.
const (
	// maxSendBufferBytes is the size of a journal's window.
	maxSendBufferBytes = 16 << 20
	// largeReceiveWindowBytes is the default limit of the peer's send buffer.
	largeReceiveWindowBytes = 4 << 20
)

var getSendBufferBytes = sync.OnceValue(func() int {
	return selectSendBufferBytes(readLastSysctlNumber("net/core/wmem_max"), readLastSysctlNumber("net/ipv4/tcp_wmem"))
})

// selectSendBufferBytes returns the size of the largest send buffer that a process can request, or zero if the kernel's
// own tuning reaches that. A request ends that tuning, and the kernel grants at most twice maxRequestBytes.
func selectSendBufferBytes(maxRequestBytes, maxTunedBytes int) int {
	if sizeBytes := min(2*maxRequestBytes, maxSendBufferBytes); maxTunedBytes > 0 && sizeBytes > maxTunedBytes {
		return sizeBytes
	}
	return 0
}

// readLastSysctlNumber returns zero if the setting is unreadable.
func readLastSysctlNumber(name string) (number int) {
	text, _ := os.ReadFile("/proc/sys/" + name)
	for field := range strings.FieldsSeq(string(text)) {
		number, _ = strconv.Atoi(field)
	}
	return number
}

func (s *socket) enlargeSendBuffer() {
	if sizeBytes := getSendBufferBytes(); sizeBytes > 0 {
		s.setOption(unix.SO_SNDBUF, sizeBytes/2)
	}
}

// enlargeReceiveWindow uses the low-water mark, for which the kernel enlarges the buffer. Unlike SO_RCVBUF, that leaves its tuning on.
func (s *socket) enlargeReceiveWindow() {
	s.setOption(unix.SO_RCVLOWAT, largeReceiveWindowBytes)
	s.setOption(unix.SO_RCVLOWAT, 1)
}

func (s *socket) setOption(option, value int) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.descriptor >= 0 {
		_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, option, value)
	}
}
