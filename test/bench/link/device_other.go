//go:build !linux

package link

import (
	"errors"
	"net/netip"

	"github.com/phasordb/phasordb/test/bench/workload"
)

// CheckSupport returns an error, because a link needs Linux.
func CheckSupport() error { return errors.New("a link fault needs Linux") }

// EnterPrivateNamespace fails as CheckSupport does.
func EnterPrivateNamespace() error { return CheckSupport() }

// UseLargePackets fails as CheckSupport does.
func UseLargePackets() error { return CheckSupport() }

// DedicateMachine fails as CheckSupport does.
func DedicateMachine(netip.Addr) (restore func() error, err error) { return nil, CheckSupport() }

// Open fails as CheckSupport does.
func Open(workload.Link, uint64) (mark uint32, closeLink func() error, err error) {
	return 0, nil, CheckSupport()
}
