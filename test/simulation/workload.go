package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	queryTimeout = 10 * time.Second
	// maxPendingQueries bounds the tasks that wait for a node that does not answer.
	maxPendingQueries = 32
	// The trace shows each write that takes longer than tracedWriteLatency.
	tracedWriteLatency = 200 * time.Millisecond
)

// workload is the writes and the queries of all clients.
type workload struct {
	cluster   *Cluster
	streams   []*stream
	lastValue uint32
	writes    []*clientWrite
	// pendingQueryCounts is indexed by the address of the node.
	pendingQueryCounts map[string]int
	isIngestStopped    bool
	// forwarders has the forwarder of the last session to each address.
	forwarders map[string]string
	// hotRowCount is the number of rows that every write adds to the first stream.
	hotRowCount int
	// sensors is indexed by producer.
	sensors []*sensors
	// subscriber is nil without Cluster.StartSubscriber.
	subscriber *subscriberClient
	// httpClients is nil without Cluster.StartHTTPClients.
	httpClients []*httpClient
}

// clientWrite is one call of a producer.
type clientWrite struct {
	queued        producer.Write
	producerIndex int
	// modelWrites has an element for each of streams.
	streams     []*stream
	modelWrites []*model.Write

	submittedAt, completedAt   time.Duration
	isComplete, isAcknowledged bool
	isLateAttempt              bool
	// mayBeInvalid accepts a refusal with series.CodeInvalid.
	mayBeInvalid bool
}

// streamSet is a list of streams that a producer writes together.
type streamSet struct {
	streams []*stream
	layout  *producer.Layout
}

func startWorkload(c *Cluster, streams []*stream) *workload {
	w := &workload{cluster: c, streams: streams, pendingQueryCounts: map[string]int{}, forwarders: map[string]string{}}
	for index := range c.Settings.ProducerCount {
		w.sensors = append(w.sensors, newSensors(index, c.Settings))
		host := c.addHost(fmt.Sprint("client", index))
		host.setSite(c.Settings.Sites.getClientSite())
		host.addServer(fmt.Sprint("producer", index), func(ctx context.Context, endpoint *network.Endpoint) {
			w.abandonWrites(index)
			newProducer(w, index, endpoint).run(ctx)
		})
		c.ClientHosts = append(c.ClientHosts, host)
	}
	c.ClientHosts[0].addServer("reader", w.runReader)
	return w
}

// GetMaxWriteLatency returns the longest time from submission to result among the writes
// that had no result at start. A pending write counts with its age.
func (c *Cluster) GetMaxWriteLatency(start time.Duration) time.Duration {
	return c.GetWriteLatencyQuantile(start, 1)
}

