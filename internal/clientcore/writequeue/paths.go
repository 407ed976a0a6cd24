package writequeue

import (
	"time"

	"github.com/phasordb/phasordb/internal/clientcore/pathselect"
)

// If more than half of the links are late, and more than maxIndependentLateLinks, the
// cause is probably shared. Only those without any progress are probed then.
const maxIndependentLateLinks = 4

// HandleProbeResult processes the outcome of a StartProbe.
func (q *Queue) HandleProbeResult(now time.Time, probe *pathselect.Probe, isAnswered bool) {
	q.paths.HandleProbeResult(now, probe, isAnswered)
	q.applyPathEvents(now)
}

// checkPaths reports the late links to the selector.
func (q *Queue) checkPaths(now time.Time) {
	var lateLinks []*link
	for _, l := range q.links {
		isWaiting := l.parts.length > 0 && l.address != noAddress
		if isWaiting && (now.Sub(l.timedSince) > q.paths.GetLateLatency() || l.isStalled(now)) {
			lateLinks = append(lateLinks, l)
		}
	}
	isCauseShared := len(lateLinks) > max(maxIndependentLateLinks, len(q.links)/2)
	for _, l := range lateLinks {
		if !isCauseShared || l.isStalled(now) {
			q.paths.ReportLate(now, l.address)
		}
	}
	q.paths.Tick(now)
	q.applyPathEvents(now)
}

// measureLatency follows an acknowledgement. It times one part of l after another.
func (q *Queue) measureLatency(now time.Time, l *link) {
	if isReleased := l.timedPart.payload == nil; isReleased {
		q.paths.RecordLatency(now.Sub(l.timedSince))
		l.timedPart, l.timedSince = l.parts.last, now
	}
}

func (q *Queue) applyPathEvents(now time.Time) {
	for _, event := range q.paths.TakeEvents() {
		l := q.getLink(event.Probe.Owner)
		switch event.Kind {
		case pathselect.StartProbe:
			q.addAction(Action{Kind: StartProbe, Probe: event.Probe})
		case pathselect.PathChanged:
			if now.Sub(l.timedSince) <= q.paths.GetLateLatency() && !l.isStalled(now) {
				l.hasHadSession = false // The owner keeps up, so a small window would only delay writes.
			}
			q.replaceSession(now, l)
		case pathselect.PathConfirmed:
			// The handshake may have lost packets. It has sent no mutation, so a new one is cheap.
			if s := l.session; s != nil && !s.isHandshakeComplete && event.Probe.HasOvertaken(now, s.StartAt) {
				q.replaceSession(now, l)
			}
		}
	}
}

// replaceSession connects again without a delay.
func (q *Queue) replaceSession(now time.Time, l *link) {
	q.endSession(now, l)
	l.reconnectAt = now
	q.scheduleLink(now, l)
}
