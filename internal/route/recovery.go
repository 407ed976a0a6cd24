package route

import "time"

const (
	recoveryProbeInterval = 250 * time.Millisecond
	// The default path is used again after consecutive fast answers. Their number
	// doubles if that path fails again within stableDuration.
	minRecoveryAnswers = 3
	maxRecoveryAnswers = 48
	stableDuration     = 30 * time.Second
)

// recovery tests the default path while another one is in use.
type recovery struct {
	probe            *Probe // Nil unless one is pending.
	nextProbeAt      time.Time
	forwardedLatency time.Duration // Of the last probe through a new forwarder.
	answerCount      int
	requiredCount    int
	finishedAt       time.Time
}

func (r *recovery) start(now time.Time) {
	if now.Sub(r.finishedAt) > stableDuration {
		r.requiredCount = 0
	}
	r.requiredCount = min(max(2*r.requiredCount, minRecoveryAnswers), maxRecoveryAnswers)
	r.answerCount, r.nextProbeAt = 0, now.Add(recoveryProbeInterval)
}

func (r *recovery) finish(now time.Time) { r.probe, r.finishedAt = nil, now }

func (s *Selector) probeRecovery(now time.Time, p *path) {
	if p.recovery.probe == nil && !now.Before(p.recovery.nextProbeAt) && !p.trial.isRunning(now) && s.budget.hasSpareBytes(now) {
		p.recovery.probe = s.startProbe(now, p, s.getDefaultForwarder(p))
	}
}

func (s *Selector) handleRecoveryResult(now time.Time, p *path, isAnswered bool) {
	r := &p.recovery
	probe := r.probe
	r.probe, r.nextProbeAt = nil, now.Add(recoveryProbeInterval)
	maxLatency := r.forwardedLatency + minAlternativeDelay
	if probe.IsPing {
		maxLatency = max(maxLatency, s.GetLateLatency()) // The other connections cause the overload that delays an aggregator.
	}
	if !isAnswered || probe.GetAge(now) > maxLatency {
		r.answerCount = 0
		return
	}
	r.answerCount++
	if r.answerCount >= r.requiredCount {
		s.changePath(now, p, probe)
	}
}