// GetWriteLatencyQuantile is GetMaxWriteLatency for a quantile between 0 and 1.
func (c *Cluster) GetWriteLatencyQuantile(start time.Duration, quantile float64) time.Duration {
	var latencies []time.Duration
	for _, write := range c.workload.writes {
		end := c.Now()
		if write.isComplete {
			end = write.completedAt
		}
		if end >= start {
			latencies = append(latencies, end-write.submittedAt)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}

// drawStreamSets returns a set for each single stream, then one of all streams, and then a random one.
func (w *workload) drawStreamSets() (sets []streamSet) {
	random := w.cluster.random
	var subset []*stream
	for _, index := range random.Perm(len(w.streams))[:1+random.IntN(len(w.streams))] {
		subset = append(subset, w.streams[index])
	}
	for _, members := range append(slices.Collect(slices.Chunk(w.streams, 1)), w.streams, subset) {
		var columns []series.Stream
		for _, member := range members {
			columns = append(columns, member.Stream)
		}
		sets = append(sets, streamSet{members, producer.NewLayout(columns, w.cluster.Settings.RangeCount)})
	}
	return sets
}

// drawWrite returns a write of one or two mutations, which the model records as submitted.
func (w *workload) drawWrite(producerIndex int, sets []streamSet, routing *producer.Routing) *clientWrite {
	random := w.cluster.random
	write := &clientWrite{producerIndex: producerIndex, submittedAt: w.cluster.Now()}
	write.queued = producer.MakeWrite(routing, write)
	w.writes = append(w.writes, write)
	submit := func(target *stream, mutation model.Mutation) {
		write.streams = append(write.streams, target)
		write.modelWrites = append(write.modelWrites, target.history.SubmitWrite(producerIndex, mutation))
	}
	addFrames := func(set streamSet, rowCount int) {
		frames := w.drawFrames(len(set.streams), rowCount)
		write.queued.AddFrames(set.layout, frames)
		for column, target := range set.streams {
			submit(target, model.Mutation{Times: makeTimeSet(frames.Times), Value: uint32(frames.Values[column])})
		}
	}
	w.sensors[producerIndex].addFrame(w.cluster, write)
	if w.hotRowCount > 0 {
		addFrames(sets[0], w.hotRowCount)
	}
	for range choose(random, 1, 1, 2) {
		single := sets[random.IntN(len(w.streams))]
		switch random.IntN(40) {
		case 0:
			write.queued.AddDeletion(single.layout, pb.Mutation_KIND_DELETE_STREAM, nil, random.Uint64())
			submit(single.streams[0], model.Mutation{Times: model.AllTimes})
		case 1, 2, 3, 4:
			start := firstTime + random.Int64N(model.TimeCount-8)
			interval := &pb.Interval{Start: start, End: start + random.Int64N(8)}
			write.queued.AddDeletion(single.layout, pb.Mutation_KIND_DELETE_INTERVAL, interval, random.Uint64())
			submit(single.streams[0], model.Mutation{Times: makeIntervalSet(interval)})
		default:
			set := choose(random, single, choose(random, sets[len(w.streams):]...))
			addFrames(set, 1+random.IntN(5))
		}
	}
	return write
}

// drawFrames gives each column one value, which no other write has.
func (w *workload) drawFrames(columnCount, rowCount int) batch.Frames {
	random, frames := w.cluster.random, batch.Frames{ColumnCount: columnCount}
	var row []float64
	for range columnCount {
		w.lastValue++
		row = append(row, float64(w.lastValue))
	}
	for range rowCount {
		frames.Times = append(frames.Times, firstTime+random.Int64N(model.TimeCount))
		frames.Values = append(frames.Values, row...)
	}
	return frames
}

func (w *workload) completeWrite(write *clientWrite) {
	c := w.cluster
	write.completedAt, write.isComplete = c.Now(), true
	if latency := write.completedAt - write.submittedAt; latency > tracedWriteLatency {
		c.Log("a write ends after %v", latency)
	}
	outcome := model.Acknowledged
	switch failure := series.AsError(write.queued.Err()); {
	case failure == nil && write.isLateAttempt:
		c.count(countLateAttempts)
	case failure == nil:
		write.isAcknowledged = true
		c.count("acknowledged writes")
	case !failure.Retryable() && (!write.mayBeInvalid || failure.Code != series.CodeInvalid):
		c.Fail(checkNoError, "a write failed: %v", failure)
	case failure.MayBeStored:
		outcome = model.MayBeStored
		c.count("failed writes that may be stored")
	default:
		outcome = model.NotStored
		c.count("failed writes that are not stored")
	}
	for index, target := range write.streams {
		if err := target.history.CompleteWrite(write.modelWrites[index], outcome); err != nil {
			c.Fail(checkQueryResult, "stream %d: %v", target.index, err)
		}
		if outcome == model.Acknowledged {
			target.acknowledgedAt = c.Now()
		}
	}
}

// abandonWrites ends the writes that an earlier process of a producer left pending. For the model, they may be stored.
func (w *workload) abandonWrites(producerIndex int) {
	for _, write := range w.writes {
		if write.producerIndex == producerIndex && !write.isComplete {
			write.completedAt, write.isComplete = w.cluster.Now(), true
		}
	}
}

// runReader asks the owner of a stream, a former owner, or any node.
func (w *workload) runReader(ctx context.Context, endpoint *network.Endpoint) {
	c := w.cluster
	clear(w.pendingQueryCounts) // The queries of an earlier process have ended with it.
	endpoint.Process.Go(func() { w.runOwnerReader(ctx, endpoint) })
	for endpoint.Process.Sleep(ctx, c.loop.DrawDuration(0, c.Settings.WriteInterval)) {
		target := choose(c.random, w.streams...)
		address := choose(c.random, c.Nodes...).Name
		if owners := c.checker.ranges[target.rangeIndex].ownerAddresses; len(owners) > 0 && c.loop.DrawChance(0.9) {
			address = choose(c.random, owners[max(len(owners)-2, 0):]...)
		}
		w.startQuery(ctx, endpoint, address, target)
	}
}

// runOwnerReader asks the owner of each stream once in ownerQueryPeriod, whatever the outcome of other queries.
// A stream would otherwise count as stalled if runReader does not draw its owner for a long time.
func (w *workload) runOwnerReader(ctx context.Context, endpoint *network.Endpoint) {
	const ownerQueryPeriod = 3 * time.Second
	for index := 0; endpoint.Process.Sleep(ctx, ownerQueryPeriod/time.Duration(len(w.streams))); index++ {
		target := w.streams[index%len(w.streams)]
		if owners := w.cluster.checker.ranges[target.rangeIndex].ownerAddresses; len(owners) > 0 {
			w.startQuery(ctx, endpoint, owners[len(owners)-1], target)
		}
	}
}

func (w *workload) startQuery(ctx context.Context, endpoint *network.Endpoint, address string, target *stream) {
	if w.pendingQueryCounts[address] < maxPendingQueries {
		endpoint.Process.Go(func() {
			if startedAt := w.cluster.Now(); w.runQuery(ctx, endpoint, address, target) {
				target.answeredAt = max(target.answeredAt, startedAt)
			} else {
				w.repeatOnOwner(ctx, endpoint, address, target)
			}
		})
	}
}

// repeatOnOwner checks the owner's answer directly after a failed query. That answer does not count as progress of the stream.
func (w *workload) repeatOnOwner(ctx context.Context, endpoint *network.Endpoint, failedAddress string, target *stream) {
	owners := w.cluster.checker.ranges[target.rangeIndex].ownerAddresses
	if len(owners) == 0 || ctx.Err() != nil {
		return
	}
	if owner := owners[len(owners)-1]; owner != failedAddress && w.pendingQueryCounts[owner] < maxPendingQueries {
		w.runQuery(ctx, endpoint, owner, target)
	}
}

func (w *workload) runQuery(ctx context.Context, endpoint *network.Endpoint, address string, target *stream) (isAnswered bool) {
	c := w.cluster
	ctx, cancel := endpoint.Process.WithTimeout(ctx, queryTimeout)
	defer cancel()
	startMoment := target.history.BeginRead()
	minPosition, generation := target.visiblePosition, c.GetState().Generation
	w.pendingQueryCounts[address]++
	actual, err := network.Call(ctx, endpoint, address, (*nodeService).queryStream, &target.ID)
	w.pendingQueryCounts[address]--
	if err != nil {
		if !series.AsError(err).Retryable() {
			c.Fail(checkQueryResult, "the query of stream %d on %s failed: %v", target.index, address, err)
		}
		return false
	}
	c.count("checked queries")
	if err := target.history.CompleteRead(startMoment, *actual); err != nil {
		c.Fail(checkQueryResult, "stream %d of range %d on %s: %v", target.index, target.rangeIndex, address, err)
	}
	// A restore can give an unacknowledged write a position that the answer has skipped.
	if generation == c.GetState().Generation {
		c.checker.checkSnapshot(target, minPosition, *actual)
	}
	return true
}
