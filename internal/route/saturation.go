package route

import "time"

const (
	// A trial must reach minTrialGain times the throughput of the path that it replaces.
	minTrialGain = 2
	// The time between trials doubles from minTrialInterval to maxTrialInterval.
	minTrialInterval = 15 * time.Second
	maxTrialInterval = 10 * time.Minute
)

// trial moves the traffic of a saturated path to another one, and compares the acknowledged bytes.
// Probes cannot detect saturation, because a link with fair queueing passes them at once.
type trial struct {
	// baselineBytesPerSecond is the throughput of the previous path, or 0 after a failed trial.
	baselineBytesPerSecond float64
	interval               time.Duration
	endsAt                 time.Time
	// previousForwarder is that of the previous path, unless that was the default one.
	previousForwarder *string
}

func (t *trial) isRunning(now time.Time) bool {
	return t.baselineBytesPerSecond > 0 && now.Before(t.endsAt)
}

// ReportSaturated takes the rate at which owner acknowledges bytes while it waits for the network.
func (s *Selector) ReportSaturated(now time.Time, owner string, bytesPerSecond float64) {
	p := s.getPath(owner)
	if p == nil {
		return
	}
	t := &p.trial
	switch {
	case t.isRunning(now):
		if p.isRerouted && bytesPerSecond < minTrialGain*t.baselineBytesPerSecond {
			t.baselineBytesPerSecond = 0
			s.revertTrial(now, p)
		}
	case !now.Before(t.endsAt):
		if now.Sub(t.endsAt) > maxTrialInterval {
			t.interval = 0
		}
		t.interval = min(max(2*t.interval, minTrialInterval), maxTrialInterval)
		t.baselineBytesPerSecond, t.endsAt = bytesPerSecond, now.Add(t.interval)
		if t.previousForwarder = nil; p.isRerouted {
			t.previousForwarder = new(p.forwarder)
		}
		p.startRace(now, nil)
	}
}

// revertTrial returns to the previous path, which may have replaced a broken default one.
func (s *Selector) revertTrial(now time.Time, p *path) {
	forwarder := s.getDefaultForwarder(p)
	if previous := p.trial.previousForwarder; previous != nil && (*previous == Direct || s.findNode(*previous) >= 0) {
		forwarder = *previous
	}
	if forwarder != p.forwarder {
		s.changePath(now, p, &Probe{Owner: p.owner.Address, Forwarder: forwarder, startedAt: now})
	}
}
