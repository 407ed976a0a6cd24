package failure

import (
	"slices"
	"time"
)

const (
	// A takeover delays its successors, which must not cause the next one. Each node that was suspected within
	// surchargeLifetime therefore raises all tolerances by its share of maxSurcharge.
	maxSurcharge      = 2 * takeoverCost
	surchargeLifetime = 10 * time.Second
	// The lower quartile of the lags is about half of their median.
	maxOverloadFactor = 2 * toleranceFactor
)

// getSurcharge returns what earlier suspicions add to each tolerance.
func (d *Detector) getSurcharge() time.Duration {
	var remainingTime time.Duration
	for _, quarantine := range d.state.Quarantines {
		if age := d.time.Sub(quarantine.Start).Abs(); quarantine.IsSuspicion && age < surchargeLifetime {
			remainingTime += surchargeLifetime - age
		}
	}
	if remainingTime == 0 {
		return 0
	}
	suspectedCount := remainingTime.Seconds() / surchargeLifetime.Seconds()
	return time.Duration(float64(maxSurcharge) * suspectedCount / (suspectedCount + float64(len(d.nodes))))
}

// getSuspectedFraction returns the part of the nodes that are ramping up after a suspicion.
func (d *Detector) getSuspectedFraction() float64 {
	names, suspectedCount := map[string]bool{}, 0
	for _, n := range d.nodes {
		names[n.journal.Node] = true
	}
	for name, quarantine := range d.state.Quarantines {
		if quarantine.IsSuspicion && quarantine.IsRampingUp(d.time) {
			names[name] = true
			suspectedCount++
		}
	}
	return float64(suspectedCount) / float64(max(len(names), 1))
}

// measureOwners records the lag that three quarters of the owners have reached, which the nodes without ranges hide from the median.
func (g *group) measureOwners(elapsed time.Duration) {
	var lags []time.Duration
	for _, n := range g.nodes {
		if n.rangeCount > 0 {
			lags = append(lags, max(n.peaks[replicaPath].getPeak(), n.peaks[commitPath].getPeak()))
		}
	}
	if len(lags) == 0 {
		return
	}
	slices.Sort(lags)
	g.ownerLagPeaks.add(elapsed, lags[(len(lags)-1)/4])
}

// getOverloadAllowance follows the earlier lags of the owners. The more nodes were
// suspected, the more probably the load is the cause, to which each takeover adds.
func (g *group) getOverloadAllowance(suspectedFraction float64) time.Duration {
	factor := maxOverloadFactor * suspectedFraction * suspectedFraction
	return min(time.Duration(factor*float64(g.ownerLagPeaks.getEarlierPeak())), maxRecoveryAllowance)
}
