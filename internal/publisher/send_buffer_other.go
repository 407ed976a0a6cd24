//go:build !linux

package publisher

import "net"

// countUnacknowledgedBytes returns 0, because the size of the send buffer is unknown.
func countUnacknowledgedBytes(net.Conn) int { return 0 }
