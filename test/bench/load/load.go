// Package load applies the writes and queries of a workload to a cluster, and
// checks every answer.
//
// Latency is measured from the time at which a call was due, so a cluster that
// delays the generator cannot hide that delay.
package load

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// descendingLiveIndex is the number of frames that a descending group can write.
const descendingLiveIndex = 1 << 29

// Shard selects share Index of Count equal shares of each group's streams and collectors.
type Shard struct{ Index, Count int }

// getShare returns the interval of share index when total items are divided into count shares.
func getShare(total, index, count int) (start, end int) {
	return total * index / count, total * (index + 1) / count
}

// divideStreams returns the collectorCount+1 bounds of the collectors' streams. Each collector has at least one.
// The sizes form a geometric sequence from 1 to sizeRatio, in an order that depends on seed.
func divideStreams(streamCount, collectorCount int, sizeRatio float64, seed uint64) []int {
	cumulativeWeights := make([]float64, collectorCount+1)
	for index, rank := range rand.New(rand.NewPCG(seed, 0)).Perm(collectorCount) {
		cumulativeWeights[index+1] = cumulativeWeights[index] + math.Pow(sizeRatio, float64(rank)/float64(max(1, collectorCount-1)))
	}
	bounds := make([]int, collectorCount+1)
	for index := 1; index < collectorCount; index++ {
		bounds[index] = index + int(float64(streamCount-collectorCount)*cumulativeWeights[index]/cumulativeWeights[collectorCount])
	}
	bounds[collectorCount] = streamCount
	return bounds
}

// Options configures a Load.
type Options struct {
	URL string
	// GetClientOptions returns the options of the collector with the given index.
	GetClientOptions func(index int) client.Options
	// Prefix starts the name of every stream. No stream with it may exist.
	Prefix string
	Seed   uint64
	Shard  Shard
	// Start, if not zero, is the time of the first live frame.
	Start time.Time
}

// Sample is the timing of one call.
type Sample struct {
	// DueMs is relative to the start of the load.
	DueMs     uint32
	LatencyMs float32
	// UnaffectedMs is the latency for the call's streams that no victim owned, or -1 if there are none.
	UnaffectedMs float32
	// SendLagMs is the part of LatencyMs that passed before the call began.
	SendLagMs float32
	// NewPointCount is the size of a batch in the sample of its last call, unless the batch was acknowledged before.
	NewPointCount uint32
}

// GetCompletionMs returns the time at which the call completed, relative to the start of the load.
func (s Sample) GetCompletionMs() float64 { return float64(s.DueMs) + float64(s.LatencyMs) }

// Results is what a Load has observed.
type Results struct {
	check.Findings
	Writes, Reads []Sample
	// LivePoints counts the distinct points that Run got acknowledged, and SetupPoints those before Run.
	LivePoints, SetupPoints     int64
	FailedWrites, FailedQueries int64
	// The writes of the background groups are in neither Writes nor LivePoints.
	BackgroundWrites []Sample
	BackgroundPoints int64
	ExportedPoints   int64
	// MaxExtractMs is the duration of the slowest extract, or 0 without one.
	MaxExtractMs float64
	// DeliveredPoints counts the points of all subscribers that have the right value.
	DeliveredPoints, RepeatedPoints int64
	DeliveryDelays                  []check.DeliveryDelay
	// ChangeTimes is nil if no changes were queried.
	ChangeTimes *ChangeTimes
	// FirstError describes the first failed call.
	FirstError error
}

// Load is the collectors and the query clients of a workload.
type Load struct {
	workload    workload.Workload
	options     Options
	client      *client.Client // For queries and preloading.
	collectors  []*collector
	subscribers []*subscriber
	// streams holds those that are not in backgroundStreams.
	streams, backgroundStreams []*check.Stream
	// affected holds the streams that victims owned at the start.
	affected                     map[series.StreamID]bool
	start                        time.Time
	livePoints, backgroundPoints atomic.Int64
	longestWrite                 atomic.Int64

	mutex   sync.Mutex
	results Results
}

