package ingest

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// A mutation is a backfill if it has minBackfillPoints, and its last timestamp is not within maxLiveOffset of the present.
const (
	minBackfillPoints = 1024
	maxLiveOffset     = time.Minute
	// Backfills do not wait in a session with live frames in the last liveSessionTimeout, which would wait behind them.
	liveSessionTimeout = 3 * time.Second
)

// Frames are late if their age exceeds the normal one of their session by maxExcessFrameAge. That
// includes their wait in the producer and in an aggregator, and depends on no agreement of clocks.
// With an excess of minBacklogAge, their producer has a backlog.
const (
	maxExcessFrameAge = 100 * time.Millisecond
	minBacklogAge     = time.Second
)

func isLiveTime(now time.Time, timestamp int64) bool {
	return now.Add(-maxLiveOffset).UnixNano() <= timestamp && timestamp <= now.Add(maxLiveOffset).UnixNano()
}

// measureFrameAge reports the live frames of a request to the admission controller, and counts those of a backlog.
func (s *session) measureFrameAge(now time.Time, mutations []pendingMutation) {
	previous, pointCount := s.newestLiveTime, 0
	for index := range mutations {
		s.newestLiveTime = max(s.newestLiveTime, mutations[index].liveTime)
		pointCount += mutations[index].pointCount
	}
	if s.newestLiveTime == previous {
		return
	}
	s.advancedAt = now
	if previous != 0 { // A producer can send its first frame long before it starts its schedule.
		age := time.Duration(now.UnixNano() - s.newestLiveTime)
		s.frameAges.Record(now, age)
		excessAge := age - s.frameAges.GetNormal()
		s.sequencer.config.Admission.RecordLiveWrite(excessAge > maxExcessFrameAge)
		s.sequencer.backlogAge.addPoints(pointCount, excessAge)
		if excessAge >= minBacklogAge {
			s.sequencer.backlogPointCount.Add(int64(pointCount))
		}
	}
}

// waitForBackfillTurn delays the backfills of the next portion while live writes lack processors.
func (s *session) waitForBackfillTurn(ctx context.Context, mayBlock bool) error {
	controller := s.sequencer.config.Admission
	if !s.pending[0].awaitsTurn || s.scheduler.Since(s.advancedAt) < liveSessionTimeout || !controller.IsShedding() {
		return nil
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	pointCount := 0
	for index := range selectPortion(s.pending, s.sequencer.window.GetPortionBytes()).mutations {
		if pending := &s.pending[index]; pending.awaitsTurn {
			pointCount, pending.awaitsTurn = pointCount+pending.pointCount, false
		}
	}
	// Without a response, the producer would replace its connection and probe other paths.
	ctx, cancel := s.scheduler.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if !controller.ChargeBackfill(ctx, pointCount) {
		return &noSpaceError{series.Errorf(series.CodeOverloaded,
			"node %s lacks processors, and delays points that are not live", s.sequencer.config.NodeName)}
	}
	return nil
}
