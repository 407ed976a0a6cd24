package route

import (
	"math"
	"time"
)

const (
	// Probes may use minProbeBytesPerSecond, and 1/acknowledgedBytesPerProbeByte of what the owners acknowledge.
	// Unused bytes expire with the time constant budgetLifetime, so a burst is a few seconds of either.
	minProbeBytesPerSecond        = 1536
	acknowledgedBytesPerProbeByte = 4
	budgetLifetime                = 12 * time.Second
	idleBudgetBytes               = float64(minProbeBytesPerSecond * budgetLifetime / time.Second)

	// A response within maxUnqueuedLatency shows that no earlier probe is still in a queue of the client's link.
	maxUnqueuedLatency = 250 * time.Millisecond

	// The bytes that a client sends for a ping, for a TLS handshake with a request, and for padding.
	pingBytes      = 64
	handshakeBytes = 2 << 10
	paddingBytes   = 9 << 10
)

// probeBudget keeps probes from filling a narrow link, on which every owner is late. Its zero value has idleBudgetBytes.
type probeBudget struct {
	excessBytes float64 // The balance less idleBudgetBytes.
	updatedAt   time.Time
}

func (b *probeBudget) addBytes(now time.Time, byteCount float64) {
	if age := now.Sub(b.updatedAt); age >= TickInterval {
		decayedBytes := b.excessBytes * math.Exp(-age.Seconds()/budgetLifetime.Seconds())
		b.excessBytes, b.updatedAt = min(decayedBytes, b.excessBytes+age.Seconds()*minProbeBytesPerSecond), now
	}
	b.excessBytes += byteCount
}

// recordLatency takes the time of any probe or request.
func (b *probeBudget) recordLatency(latency time.Duration) {
	if latency <= maxUnqueuedLatency {
		b.excessBytes = max(b.excessBytes, 0)
	}
}

func (b *probeBudget) getBalance(now time.Time) float64 {
	b.addBytes(now, 0)
	return b.excessBytes + idleBudgetBytes
}

func (b *probeBudget) hasBytes(now time.Time) bool { return b.getBalance(now) > 0 }

// hasSpareBytes is for the probes of a path that is not needed. They leave a reserve for races.
func (b *probeBudget) hasSpareBytes(now time.Time) bool { return b.getBalance(now) > idleBudgetBytes/2 }

func (p *Probe) estimateBytes() float64 {
	if p.IsPing {
		return pingBytes
	}
	byteCount := float64(handshakeBytes)
	if p.Forwarder != Direct {
		byteCount += handshakeBytes
	}
	if p.IsPadded {
		byteCount += paddingBytes
	}
	return byteCount
}

// RecordAcknowledgedBytes takes the size of requests that any owner has answered.
func (s *Selector) RecordAcknowledgedBytes(now time.Time, byteCount int64) {
	s.budget.addBytes(now, float64(byteCount)/acknowledgedBytesPerProbeByte)
}
