package flush

import (
	"math"
	"time"
)

// A replay gains on the writes while it passes at least minReplayGain journal bytes for each new one.
const minReplayGain = 1.1

// catchUpTime is the time for which ranges may still spill after the cause has ended.
type catchUpTime time.Duration

// advance reports whether the cause is present, or some of the time remains.
func (c *catchUpTime) advance(elapsed time.Duration, hasCause bool) bool {
	if hasCause {
		*c += catchUpTime(elapsed)
	} else {
		*c = max(*c-catchUpTime(elapsed), 0)
	}
	return hasCause || *c > 0
}

// spillBacklog measures a replay against the writes. Its offsets are values of
// Flusher.GetUnflushedBytes, which no flush lowers that leaves out a spilled range.
type spillBacklog struct {
	// spills has the ends of those that the replay has not passed, from the oldest.
	spills []spillEnd
	// replayedOffset is the end of the last one that it has passed.
	replayedOffset int64
	// The initial offsets are those at the end of the last cause of spills.
	initialReplayedOffset, initialWrittenOffset int64
	hasFallenBehind                             bool
}

type spillEnd struct {
	sequence uint64
	offset   int64
}

// advance takes the result of writebuffer.Set.GetReplayedSequence.
func (b *spillBacklog) advance(replayedSequence uint64, writtenOffset int64, hasCause bool) {
	if replayedSequence == math.MaxUint64 {
		*b = spillBacklog{}
	}
	for len(b.spills) > 0 && b.spills[0].sequence <= replayedSequence {
		b.spills, b.replayedOffset = b.spills[1:], b.spills[0].offset
	}
	if hasCause {
		b.initialReplayedOffset, b.initialWrittenOffset, b.hasFallenBehind = b.replayedOffset, writtenOffset, false
	}
}

// admitSpill reports whether the replay gains on the writes. It counts the oldest spill as replayed, because the replay may be near its end.
// A refusal lasts until the next cause: the replay also gains while the producers wait, and further spills would prolong it.
func (b *spillBacklog) admitSpill(writtenOffset int64) bool {
	if len(b.spills) == 0 || float64(b.spills[0].offset-b.initialReplayedOffset) < minReplayGain*float64(writtenOffset-b.initialWrittenOffset) {
		b.hasFallenBehind = true
	}
	return !b.hasFallenBehind
}
