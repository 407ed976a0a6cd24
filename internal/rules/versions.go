package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// runVersion is the frames of a run that is not preferred, as after a backward step of a device's clock.
// They are measurements too, so the sample of an alarm at one time is the worst of all its versions.
type runVersion struct {
	// intervals has the conflicts of the run, in the order of their starts. They can overlap.
	intervals []series.Interval
	// points replaces job.points.
	points []series.Points
}

// listUndecidedRuns returns the runs of conflict that count beside the preferred one. A preference has decided against those that precede it.
func listUndecidedRuns(conflict series.Conflict) []series.RunID {
	preferred := conflict.Runs[0]
	return slices.DeleteFunc(slices.Clone(conflict.Runs[1:]), func(run series.RunID) bool {
		return preferred.IsPreference() && run.CreationTime() <= -preferred.CreationTime()
	})
}

// readVersions sets the versions of those jobs of a group that need them. It follows readPoints.
func readVersions(ctx context.Context, connection *client.Client, jobs []job) error {
	var ids []series.StreamID
	indexes, interval := map[series.StreamID]int{}, jobs[0].interval
	for _, member := range jobs {
		interval = uniteIntervals(interval, member.instance.addMargins(member.interval))
		for _, id := range member.instance.readIDs {
			if _, isListed := indexes[id]; !isListed && member.needsVersions {
				indexes[id], ids = len(ids), append(ids, id)
			}
		}
	}
	connection, _ = observeExpiry(connection.WithConflictObserver(func(series.StreamID) {}))
	conflicts, err := listConflicts(ctx, connection, ids, interval)
	for offset := 0; offset < len(jobs) && err == nil; offset++ {
		if member := &jobs[offset]; member.needsVersions {
			var own []series.Conflict
			for _, id := range member.instance.readIDs {
				own = append(own, conflicts[indexes[id]]...)
			}
			err = member.readRuns(ctx, connection, own)
		}
	}
	return err
}

func (j *job) readRuns(ctx context.Context, connection *client.Client, conflicts []series.Conflict) error {
	intervalsByRun := map[series.RunID][]series.Interval{}
	for _, conflict := range conflicts {
		if affected := intersectIntervals(j.instance.addMargins(conflict.Interval), j.interval); affected.Start < affected.End {
			for _, run := range listUndecidedRuns(conflict) {
				intervalsByRun[run] = append(intervalsByRun[run], affected)
			}
		}
	}
	if len(intervalsByRun) == 0 {
		return nil
	}
	ids := j.instance.readIDs
	ordinary, err := connection.WithRun(series.RunID{}).RawMany(ctx, ids, j.instance.addMargins(j.interval))
	if err != nil {
		return err
	}
	for _, run := range slices.SortedFunc(maps.Keys(intervalsByRun), series.RunID.Compare) {
		intervals := intervalsByRun[run]
		slices.SortFunc(intervals, func(first, second series.Interval) int { return cmp.Compare(first.Start, second.Start) })
		points, err := connection.WithRun(run).RawMany(ctx, ids, j.instance.addMargins(j.interval))
		if err != nil {
			return err
		}
		j.addVersion(intervals, points, ordinary)
	}
	return nil
}

// addVersion takes the points of a run, and those of ordinary writes, which have replaced all versions. The streams of other devices keep their preferred points.
// A stream that shares its status stream with one of the run is of the same device, so a frame that has arrived in part is not completed by another.
func (j *job) addVersion(intervals []series.Interval, points, ordinary []series.Points) {
	statusIDs, hasRun := map[series.StreamID]series.StreamID{}, map[series.StreamID]bool{}
	for _, source := range append([]*instance{j.instance}, j.instance.upstream...) {
		source.quantity.AddStatusIDs(statusIDs)
	}
	getDeviceID := func(id series.StreamID) series.StreamID {
		if statusID, exists := statusIDs[id]; exists {
			return statusID
		}
		return id
	}
	for index, id := range j.instance.readIDs {
		hasRun[getDeviceID(id)] = hasRun[getDeviceID(id)] || len(points[index].Times) > 0
	}
	added := runVersion{intervals, slices.Clone(j.points)}
	for index, id := range j.instance.readIDs {
		if hasRun[getDeviceID(id)] {
			added.points[index] = mergePoints(points[index], ordinary[index], func(ofRun, _ float64) float64 { return ofRun })
		}
	}
	j.versions = append(j.versions, added)
}

// evaluateVersions returns the worst confirmed sample of the versions at each time.
func (j *job) evaluateVersions() (worst series.Points) {
	for _, version := range j.versions {
		view := job{instance: j.instance, interval: j.interval, points: version.points}
		samples, _ := view.evaluate(j.interval) // A run whose streams have no time in common has no samples.
		samples = selectPoints(samples, view.checkStatusWords(samples.Times, nil))
		var conflicting series.Points
		for _, interval := range version.intervals {
			part := slicePoints(samples, interval)
			samples = slicePoints(samples, series.Interval{Start: interval.End, End: series.EndOfTime})
			conflicting.Times, conflicting.Values = append(conflicting.Times, part.Times...), append(conflicting.Values, part.Values...)
		}
		worst = j.instance.rule.mergeWorstSamples(worst, conflicting)
	}
	return worst
}

// mergeWorstSamples returns the samples of both. At a common time, it has the value that is nearer to a violation.
func (r *Rule) mergeWorstSamples(first, second series.Points) series.Points {
	return mergePoints(first, second, func(left, right float64) float64 {
		if math.IsNaN(left) || r.Below != nil && right < left || r.Below == nil && right > left {
			return right
		}
		return left
	})
}

// mergePoints returns the points of both, with the result of combine at a common time.
func mergePoints(first, second series.Points, combine func(first, second float64) float64) (merged series.Points) {
	if len(second.Times) == 0 {
		return first
	}
	for left, right := 0, 0; left < len(first.Times) || right < len(second.Times); {
		var next series.Point
		switch {
		case right == len(second.Times) || left < len(first.Times) && first.Times[left] < second.Times[right]:
			next, left = series.Point{Time: first.Times[left], Value: first.Values[left]}, left+1
		case left == len(first.Times) || second.Times[right] < first.Times[left]:
			next, right = series.Point{Time: second.Times[right], Value: second.Values[right]}, right+1
		default:
			next, left, right = series.Point{Time: first.Times[left], Value: combine(first.Values[left], second.Values[right])}, left+1, right+1
		}
		merged.Times, merged.Values = append(merged.Times, next.Time), append(merged.Values, next.Value)
	}
	return merged
}
