// Package link emulates a network link of limited bandwidth, with loss and
// delay, for the packets that a packet filter marks. The packets pass
// through this process, so the kernel needs no netem.
//
// Invariant: routes and devices change only in a private network namespace, or after DedicateMachine.
package link

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	// mtuBytes is that of Ethernet, so that a loss applies to packets of a realistic size.
	mtuBytes = 1500
	// maxPacketBytes is the MTU of a link itself, which must not be below that of any path.
	maxPacketBytes = 65535
	// maxPacketsInFlight bounds the memory of each queue of a link.
	maxPacketsInFlight = 1 << 18
	// A packet that is delivered maxLateness after its arrival time shows that the emulation distorts the run.
	maxLateness = 20 * time.Millisecond
)

// shaper decides whether and when each packet of one direction arrives.
type shaper struct {
	config workload.Link

	mutex  sync.Mutex
	random *rand.Rand
	// idleAt is the time at which the queued packets have been transmitted.
	idleAt time.Time
}

func (s *shaper) schedulePacket(now time.Time, byteCount int) (arrival time.Time, isDelivered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queueDelay := max(s.idleAt.Sub(now), 0)
	if queueDelay > time.Duration(s.config.MaxQueueDelay) || s.random.Float64() < s.config.LossFraction {
		return time.Time{}, false
	}
	var transmissionTime time.Duration
	if rate := s.config.MegabitsPerSecond; rate > 0 {
		transmissionTime = time.Duration(float64(8*byteCount) / rate * float64(time.Microsecond))
	}
	s.idleAt = now.Add(queueDelay + transmissionTime)
	return s.idleAt.Add(time.Duration(s.config.Delay)), true
}

// forwardPackets writes each packet of one queue of a device back to it at its arrival time.
// After a failed read, it delivers the packets in flight and returns that error.
func (s *shaper) forwardPackets(device io.ReadWriter) error {
	type packet struct {
		content []byte
		arrival time.Time
	}
	inFlight := make(chan packet, maxPacketsInFlight)
	var readError error
	go func() {
		defer close(inFlight)
		buffer := make([]byte, maxPacketBytes)
		for {
			var byteCount int
			if byteCount, readError = device.Read(buffer); readError != nil {
				return
			}
			arrival, isDelivered := s.schedulePacket(time.Now(), byteCount)
			if isDelivered {
				inFlight <- packet{bytes.Clone(buffer[:byteCount]), arrival}
			}
		}
	}()
	var warnedAt time.Time
	for next := range inFlight {
		time.Sleep(time.Until(next.arrival))
		if lateness := time.Since(next.arrival); lateness > maxLateness && time.Since(warnedAt) > time.Second {
			slog.Warn("an emulated link delivers packets late", "delay", s.config.Delay, "lateness", lateness, "queued_packets", len(inFlight))
			warnedAt = time.Now()
		}
		_, _ = device.Write(next.content) // A failure is a lost packet, which TCP sends again.
	}
	return readError
}
