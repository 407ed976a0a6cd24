package rules

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

const (
	// A job of a lane covers at most maxJobSpan, and one query reads at most maxQueryStreams.
	maxJobSpan      = 5 * time.Second
	maxQueryStreams = 4096
	// Jobs share a query if its interval is at most twice as long as the shortest of them, plus sharedSlack.
	sharedSlack = 250 * time.Millisecond
)

// job is an interval in which to evaluate the instance with an index.
type job struct {
	index    int
	instance *instance
	interval series.Interval
}

// lanes runs one batch of jobs at a time for each node, so that the failure of a node delays only the instances that need it.
type lanes struct {
	connection *client.Client
	group      sync.WaitGroup
	// isBusy has the nodes whose batch is running. The key of the instances that need several nodes is empty.
	isBusy sync.Map
}

func (l *lanes) findLane(planned *instance) string {
	node := l.connection.OwnerOf(planned.readIDs[0]).Node
	if slices.ContainsFunc(planned.readIDs[1:], func(id series.StreamID) bool { return l.connection.OwnerOf(id).Node != node }) {
		return ""
	}
	return node
}

// startBatches passes the result of takeJob for each of instances whose lane is idle to runBatch, in a goroutine for each lane.
func (l *lanes) startBatches(instances []*instance, takeJob func(index int) (series.Interval, bool), runBatch func([]job)) {
	batches, isBusy := map[string][]job{}, map[any]bool{}
	for lane := range l.isBusy.Range {
		isBusy[lane] = true
	}
	for index, planned := range instances {
		if lane := l.findLane(planned); !isBusy[lane] {
			if interval, exists := takeJob(index); exists {
				batches[lane] = append(batches[lane], job{index, planned, interval})
			}
		}
	}
	for lane, jobs := range batches {
		l.isBusy.Store(lane, true)
		l.group.Go(func() {
			defer l.isBusy.Delete(lane)
			runBatch(jobs)
		})
	}
}

// groupJobs divides jobs into groups that one query can read, because a query has one interval for all of its streams.
func groupJobs(jobs []job) (groups [][]job) {
	slices.SortFunc(jobs, func(first, second job) int { return cmp.Compare(second.interval.Start, first.interval.Start) })
	for len(jobs) > 0 {
		union, shortest, streamCount, count := jobs[0].interval, uint64(maxJobSpan), 0, 0
		for ; count < len(jobs); count++ {
			next := jobs[count]
			union, shortest = uniteIntervals(union, next.interval), min(shortest, measureInterval(next.interval))
			if streamCount += len(next.instance.readIDs); count > 0 && (streamCount > maxQueryStreams || measureInterval(union) > 2*shortest+uint64(sharedSlack)) {
				break
			}
		}
		groups, jobs = append(groups, jobs[:count]), jobs[count:]
	}
	return groups
}

// readPoints reads what the jobs of a group need, in one query.
func readPoints(ctx context.Context, connection *client.Client, jobs []job) (pointCache, error) {
	var ids []series.StreamID
	cache, interval := pointCache{points: make(map[series.StreamID]series.Points, len(jobs)*len(jobs[0].instance.readIDs))}, jobs[0].interval
	for _, member := range jobs {
		interval = uniteIntervals(interval, member.instance.addMargins(member.interval))
		for _, id := range member.instance.readIDs {
			if _, isListed := cache.points[id]; !isListed {
				ids, cache.points[id] = append(ids, id), series.Points{}
			}
		}
	}
	results, err := connection.RawMany(ctx, ids, interval)
	for index, points := range results {
		cache.points[ids[index]] = points
	}
	return cache, err
}

// readLimitedPoints reads the start of the interval of limited, with about pointLimit points of each stream. It returns the part that it covers.
func readLimitedPoints(ctx context.Context, connection *client.Client, limited job, pointLimit int) (pointCache, series.Interval, error) {
	if measureInterval(limited.interval) <= uint64(maxJobSpan) {
		cache, err := readPoints(ctx, connection, []job{limited})
		return cache, limited.interval, err
	}
	cache, covered := pointCache{points: map[series.StreamID]series.Points{}}, limited.interval
	for _, id := range limited.instance.readIDs {
		var points series.Points
		for part, err := range connection.ScanRaw(ctx, []series.StreamID{id}, limited.instance.addMargins(covered)) {
			if err != nil {
				return cache, covered, err
			}
			points.Times, points.Values = append(points.Times, part.Data.Times...), append(points.Values, part.Data.Values...)
			if len(points.Times) < pointLimit {
				continue
			}
			lastTime := points.Times[len(points.Times)-1]
			if end := limited.instance.addMargins(series.Interval{Start: lastTime, End: lastTime}).Start; end > covered.Start {
				covered.End = min(covered.End, end)
				break
			}
		}
		cache.points[id] = points
	}
	return cache, covered, nil
}

// watchers has the indexes of the instances that read each stream.
type watchers map[series.StreamID][]int

func listWatchers(instances []*instance) (w watchers, ids []series.StreamID) {
	w = watchers{}
	for index, planned := range instances {
		for _, id := range planned.readIDs {
			if w[id] = append(w[id], index); len(w[id]) == 1 {
				ids = append(ids, id)
			}
		}
	}
	return w, ids
}

// dispatchChanges calls mark for each instance whose result changes can affect, with the times of that result.
// The writes of an instance's own output affect nothing, but a deletion in it must be repaired.
func (w watchers) dispatchChanges(instances []*instance, changes []series.Change, mark func(index int, interval series.Interval)) {
	var intervals intervalSet
	for _, change := range changes {
		if intervals = intervals[:0]; change.Kind != series.PointsWritten {
			intervals.add(change.Interval)
		} else if len(change.Times) > 0 {
			if extent := (series.Interval{Start: slices.Min(change.Times), End: slices.Max(change.Times) + 1}); measureInterval(extent) <= uint64(maxJobSpan) {
				intervals = append(intervals, extent)
			} else {
				for _, timestamp := range change.Times {
					intervals.add(series.Interval{Start: timestamp, End: timestamp + 1})
				}
			}
		}
		previous := -1
		for _, stream := range change.Streams {
			for _, index := range w[stream.ID] {
				if index == previous || change.Kind == series.PointsWritten && stream.ID == instances[index].output.ID {
					continue
				}
				previous = index
				for _, interval := range intervals {
					mark(index, instances[index].addMargins(interval))
				}
			}
		}
	}
}
