package subscription

// Limits are the sizes of a session's steps. All are positive, and none affects what a subscriber ends up with.
type Limits struct {
	// PageEntries bounds the time for which a session holds the Log's mutex.
	PageEntries int
	// A response ends with the mutation at which it reaches ResponseBytes.
	ResponseBytes int
	// Up to BatchRanges catch up from the same stamp. They are few, so that the Log still has what they missed meanwhile.
	BatchRanges int
	// A catch-up reads up to PageStreams at a time: up to PagePoints of the first, and as many of all others together.
	// It reads at most PageIntervals of each. A larger write is forwarded in parts. PagePoints is at most batch.MaxPoints.
	PageStreams, PagePoints, PageIntervals int
}

// DefaultLimits are those of a real node. Tests use smaller ones.
var DefaultLimits = Limits{
	PageEntries: 256, ResponseBytes: 128 << 10, BatchRanges: 32, PageStreams: 32, PagePoints: 32 << 10, PageIntervals: 64,
}
