package httpapi

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// These benchmarks time queries on nodes without a cache. The caches of the S3 server are not reset.

var historyURL = flag.String("history-store", "", "object store URL that BenchmarkHistory of package tree has filled")

var disabledCacheArgs = map[localcluster.Role][]string{localcluster.RoleNode: {"--cache-size=1"}}

func startColdCluster(b *testing.B, nodeCount int) benchmarkCluster {
	return connectToCluster(b, clustertest.Start(b, localcluster.Config{NodeCount: nodeCount, RangeCount: 256 * nodeCount,
		ObjectStoreURL: s3test.StartServer(b), ExtraArgs: disabledCacheArgs}))
}

func BenchmarkColdLookup(b *testing.B) {
	c := startColdCluster(b, 16)
	c.load(b, "fleet", 800_000, 1)
	c.flush(b)
	c.measureGet(b, "prefix", 0, "streams?prefix=fleet/1234/")
}

func BenchmarkColdThousandStreams(b *testing.B) {
	const streamCount, frameCount = 1000, 100_000
	c, ctx := startColdCluster(b, 4), b.Context()
	ids := c.load(b, "fleet", streamCount, frameCount)
	c.flush(b)
	measureOperation(b, "RawMany", streamCount*1200, func() error { return getError(c.RawMany(ctx, ids, getFrames(1200))) })
	measureOperation(b, "ScanRaw", streamCount*frameCount, func() error { return c.scan(ctx, ids) })
}

// adoptHistory makes the root in the history store that of the only range of a stopped cluster.
func adoptHistory(b *testing.B, config localcluster.Config) {
	ctx, running := b.Context(), clustertest.Start(b, config)
	objects, err := backends.Open(ctx, *historyURL)
	require.NoError(b, err)
	store, err := configstore.Open(task.System, etcdclient.NewConnector(running.EtcdEndpoints(), nil))
	require.NoError(b, err)
	defer store.Close()
	require.NoError(b, store.Load(ctx))
	record := *store.Snapshot().Ranges[0]
	for info, err := range objects.List(ctx, "history-root") {
		require.NoError(b, err)
		record.Root, err = objects.ReadAt(ctx, info.Name, 0, int(info.Size))
		require.NoError(b, err)
	}
	require.NoError(b, store.Commit(ctx, store.Snapshot(), []cluster.Step{{Range: &record}}))
	state := store.Snapshot()
	require.NoError(b, running.Stop())

	earlierRuns, err := checkpoint.List(ctx, objects)
	require.NoError(b, err)
	for _, entry := range earlierRuns {
		require.NoError(b, objects.Delete(ctx, []string{entry.Name}))
	}
	require.NoError(b, checkpoint.Save(ctx, objects, state))
	require.NoError(b, gc.RecordRestore(ctx, objects, state.ClusterID, true)) // Suspends collection, which would change the history.
}

// BenchmarkColdZoom asks for up to 2,000 aligned windows, from the whole history down to one cycle of 60 Hz.
func BenchmarkColdZoom(b *testing.B) {
	if *historyURL == "" {
		b.Skip("-history-store is not set")
	}
	config := localcluster.Config{NodeCount: 1, RangeCount: 1, DataDirectory: b.TempDir(), ExtraArgs: disabledCacheArgs}
	adoptHistory(b, config)
	config.ObjectStoreURL = *historyURL
	c, id := connectToCluster(b, clustertest.Start(b, config)), series.StreamID{15: 1}
	overview, err := c.Windows(b.Context(), id, series.Interval{End: series.EndOfTime}, 1<<45)
	if err != nil || len(overview) == 0 {
		b.Fatalf("the history has %d windows and the error %v", len(overview), err)
	}
	for _, exponent := range []int{45, 43, 42, 41, 40, 39, 38, 37, 36, 35, 33, 29, 21, 13} {
		start := overview[max(len(overview)-2000>>(45-exponent), 0)/3].Start
		c.measureGet(b, fmt.Sprint("exponent=", exponent), 0, fmt.Sprintf("windows?id=%s&start=%d&end=%d&width=%d", id, start, start+2000<<exponent, 1<<exponent))
	}
}
