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
	// A job of a lane covers at most maxJobSpan.
	maxJobSpan = 15 * time.Second
	// maxQueryCost limits the streams of a query times its seconds, of which it counts at least one.
	maxQueryCost = 10_000
	// Jobs share a query if its interval is at most twice as long as the shortest of them, plus sharedSlack.
	sharedSlack = 250 * time.Millisecond
)

// job is an interval in which to evaluate the instance with an index.
type job struct {
	index    int
	instance *instance
	interval series.Interval
	// points has those of each of the instance's readIDs, and can exceed the interval. It is nil until they are read.
	points []series.Points
	// expiredBefore has the time before which a retention rule has removed points, for each stream whose points lack any.
	expiredBefore map[series.StreamID]int64
	// keptSpan is empty unless the job must compare the kept windows of the output, which it covers. interval then divides none of them.
	keptSpan series.Interval
	// revision is nil unless the job is a step of one. isLive is set if the job is the liveJob of its instance.
	revision *revision
	isLive   bool
	// needsVersions is set if the job of an alarm must read versions.
	needsVersions bool
	versions      []runVersion
	// exceedsRunLimit is set if readVersions has omitted the job.
	exceedsRunLimit bool
}

// observeExpiry returns a client whose reads fill expiredBefore.
func observeExpiry(connection *client.Client) (_ *client.Client, expiredBefore map[series.StreamID]int64) {
	var mutex sync.Mutex
	expiredBefore = map[series.StreamID]int64{}
	return connection.WithExpiryObserver(func(id series.StreamID, end int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if previous, exists := expiredBefore[id]; !exists || end > previous {
			expiredBefore[id] = end
		}
	}), expiredBefore
}

// findExpiredEnd returns the time before which the result can lack a point of one of ids that has expired.
func (j *job) findExpiredEnd(ids []series.StreamID) int64 {
	expiredEnd := series.MinTime
	for _, id := range ids {
		if end, hasExpired := j.expiredBefore[id]; hasExpired {
			expiredEnd = max(expiredEnd, j.instance.addMargins(series.Interval{End: end}).End)
		}
	}
	return expiredEnd
}

// findComputableStart returns the time from which no input or status word of the result has expired.
func (j *job) findComputableStart() int64 {
	return j.findExpiredEnd(slices.Concat(j.instance.inputIDs, j.instance.statusIDs))
}

func estimateCost(streamCount int, interval series.Interval) float64 {
	return float64(streamCount) * max(1, float64(measureInterval(interval))/float64(time.Second))
}

// laneKey separates jobs that can wait for different things, so that a failed node or a slow query delays only the instances that need it.
type laneKey struct {
	// node is empty for jobs that need several nodes, or none.
	node       string
	needsQuery bool
}

// lanes runs one batch of jobs at a time in each lane.
type lanes struct {
	connection *client.Client
	runBatch   func([]job)
	group      sync.WaitGroup

	mutex sync.Mutex
	// queues has the waiting jobs of each lane that is running a batch.
	queues map[laneKey][]job
}

func newLanes(connection *client.Client, runBatch func([]job)) *lanes {
	return &lanes{connection: connection, runBatch: runBatch, queues: map[laneKey][]job{}}
}

func (l *lanes) findLane(queued job) laneKey {
	ids := queued.instance.readIDs
	if queued.points != nil && queued.instance.rule.isAlarm() {
		return laneKey{}
	} else if queued.points != nil {
		ids = ids[len(ids)-1:] // The output.
	}
	key := laneKey{l.connection.OwnerOf(ids[0]).Node, queued.points == nil}
	if slices.ContainsFunc(ids[1:], func(id series.StreamID) bool { return l.connection.OwnerOf(id).Node != key.node }) {
		key.node = ""
	}
	return key
}

func (l *lanes) addJobs(jobs []job) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queued := range jobs {
		key := l.findLane(queued)
		queue, isRunning := l.queues[key]
		if l.queues[key] = append(queue, queued); !isRunning {
			l.group.Go(func() {
				for batch := l.takeBatch(key); batch != nil; batch = l.takeBatch(key) {
					l.runBatch(batch)
				}
			})
		}
	}
}

// takeBatch ends the lane if it has no job.
func (l *lanes) takeBatch(key laneKey) []job {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch := l.queues[key]
	if l.queues[key] = nil; batch == nil {
		delete(l.queues, key)
	}
	return batch
}

// groupJobs divides a batch into groups that one query can read, because a query has one interval for all of its streams.
func groupJobs(jobs []job) (groups [][]job) {
	if jobs[0].points != nil {
		return [][]job{jobs}
	}
	slices.SortFunc(jobs, func(first, second job) int { return cmp.Compare(second.interval.Start, first.interval.Start) })
	for len(jobs) > 0 {
		union, shortest, streamCount, count := jobs[0].interval, measureInterval(jobs[0].interval), 0, 0
		for ; count < len(jobs); count++ {
			next := jobs[count]
			union, shortest = uniteIntervals(union, next.interval), min(shortest, measureInterval(next.interval))
			if streamCount += len(next.instance.readIDs); count > 0 && (estimateCost(streamCount, union) > maxQueryCost || measureInterval(union) > 2*shortest+uint64(sharedSlack)) {
				break
			}
		}
		groups, jobs = append(groups, slices.Clone(jobs[:count])), jobs[count:] // The points of a group are freed with it.
	}
	return groups
}

// readPoints sets the points of the jobs of a group with one query, unless they have them.
func readPoints(ctx context.Context, connection *client.Client, jobs []job) error {
	if jobs[0].points != nil {
		return nil
	}
	var ids []series.StreamID
	indexes, interval := map[series.StreamID]int{}, jobs[0].interval
	for _, member := range jobs {
		interval = uniteIntervals(interval, member.instance.addMargins(member.interval))
		for _, id := range member.instance.readIDs {
			if _, isListed := indexes[id]; !isListed {
				indexes[id], ids = len(ids), append(ids, id)
			}
		}
	}
	connection, expiredBefore := observeExpiry(connection)
	results, err := connection.RawMany(ctx, ids, interval)
	for offset := 0; offset < len(jobs) && err == nil; offset++ {
		jobs[offset].expiredBefore = expiredBefore
		for _, id := range jobs[offset].instance.readIDs {
			jobs[offset].points = append(jobs[offset].points, results[indexes[id]])
		}
	}
	return err
}

// readLimitedPoints returns the start of whole that has about pointLimit points of each stream, with those points.
func readLimitedPoints(ctx context.Context, connection *client.Client, whole job, pointLimit int) (job, error) {
	part := whole
	connection, part.expiredBefore = observeExpiry(connection)
	for _, id := range whole.instance.readIDs {
		var points series.Points
		for scanned, err := range connection.ScanRaw(ctx, []series.StreamID{id}, whole.instance.addMargins(part.interval)) {
			if err != nil {
				return whole, err
			}
			points.Times, points.Values = append(points.Times, scanned.Data.Times...), append(points.Values, scanned.Data.Values...)
			if len(points.Times) < pointLimit {
				continue
			}
			lastTime := points.Times[len(points.Times)-1]
			if end := whole.instance.addMargins(series.Interval{Start: lastTime, End: lastTime}).Start; end > part.interval.Start {
				part.interval.End = min(part.interval.End, end)
				break
			}
		}
		part.points = append(part.points, points)
	}
	return part, nil
}
