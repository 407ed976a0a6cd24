package route

import "time"

const (
	// A link with too small an MTU passes small probes and nothing else. So the probes
	// are padded once an owner has been late for minPaddedLateness, with no gap above maxLatenessGap.
	minPaddedLateness = 2 * time.Second
	maxLatenessGap    = time.Second
	// Padding adds to the load of a slow link, on which every owner is late. The padded races
	// of one owner are therefore paddingIntervalPerPath apart for each late owner, up to maxPaddingInterval.
	paddingIntervalPerPath = time.Second
	maxPaddingInterval     = 15 * time.Second
	// paddedAlternativeDelay lets the current path deliver its padding at 300 kbit/s before alternatives add theirs.
	paddedAlternativeDelay = 500 * time.Millisecond
)

// padding decides whether the probes of one path have packets of the full size.
type padding struct {
	// isEnabled stays set while a forwarder that padded probes have selected is in use.
	isEnabled                       bool
	lateSince, lastLateAt, paddedAt time.Time
}

func (p *padding) recordLateness(now time.Time) {
	if now.Sub(p.lastLateAt) > maxLatenessGap {
		p.lateSince = now
	}
	p.lastLateAt = now
}

// choosePadding precedes a race of p.
func (s *Selector) choosePadding(now time.Time, p *path) {
	interval := min(time.Duration(len(s.paths))*paddingIntervalPerPath, maxPaddingInterval)
	if now.Sub(p.padding.lateSince) >= minPaddedLateness && now.Sub(p.padding.paddedAt) >= interval {
		p.padding.isEnabled, p.padding.paddedAt = true, now
	} else if !p.isRerouted {
		p.padding.isEnabled = false
	}
}
