//go:build e2e

package longhistory

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// The benchmarks run one collector on a part of a cluster with targetStreamCount streams in 16,384 ranges.
// They report its speed as a multiple of what that whole cluster needs.
const (
	targetStreamCount = 800_000
	streamsPerRange   = 49
)

// BenchmarkCollectFlush collects the garbage of each flush in its own cycle.
// The target cluster flushes about 25,000 streams between two cycles.
func BenchmarkCollectFlush(b *testing.B) {
	for _, streamCount := range []int{2500, 25_000} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			c := newCollectedCluster(b, streamCount)
			c.node.maxLateIntervals = 3 // The late writes reach their full rate within the short history.
			c.node.flushConstantIntervals(28)
			c.writeHistory(4)
			var total collectionCost
			for b.Loop() {
				c.node.flushNextInterval()
				c.measureCost(&total, c.collectGarbage)
			}
			total.reportMetrics(b, "", flushInterval*time.Duration(streamCount)/targetStreamCount)
			c.checkObjects(countFrames(c.node.intervalCount))
		})
	}
}

// BenchmarkExpireDay expires the first of 1.75 days, and collects it. A flush of 400 streams fills an object.
// It needs -benchtime 1x.
func BenchmarkExpireDay(b *testing.B) {
	const nodeCount, intervalCount = 64, flushesPerDay * 7 / 4
	for _, streamCount := range []int{40, 400} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			c := newCollectedCluster(b, streamCount)
			c.node.maxLateIntervals = intervalCount - flushesPerDay // The expired day is complete.
			c.writeHistory(intervalCount)
			expiry := tree.Maintenance{Expiry: new(tree.Expiry)}
			for index, id := range c.node.ids {
				expiry.Expiry.AddChanges(uint32(index%len(c.node.roots)), tree.ExpiryChanges{id: tree.NewExpiryChange(getFrameTime(countFrames(flushesPerDay)))})
			}
			var expiryCost, total collectionCost
			for b.Loop() {
				c.measureCost(&expiryCost, func() { require.NoError(b, c.node.flushUpdates(c.node.newUpdates(expiry))) })
				c.measureCost(&total, c.collectGarbage)
			}
			require.Equal(b, 1, b.N, "only the first iteration expires points")
			available := 24 * time.Hour / targetStreamCount * time.Duration(streamCount)
			expiryCost.reportMetrics(b, "expiry-", nodeCount*available)
			total.reportMetrics(b, "", available)
			c.checkObjects(countFrames(intervalCount - flushesPerDay))
		})
	}
}

type collectionCost struct {
	duration     time.Duration
	requestCount int64
}

// reportMetrics reports the mean of an iteration, for which the target cluster has the time available.
func (c collectionCost) reportMetrics(b *testing.B, prefix string, available time.Duration) {
	seconds := c.duration.Seconds() / float64(b.N)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(seconds, prefix+"seconds")
	b.ReportMetric(float64(c.requestCount)/float64(b.N), prefix+"requests")
	b.ReportMetric(available.Seconds()/seconds, prefix+"speed/needed")
}

// collectedCluster implements gc.Cluster for a syntheticNode.
type collectedCluster struct {
	b     *testing.B
	store *remoteStore
	// objects is store.delayed during a measurement, and otherwise store.direct.
	objects   struct{ objectstore.Store }
	node      *syntheticNode
	collector *gc.Collector
	now       time.Time
}

func newCollectedCluster(b *testing.B, streamCount int) *collectedCluster {
	c := &collectedCluster{b: b, store: openRemoteStore(b, "collection"), now: time.Now()}
	c.store.deleteObjects(b, "")
	c.objects.Store = c.store.direct
	c.node = newSyntheticNode(b, &c.objects, streamCount, (streamCount+streamsPerRange-1)/streamsPerRange)
	trees := tree.NewStore(&c.objects, gc.CacheBytes)
	c.collector = gc.New(gc.Dependencies{Scheduler: task.System, Cluster: c, Objects: &c.objects, Trees: trees},
		gc.Config{Interval: 10 * time.Second, CompactionDelay: flushInterval})
	b.Cleanup(c.collector.Close)
	return c
}

func (c *collectedCluster) Snapshot() *cluster.State {
	state := cluster.NewState(1, len(c.node.roots))
	state.Revision = int64(c.node.flushCount)
	state.Journals[journalID] = &cluster.Journal{ID: journalID, State: cluster.Open}
	for index, record := range state.Ranges {
		record.Owner, record.Root = journalID, c.node.roots[index]
	}
	return state
}

func (c *collectedCluster) ReadState(context.Context) (*cluster.State, error) {
	return c.Snapshot(), nil
}

func (c *collectedCluster) GetPins(context.Context, *cluster.Journal, int64) (gc.Pins, error) {
	return gc.Pins{SettledFlushes: c.node.flushCount}, nil
}

func (c *collectedCluster) Relocate(ctx context.Context, _ *cluster.Journal, names []string) error {
	relocation, err := c.node.trees.PlanRelocation(ctx, names)
	if err != nil {
		return err
	}
	return c.node.flushUpdates(c.node.newUpdates(tree.Maintenance{Relocation: relocation}))
}

// writeHistory leaves no garbage. It also finishes the collector's sweep, whose rate does not depend on the load.
func (c *collectedCluster) writeHistory(intervalCount int) {
	for range intervalCount {
		c.node.flushNextInterval()
		c.runCycles()
	}
	c.collectGarbage()
}

// runCycles runs the cycles that are due.
func (c *collectedCluster) runCycles() {
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = c.collector.RunCycle(c.b.Context(), c.now)
		require.NoError(c.b, err)
	}
}

// collectGarbage empties the queue. It skips the time for which the collector would be idle.
func (c *collectedCluster) collectGarbage() {
	for c.runCycles(); len(c.store.listObjects(c.b, tree.HintPrefix)) > 0; c.runCycles() {
		c.now = c.now.Add(flushInterval)
	}
}

func (c *collectedCluster) measureCost(total *collectionCost, work func()) {
	c.objects.Store = c.store.delayed
	startTime, earlierRequestCount := time.Now(), c.store.proxy.GetRequestCount()
	work()
	total.duration += time.Since(startTime)
	total.requestCount += c.store.proxy.GetRequestCount() - earlierRequestCount
	c.objects.Store = c.store.direct
}

// checkObjects requires that the store has exactly the objects that the trees reach, and that
// the trees hold frameCount points of each stream, apart from the late writes that have not arrived.
func (c *collectedCluster) checkObjects(frameCount int) {
	results := make([]tree.Verification, len(c.node.roots))
	require.NoError(c.b, task.System.ForEach(c.b.Context(), len(results), 16, func(ctx context.Context, index int) error {
		results[index].SkipsLeaves = true
		return c.node.trees.VerifyRange(ctx, uint32(index), c.node.roots[index], &results[index])
	}))
	pointCount, reachable, stored := 0, map[string]bool{}, map[string]bool{}
	for _, result := range results {
		require.Empty(c.b, result.Damages)
		pointCount += int(result.PointCount)
		for name := range result.ReachableBytes {
			reachable[name] = true
		}
	}
	for _, writes := range c.node.lateWrites {
		pointCount += len(writes) * outageSeconds * frameRate
	}
	require.Equal(c.b, frameCount*len(c.node.ids), pointCount)
	for _, info := range c.store.listObjects(c.b, journalID.String()) {
		stored[info.Name] = true
	}
	require.Equal(c.b, reachable, stored)
}
