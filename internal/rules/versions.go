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
	// times has those at which the run differs from the preferred points, in order.
	times []int64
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

// readVersions sets the versions of those jobs of a group that need them, and have at most maxRunCount runs. It follows readPoints.
func readVersions(ctx context.Context, connection *client.Client, jobs []job, maxRunCount int) error {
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
			err = member.readRuns(ctx, connection, own, maxRunCount)
		}
	}
	return err
}

func (j *job) readRuns(ctx context.Context, connection *client.Client, conflicts []series.Conflict, maxRunCount int) error {
	intervalsByRun := map[series.RunID][]series.Interval{}
	for _, conflict := range conflicts {
		if affected := intersectIntervals(conflict.Interval, j.instance.addMargins(j.interval)); affected.Start < affected.End {
			for _, run := range listUndecidedRuns(conflict) {
				intervalsByRun[run] = append(intervalsByRun[run], affected)
			}
		}
	}
	if j.exceedsRunLimit = len(intervalsByRun) > maxRunCount; len(intervalsByRun) == 0 || j.exceedsRunLimit {
		return nil
	}
	ids := j.instance.readIDs
	ordinary, err := connection.WithRun(series.RunID{}).RawMany(ctx, ids, j.instance.addMargins(j.interval))
	if err != nil {
		return err
	}
	var frames []runFrames
	for _, run := range slices.SortedFunc(maps.Keys(intervalsByRun), series.RunID.Compare) {
		points, err := connection.WithRun(run).RawMany(ctx, ids, j.instance.addMargins(j.interval))
		if err != nil {
			return err
		}
		frames = append(frames, j.selectDifferingFrames(run, intervalsByRun[run], points, ordinary))
	}
	for _, anchor := range frames {
		j.addVersion(anchor, frames)
	}
	return nil
}

// runFrames is the frames of a run that differ from the preferred ones. A redundant collector's copy has none.
type runFrames struct {
	run series.RunID
	// times has for each of readIDs the times of those frames of its device, and points the values that it has there.
	times  [][]int64
	points []series.Points
	// hasDevice says for each of readIDs whether the run has any point of its device.
	hasDevice []bool
}

// listDeviceIDs returns an ID for each of readIDs, which is the same for streams that share a status stream.
func (i *instance) listDeviceIDs() (deviceIDs []series.StreamID) {
	statusIDs := map[series.StreamID]series.StreamID{}
	for _, source := range append([]*instance{i}, i.upstream...) {
		source.quantity.AddStatusIDs(statusIDs)
	}
	for _, id := range i.readIDs {
		deviceIDs = append(deviceIDs, cmp.Or(statusIDs[id], id))
	}
	return deviceIDs
}

// selectDifferingFrames takes the conflicts and the points of run, and the points of ordinary writes, which have replaced all versions.
// A frame that has arrived in part is not completed by another run.
func (j *job) selectDifferingFrames(run series.RunID, conflicts []series.Interval, points, ordinary []series.Points) runFrames {
	deviceIDs, timesByDevice := j.instance.listDeviceIDs(), map[series.StreamID][]int64{}
	hasDevice := map[series.StreamID]bool{}
	for index, deviceID := range deviceIDs {
		hasDevice[deviceID] = hasDevice[deviceID] || len(points[index].Times) > 0
		for _, interval := range conflicts {
			own, preferred := slicePoints(points[index], interval), j.points[index]
			for row, rowTime := range own.Times {
				if position, exists := slices.BinarySearch(preferred.Times, rowTime); !exists || math.Float64bits(preferred.Values[position]) != math.Float64bits(own.Values[row]) {
					timesByDevice[deviceID] = append(timesByDevice[deviceID], rowTime)
				}
			}
		}
		slices.Sort(timesByDevice[deviceID])
		timesByDevice[deviceID] = slices.Compact(timesByDevice[deviceID])
	}
	selected := runFrames{run: run}
	for index, deviceID := range deviceIDs {
		times, stored := timesByDevice[deviceID], mergePoints(points[index], ordinary[index], func(ofRun, _ float64) float64 { return ofRun })
		selected.times, selected.points = append(selected.times, times), append(selected.points, filterByTimes(stored, times, true))
		selected.hasDevice = append(selected.hasDevice, hasDevice[deviceID])
	}
	return selected
}

// filterByTimes returns a copy of the points whose times are among times, or with isListed unset the others.
func filterByTimes(points series.Points, times []int64, isListed bool) (kept series.Points) {
	for row, rowTime := range points.Times {
		if _, exists := slices.BinarySearch(times, rowTime); exists == isListed {
			kept.Times, kept.Values = append(kept.Times, rowTime), append(kept.Values, points.Values[row])
		}
	}
	return kept
}

// addVersion completes the frames of anchor. Devices that share a clock step together, so another device contributes
// the one of all frames whose run was created nearest to that of anchor, and its preferred frame only where it has no other.
func (j *job) addVersion(anchor runFrames, all []runFrames) {
	added := runVersion{slices.Concat(anchor.times...), slices.Clone(j.points)}
	if slices.Sort(added.times); len(added.times) == 0 {
		return
	}
	measureDistance := func(other runFrames) int64 {
		return max(other.run.CreationTime()-anchor.run.CreationTime(), anchor.run.CreationTime()-other.run.CreationTime())
	}
	farthestFirst := slices.SortedStableFunc(slices.Values(all), func(first, second runFrames) int { return cmp.Compare(measureDistance(second), measureDistance(first)) })
	for index := range added.points {
		sources := farthestFirst
		if anchor.hasDevice[index] {
			sources = []runFrames{anchor}
		}
		for _, source := range sources {
			if len(source.times[index]) > 0 {
				added.points[index] = mergePoints(filterByTimes(added.points[index], source.times[index], false), source.points[index], nil)
			}
		}
	}
	j.versions = append(j.versions, added)
}

// evaluateVersions returns the worst confirmed sample of the versions at each time.
func (j *job) evaluateVersions() (worst series.Points) {
	for _, version := range j.versions {
		view := job{instance: j.instance, interval: j.interval, points: version.points}
		samples, _ := view.evaluate(j.interval) // A run whose streams have no time in common has no samples.
		isKept := view.checkStatusWords(samples.Times, nil)
		for row, rowTime := range samples.Times {
			paired := widenInterval(series.Interval{Start: rowTime, End: rowTime + 1}, j.instance.getTotalTolerance())
			position, _ := slices.BinarySearch(version.times, paired.Start)
			isKept[row] = isKept[row] && position < len(version.times) && version.times[position] < paired.End
		}
		worst = j.instance.rule.mergeWorstSamples(worst, selectPoints(samples, isKept))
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
