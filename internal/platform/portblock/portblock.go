// Package portblock reserves loopback ports for servers that bind them later, or restart on them.
//
// A port that the system assigned is unsuitable: while it is unbound, any outgoing connection or
// other listener can take it. Ports therefore come from blocks outside the ephemeral range. The
// owner of a block listens on its base port, which excludes all other users of this package.
package portblock

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"
)

// PortCount is the number of ports in a block, without its base port.
const PortCount = blockSize - 1

const (
	firstPort  = 10240
	blockSize  = 32
	blockCount = 680

	retainAttemptCount = 5
	retainRetryDelay   = 20 * time.Millisecond

	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// Block is the base port of a block.
type Block int

// ReserveFree reserves a block whose ports are all unbound, until reservation is closed.
func ReserveFree() (_ Block, reservation io.Closer, _ error) {
	ephemeralRange, _ := os.ReadFile(ephemeralRangePath) // Only Linux has it.
	return reserveFirstFree(listBlocks(string(ephemeralRange)))
}

func reserveFirstFree(candidates []Block) (Block, io.Closer, error) {
	for _, block := range candidates {
		if block.isRetained() {
			continue
		}
		reservation, err := block.Reserve()
		if err != nil {
			continue
		}
		if block.arePortsFree() {
			return block, reservation, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no block of %d free ports in [%d, %d)", blockSize, firstPort, firstPort+blockCount*blockSize)
}

// listBlocks returns every block in a random order, with those that overlap
// ephemeralRange last. That is "FIRST LAST", or empty if unknown.
func listBlocks(ephemeralRange string) []Block {
	var first, last int
	_, _ = fmt.Sscan(ephemeralRange, &first, &last) // The default ranges of all systems are above the blocks.
	var outside, overlapping []Block
	for _, index := range rand.Perm(blockCount) {
		if base := firstPort + index*blockSize; base+blockSize <= first || base > last {
			outside = append(outside, Block(base))
		} else {
			overlapping = append(overlapping, Block(base))
		}
	}
	return append(outside, overlapping...)
}

// Reserve reserves b until reservation is closed. It fails if b is reserved already.
func (b Block) Reserve() (reservation io.Closer, _ error) {
	return net.Listen("tcp", FormatAddress(int(b)))
}

// Retain makes ReserveFree skip b until retention is closed, so that its owner can release
// it and call Reserve again. It binds the base port for UDP, and outlasts the probe of another process.
func (b Block) Retain() (retention io.Closer, err error) {
	for range retainAttemptCount {
		if retention, err = b.listenUDP(); err == nil {
			break
		}
		time.Sleep(retainRetryDelay)
	}
	return retention, err
}

func (b Block) listenUDP() (io.Closer, error) { return net.ListenPacket("udp", FormatAddress(int(b))) }

func (b Block) isRetained() bool {
	retention, err := b.listenUDP()
	if err == nil {
		retention.Close()
	}
	return err != nil
}

// GetPort returns the port with an index in [0, PortCount).
func (b Block) GetPort(index int) int { return int(b) + 1 + index }

func (b Block) arePortsFree() bool {
	for index := range PortCount {
		listener, err := net.Listen("tcp", FormatAddress(b.GetPort(index)))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
