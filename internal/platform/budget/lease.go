package budget

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/series"
)

// A transfer makes progress with each 1/progressDivisor of its lease, but at least minProgressBytes.
const (
	minProgressBytes = 64 << 10
	progressDivisor  = 64
)

// Lease is the memory of one request. Only one goroutine may use it at a time.
type Lease struct {
	pool             *Pool
	sequence         uint64
	interrupt        func()
	transferredBytes int64 // Since the last progress.

	// The pool's mutex guards changes of these fields.
	sizeBytes      int64
	requestedBytes int64 // Positive while the lease waits for that size.
	dequeued       chan struct{}
	blockedSince   time.Time // Zero unless the lease waits for memory or for its peer.
	isRevoked      bool
}

// NewLease returns an empty lease, which the caller must release. The pool calls
// interrupt to make a stalled transfer fail. It must not block or use the lease.
func (p *Pool) NewLease(interrupt func()) *Lease {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSequence++
	l := &Lease{pool: p, sequence: p.lastSequence, interrupt: interrupt}
	p.leases[l] = struct{}{}
	return l
}

// SizeBytes returns the memory that the lease holds.
func (l *Lease) SizeBytes() int64 { return l.sizeBytes }

// TryGrow adds extraBytes if the pool has them to spare, and reports whether it did.
func (l *Lease) TryGrow(extraBytes int64) bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	return l.pool.tryGrow(l, l.sizeBytes+extraBytes, false)
}

// Grow waits for extraBytes. It fails with series.CodeOverloaded.
func (l *Lease) Grow(ctx context.Context, extraBytes int64) error {
	p, sizeBytes := l.pool, l.sizeBytes+extraBytes
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isGranted := extraBytes <= 0 || p.tryGrow(l, sizeBytes, true)
	if isGranted {
		return nil
	}
	p.enqueueLease(l, sizeBytes)
	p.mutex.Unlock()
	ctx, cancel := p.scheduler.WithTimeout(ctx, p.config.QueueTimeout)
	p.scheduler.Wait(ctx, l.dequeued)
	cancel()
	p.mutex.Lock()
	if l.requestedBytes > 0 {
		p.dequeueLease(l)
		p.grantWaiting()
	}
	if l.sizeBytes < sizeBytes {
		return p.newOverloadError("try again later")
	}
	return nil
}

func (p *Pool) newOverloadError(detail string) error {
	return series.Errorf(series.CodeOverloaded, "this server is at its limit of %d bytes of memory for %s; %s",
		p.config.LimitBytes, p.config.Purpose, detail)
}

// ShrinkTo returns whatever the lease holds beyond sizeBytes.
func (l *Lease) ShrinkTo(sizeBytes int64) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.pool.tryResize(l, min(sizeBytes, l.sizeBytes), false)
	l.pool.grantWaiting()
}

// Release ends the lease. Its interrupt function is not called afterwards.
func (l *Lease) Release() {
	l.ShrinkTo(0)
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	delete(l.pool.leases, l)
}

// BeginTransfer declares that the request depends on its peer until EndTransfer.
func (l *Lease) BeginTransfer() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.blockedSince, l.transferredBytes = l.pool.scheduler.Now(), 0
}

// RecordTransfer counts bytes that the peer has sent or accepted.
func (l *Lease) RecordTransfer(byteCount int) {
	l.transferredBytes += int64(byteCount)
	if l.transferredBytes >= max(minProgressBytes, l.sizeBytes/progressDivisor) {
		l.BeginTransfer()
	}
}

// EndTransfer fails with series.CodeOverloaded if the lease was revoked.
func (l *Lease) EndTransfer() error {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.blockedSince = time.Time{}
	if l.isRevoked {
		return l.pool.newOverloadError("this transfer made too little progress for " + l.pool.config.StallTimeout.String())
	}
	return nil
}
