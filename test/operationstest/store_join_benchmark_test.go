//go:build e2e

package operationstest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

var (
	joinBinary     = flag.String("join-binary", "", "the phasordb of BenchmarkStoreJoin, instead of this tree's")
	joinRangeCount = flag.Int("join-ranges", 65536, "its ranges, and its streams")
	joinPointCount = flag.Int("join-points", 1000, "the points that each stream receives while a store is absent, or 0 to measure only the first join")
	joinCopyRate   = flag.String("join-copy-rate", "200MiB", "its --store-copy-rate")
	joinTimeout    = flag.Duration("join-timeout", 10*time.Minute, "the time after which it gives up a join")
)

// BenchmarkStoreJoin measures how long the second store of a new cluster still joins once that is ready, and its return after an absence.
// Run it with -benchtime 1x.
func BenchmarkStoreJoin(b *testing.B) {
	stores := []*siteStore{startSiteStore(b, s3test.StartMinIO(b)), startSiteStore(b, s3test.StartMinIO(b))}
	c := clustertest.Start(b, localcluster.Config{
		Binary: *joinBinary, Sites: localcluster.Sites{Count: 3, HasWitness: true}, NodeCount: 4, RangeCount: *joinRangeCount,
		CoordinatorCount: 3, JournalGroupSize: 3, ObjectStoreURL: localcluster.FormatSiteStores(stores[0].proxyURL, stores[1].proxyURL),
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval", "1h", "--store-copy-rate", *joinCopyRate}},
	})
	configStore, startTime := c.LoadConfigStore(b.Context()), time.Now()
	var copiedBytes uint64
	waitForStore := func(condition func(cluster.Store) bool) (seconds float64) {
		ctx, cancel := context.WithTimeout(b.Context(), *joinTimeout)
		defer cancel()
		var store cluster.Store
		_, err := configStore.WaitUntil(ctx, func(state *cluster.State) (isListed bool) {
			store, isListed = state.Stores.FindStore(localcluster.SiteName(1))
			copiedBytes = max(copiedBytes, store.CopiedBytes)
			return isListed && condition(store)
		})
		require.NoError(b, err, "the store is %+v", store)
		return time.Since(startTime).Seconds()
	}
	b.ReportMetric(waitForStore(cluster.Store.IsSelfSufficient), "s/first-join")
	if *joinPointCount == 0 {
		return
	}

	writer := c.ConnectClient(b.Context()).NewWriter(client.WriterOptions{})
	defer writer.Close()
	firstTime := time.Now().Add(-24 * time.Hour).UnixNano()
	writeAndFlush := func(start, pointCount int) {
		for index := range *joinRangeCount {
			points := series.Points{Times: make([]int64, pointCount), Values: make([]float64, pointCount)}
			for offset := range pointCount {
				points.Times[offset], points.Values[offset] = firstTime+int64(start+offset)*int64(time.Millisecond), rand.Float64()
			}
			_, err := writer.Write(b.Context(), client.Run{Stream: series.Named(fmt.Sprint("join/", index)), Points: points})
			require.NoError(b, err)
		}
		require.NoError(b, writer.Flush(b.Context()))
		for _, process := range c.Processes(localcluster.RoleNode) {
			_, err := transport.NewClient(transport.NewDialer(nil, ""), process.Address(), pbconnect.NewNodeServiceClient).Flush(b.Context(), &pb.FlushRequest{})
			require.NoError(b, err)
		}
	}
	writeAndFlush(0, 10)
	stores[1].isSilent.Store(true)
	waitForStore(func(store cluster.Store) bool { return store.State == cluster.StoreAbsent })
	writeAndFlush(10, *joinPointCount)
	stores[1].isSilent.Store(false)
	waitForStore(func(store cluster.Store) bool { return store.State == cluster.StoreJoining })
	countRequests := func() int64 { return stores[0].requestCount.Load() + stores[1].requestCount.Load() }
	requestCount := countRequests()
	startTime = time.Now()
	seconds := waitForStore(cluster.Store.IsSelfSufficient)
	b.ReportMetric(seconds, "s/return")
	b.ReportMetric(float64(copiedBytes>>20)/seconds, "MiB/s")
	b.ReportMetric(float64(countRequests()-requestCount), "requests")

	result, err := c.ConnectClient(b.Context()).Verify(b.Context(), client.VerifyOptions{})
	require.NoError(b, err)
	require.Empty(b, result.Damages)
	require.Zero(b, result.RepairedObjectCount, "the synchronized store lacked objects")
}
