package protocol

import "time"

// In a group with many busy writers, each writer sends its small records to one member, its
// relay. That member exchanges them and their acknowledgements with the others, in batches for
// all of its writers. The path may lose anything: the writer then sends the records directly.
// See journal/single-frames.md.
const (
	// MaxRelayedBytes bounds a relayed record. A larger one costs more in copies than in messages.
	MaxRelayedBytes = 8 << 10
	// RelayCheckInterval is the time in which every member must acknowledge a relayed record.
	RelayCheckInterval = 20 * time.Millisecond
	// MaxRelayRoundTrip bounds the distance to the relay. The detour adds at most twice as much.
	MaxRelayRoundTrip = time.Millisecond

	// Below these counts, a batch has about one record, and so saves no message.
	minRelayWriterCount     = 12
	minRelayRecordsPerCheck = 2

	// A writer relays after minRelayCheckCount successful checks. Each commit that the relay
	// has delayed doubles that, because the members may be unable to reach each other.
	minRelayCheckCount = 8
	maxRelayBackoff    = 9
	// The backoff falls by one after each relayRecoveryCheckCount checks with a working relay.
	relayRecoveryCheckCount = 40
)

// RelayObservation is what a writer has seen since its previous check.
type RelayObservation struct {
	WriterCount int64
	RecordCount uint64
	// IsAvailable means that all members support relaying, and that the relay is within MaxRelayRoundTrip.
	IsAvailable bool
	// The records before the previous check are committed, or even durable on all members.
	IsCommitted, IsDurableOnAll bool
}

// RelaySelector decides whether a writer uses its relay. The zero value is ready.
type RelaySelector struct {
	// IgnoresLoad selects the relay even if that saves no messages.
	IgnoresLoad bool

	isRelaying   bool
	successCount int
	backoff      int
}

// IsRelaying reports whether the next small record goes to the relay.
func (s *RelaySelector) IsRelaying() bool { return s.isRelaying }

// Reset selects the direct connections.
func (s *RelaySelector) Reset() { s.isRelaying, s.successCount = false, 0 }

// RecordCheck applies an observation that covers at least RelayCheckInterval.
func (s *RelaySelector) RecordCheck(observed RelayObservation) {
	if s.isRelaying && !observed.IsCommitted {
		s.backoff = min(s.backoff+1, maxRelayBackoff)
	}
	isBusy := observed.WriterCount >= minRelayWriterCount && observed.RecordCount >= minRelayRecordsPerCheck
	if !observed.IsAvailable || !observed.IsDurableOnAll || (!isBusy && !s.IgnoresLoad) {
		s.Reset()
		return
	}
	s.successCount++
	if !s.isRelaying && s.successCount >= minRelayCheckCount<<s.backoff {
		s.isRelaying, s.successCount = true, 0
	} else if s.isRelaying && s.successCount >= relayRecoveryCheckCount {
		s.backoff, s.successCount = max(s.backoff-1, 0), 0
	}
}
