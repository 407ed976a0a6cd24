//go:build !linux

package transport

// DiscardOutputOnClose has an effect only on Linux.
func (*Conn) DiscardOutputOnClose() {}