// New creates the streams of w. Close releases the collectors' connections, but not shared.
func New(w workload.Workload, shared *client.Client, options Options) *Load {
	l := &Load{workload: w, options: options, client: shared, affected: map[series.StreamID]bool{}}
	var history workload.Duration
	for _, victim := range w.Victims {
		history = max(history, victim.Preload)
	}
	for index, group := range w.Groups {
		l.addGroup(group, synth.Hash(options.Seed, uint64(index)), history)
	}
	return l
}

func (l *Load) addGroup(group workload.Group, seed uint64, history workload.Duration) {
	fleet, shard := group.Fleet(l.options.Prefix, seed), l.options.Shard
	liveIndex := group.CountFrames(history)
	if group.Descending {
		liveIndex = descendingLiveIndex
	}
	clock := synth.Clock{Model: group.Timestamps, RateHz: group.RateHz, StartNs: (cmp.Or(l.options.Start, time.Now()).Unix() - liveIndex/group.RateHz) * int64(time.Second)}
	if step := group.ClockStep; step.Size > 0 {
		clock.StepNs, clock.StepPeriodFrames = int64(step.Size), group.CountFrames(step.Period)
	}
	shardStart, shardEnd := getShare(group.Streams, shard.Index, shard.Count)
	collectorCount := min((group.Collectors+shard.Count-1)/shard.Count, shardEnd-shardStart)
	bounds := divideStreams(shardEnd-shardStart, collectorCount, group.SizeRatio, synth.Hash(seed, uint64(shard.Index)))
	for index := range collectorCount {
		start, end := bounds[index], bounds[index+1]
		created := &collector{
			load: l, group: group, seed: synth.Hash(^seed, uint64(shardStart+start)), phase: float64(index) / float64(collectorCount),
			options: l.options.GetClientOptions(len(l.collectors)),
			ledger:  &check.Ledger{Fleet: fleet, Clock: clock, LiveIndex: liveIndex, FramesPerBatch: group.FramesPerCall, Descending: group.Descending},
		}
		for offset, channel := range fleet.NewChannels(shardStart+start, end-start) {
			if group.SequentialIDs {
				channel.Stream.ID = series.IDFromName(fleet.Prefix)
				binary.BigEndian.PutUint32(channel.Stream.ID[12:], uint32(shardStart+start+offset))
			}
			created.streams = append(created.streams, &check.Stream{Channel: channel, Ledger: created.ledger})
		}
		l.collectors = append(l.collectors, created)
		if group.Background {
			l.backgroundStreams = append(l.backgroundStreams, created.streams...)
		} else {
			l.streams = append(l.streams, created.streams...)
		}
	}
}

// GetNodeRates returns the points per second that each node will receive, by node name.
func (l *Load) GetNodeRates() map[string]float64 {
	rates := map[string]float64{}
	for _, collector := range l.collectors {
		if collector.group.Background {
			continue
		}
		for _, stream := range collector.streams {
			rates[l.client.OwnerOf(stream.Stream.ID).Node] += float64(collector.group.RateHz) * collector.group.Speed
		}
	}
	return rates
}

// MarkVictim makes the streams that node owns count as affected. Call it before Connect.
func (l *Load) MarkVictim(node string) {
	for _, stream := range l.streams {
		if l.client.OwnerOf(stream.Stream.ID).Node == node {
			l.affected[stream.Stream.ID] = true
		}
	}
}

// Connect starts the subscribers. It then connects each collector and writes its first batch, which creates the streams.
func (l *Load) Connect(ctx context.Context) error {
	if err := l.startSubscribers(ctx); err != nil {
		return err
	}
	connecting, ctx := errgroup.WithContext(ctx)
	connecting.SetLimit(16)
	for _, collector := range l.collectors {
		connecting.Go(func() error { return collector.connect(ctx) })
	}
	return connecting.Wait()
}

