package cluster

import "time"

// GetProbationEnd returns the time at which the level has decayed to zero.
func (q *Quarantine) GetProbationEnd() time.Time {
	return q.End.Add(time.Duration(q.Level) * levelDecayInterval)
}
