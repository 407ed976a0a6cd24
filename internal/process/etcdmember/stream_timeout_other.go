//go:build !linux

package etcdmember

import (
	"net/netip"
	"time"
)

// shutDownSilentConnections leaves the connections to TCP's keepalive, because it needs Linux to list them.
func shutDownSilentConnections(func(remote netip.AddrPort) bool, time.Duration) error { return nil }