// Run sends writes and queries from start until stop is closed. It returns when
// they have completed, or twice the workload's MaxStall after stop. The workload's
// phases are relative to capacity, which is in points per second.
func (l *Load) Run(ctx context.Context, start time.Time, capacity float64, stop <-chan struct{}) {
	l.start = start
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	go func() {
		select {
		case <-stop:
			stopSending()
			timeout := time.AfterFunc(l.getTimeout(), cancel)
			context.AfterFunc(ctx, func() { timeout.Stop() })
		case <-ctx.Done():
		}
	}()
	var running sync.WaitGroup
	backgroundStart := start.Add(time.Duration(l.workload.BackgroundDelay))
	for _, collector := range l.collectors {
		collectorStart, writes := start, &l.results.Writes
		if collector.group.Background {
			collectorStart, writes = backgroundStart, &l.results.BackgroundWrites
		}
		running.Go(func() {
			samples := collector.run(ctx, sending, collectorStart, l.newSchedule(collector.group, capacity))
			l.updateResults(func(*Results) { *writes = append(*writes, samples...) })
		})
	}
	for index := range l.workload.Exports.Concurrency {
		if index%l.options.Shard.Count == l.options.Shard.Index {
			running.Go(func() { l.runExports(sending, backgroundStart, index) })
		}
	}
	if l.workload.ChangesSince > 0 {
		running.Go(func() {
			if err := l.runChangeQueries(ctx, sending); err != nil {
				l.recordFailure(&l.results.FailedQueries, err)
			}
		})
	}
	running.Go(func() { l.runExtracts(ctx, sending) })
	running.Go(func() { l.runQueryMix(ctx, sending) })
	running.Go(func() { l.runVictimQueries(ctx, sending) })
	running.Wait()
}

func (l *Load) getTimeout() time.Duration { return 2 * time.Duration(l.workload.MaxStall) }

// Results returns the observations. No other method may be running.
func (l *Load) Results() Results {
	l.results.LivePoints, l.results.BackgroundPoints = l.livePoints.Load(), l.backgroundPoints.Load()
	return l.results
}

// CountRunPoints returns the distinct points of all groups that Run has got acknowledged so far.
func (l *Load) CountRunPoints() int64 { return l.livePoints.Load() + l.backgroundPoints.Load() }

// TakeLongestWrite returns the longest latency of the writes that completed since its previous call.
func (l *Load) TakeLongestWrite() time.Duration { return time.Duration(l.longestWrite.Swap(0)) }

func (l *Load) recordWriteLatency(latency time.Duration) {
	for {
		longest := l.longestWrite.Load()
		if int64(latency) <= longest || l.longestWrite.CompareAndSwap(longest, int64(latency)) {
			return
		}
	}
}

// Close closes the connections of the collectors and the subscribers.
func (l *Load) Close() {
	for _, collector := range l.collectors {
		collector.close()
	}
	for _, subscriber := range l.subscribers {
		subscriber.close()
	}
}

func (l *Load) updateResults(update func(*Results)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.results)
}

// recordFailure increments counter, which is a field of l.results.
func (l *Load) recordFailure(counter *int64, err error) {
	l.updateResults(func(results *Results) {
		if *counter++; results.FirstError == nil {
			results.FirstError = err
		}
	})
}

func (l *Load) newSample(due, sentAt, completedAt time.Time) Sample {
	return Sample{
		DueMs: uint32(due.Sub(l.start).Milliseconds()), UnaffectedMs: -1,
		LatencyMs: toMilliseconds(completedAt.Sub(due)), SendLagMs: toMilliseconds(sentAt.Sub(due)),
	}
}

func toMilliseconds(duration time.Duration) float32 { return float32(duration.Seconds() * 1000) }

// CountStreams returns the number of streams of this shard.
func (l *Load) CountStreams() int { return len(l.streams) + len(l.backgroundStreams) }
