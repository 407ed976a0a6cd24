package httpapi

import (
	"testing"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/test/clustertest"
)

// These benchmarks time queries on nodes without a cache. The caches of the S3 server are not reset.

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
