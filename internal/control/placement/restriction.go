package placement

import "time"

// restriction is a decision that outlasts its cause, because nothing shows beforehand that its end would not bring that back.
type restriction struct {
	isActive bool
	// It ends duration after neededAt.
	neededAt time.Time
	duration time.Duration
}

// update doubles the duration, from minDuration up to maxDuration, if r is needed again within maxDuration of its end.
func (r *restriction) update(now time.Time, isNeeded bool, minDuration, maxDuration time.Duration) {
	age := now.Sub(r.neededAt).Abs()
	if !isNeeded {
		r.isActive = r.isActive && age < r.duration
		return
	}
	if age > r.duration+maxDuration {
		r.duration = 0
	}
	if !r.isActive || r.duration == 0 {
		r.duration = min(max(2*r.duration, minDuration), maxDuration)
	}
	r.isActive, r.neededAt = true, now
}
