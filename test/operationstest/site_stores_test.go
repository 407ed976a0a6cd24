//go:build e2e

package operationstest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// siteStore is an S3 server that the nodes reach through a proxy.
type siteStore struct {
	proxyURL string
	// objects bypasses the proxy.
	objects objectstore.Store
	// isSilent makes the proxy leave each new request unanswered.
	isSilent     atomic.Bool
	requestCount atomic.Int64
}

func startSiteStore(t testing.TB, storeURL string) *siteStore {
	parsed, err := url.Parse(storeURL)
	require.NoError(t, err)
	endpoint, err := url.Parse(parsed.Query().Get("endpoint"))
	require.NoError(t, err)
	store, proxy := new(siteStore), httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if store.requestCount.Add(1); !store.isSilent.Load() {
			proxy.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice that the client has left.
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	store.proxyURL = strings.Replace(storeURL, endpoint.String(), server.URL, 1)
	store.objects, err = backends.Open(t.Context(), storeURL)
	require.NoError(t, err)
	return store
}

var flushObjectPattern = regexp.MustCompile(`^[0-9a-f]{16}/`)

func (s *siteStore) listFlushObjects(t *testing.T) (names []string) {
	infos, err := objectstore.ListAll(t.Context(), s.objects, "")
	require.NoError(t, err)
	for _, info := range infos {
		if flushObjectPattern.MatchString(info.Name) {
			names = append(names, info.Name)
		}
	}
	slices.Sort(names)
	return names
}

// waitForStores waits until the status has the expected state for the store of each site.
func (c *testCluster) waitForStores(expected ...cluster.StoreState) {
	c.t.Helper()
	startTime, connection := time.Now(), c.ConnectClient(c.t.Context())
	waitUntil(c.t, fmt.Sprint("the object stores are ", expected), func() bool {
		status, err := connection.Status(c.t.Context())
		return err == nil && slices.EqualFunc(status.ObjectStores, expected, func(actual series.ObjectStoreStatus, expected cluster.StoreState) bool {
			return actual.State == expected.String()
		})
	})
	c.t.Logf("the object stores are %v after %v", expected, time.Since(startTime).Round(time.Millisecond))
}

// The subtests are the stages of one history, so each needs the previous ones.
func TestStoreInEachSite(t *testing.T) {
	const synchronized, absent = cluster.StoreSynchronized, cluster.StoreAbsent
	t.Parallel()
	clustertest.ReserveCPUsEarly(t, clustertest.FullLoadCPUCount)
	stores := []*siteStore{startSiteStore(t, s3test.StartServer(t)), startSiteStore(t, s3test.StartMinIO(t))}
	// The history exceeds --cache-size, so that queries read the stores.
	// The cluster begins on the store with the higher name, which a new cluster would not choose.
	c := &testCluster{t: t, Cluster: clustertest.Start(t, localcluster.Config{
		Sites: localcluster.Sites{Count: 3, HasWitness: true}, NodeCount: 4, RangeCount: 8,
		CoordinatorCount: 3, JournalGroupSize: 3, ObjectStoreURL: stores[1].proxyURL,
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval", "2s", "--cache-size", "8KiB"}},
	})}
	writes := startLoad(t, c.URL())
	connection := c.ConnectClient(t.Context())
	runStage := func(name string, stage func(t *testing.T)) {
		if !t.Run(name, stage) {
			t.FailNow()
		}
	}
	verifyTrees := func(t *testing.T) *client.Verification {
		result, err := connection.Verify(t.Context(), client.VerifyOptions{})
		require.NoError(t, err)
		require.Empty(t, result.Damages)
		return result
	}

	runStage("a running cluster adds a second store", func(t *testing.T) {
		c.flushNodes()
		_, err := connection.CreateSnapshot(t.Context(), "before", series.SnapshotSelection{})
		require.NoError(t, err)
		for _, node := range c.Processes(localcluster.RoleNode) {
			c.Apply(c.Terminate, node.Name)
			require.NoError(t, c.SetFlag(node.Name, "--object-store", localcluster.FormatSiteStores(stores[0].proxyURL, stores[1].proxyURL)))
			c.Apply(c.Restart, node.Name)
			c.waitUntilHealthy(node.Name)
		}
		c.waitForStores(synchronized, synchronized)
		require.Zero(t, verifyTrees(t).RepairedObjectCount)
	})
	runStage("flushes and reads survive the loss of a site with its store", func(t *testing.T) {
		var lost []string
		for _, process := range c.ListSiteProcesses(localcluster.SiteName(1)) {
			lost = append(lost, process.Name)
		}
		configStore := c.LoadConfigStore(t.Context())
		c.waitForStores(synchronized, synchronized)
		stores[1].isSilent.Store(true)
		c.Apply(c.Kill, lost...)
		startTime := time.Now()
		writes.readStreams()
		t.Logf("all history was read after %v", time.Since(startTime).Round(time.Millisecond))
		c.waitForStores(synchronized, absent)
		// The journals keep the flushes that only one store has, until they need the space.
		waitUntil(t, "the flushes are retained", func() bool { return configStore.Snapshot().Stores.RetainsFlushes })
		_, err := configStore.Update(t.Context(), cluster.EndFlushRetention())
		require.NoError(t, err)
		waitUntil(t, "the journals of the lost site are replayed and freed", func() bool {
			state := configStore.Snapshot()
			return len(state.Journals) == 2 && state.IsReady()
		})
		t.Logf("the journals were freed after %v", time.Since(startTime).Round(time.Millisecond))
		writes.waitForFrames(400)
		c.Apply(c.Restart, lost...)
		c.waitUntilReady() // The nodes start without the store of their own site.
	})
	runStage("the store returns, and loses the garbage of its absence", func(t *testing.T) {
		stores[1].isSilent.Store(false)
		c.waitForStores(synchronized, synchronized)
		writes.verify()
		require.Zero(t, verifyTrees(t).RepairedObjectCount)
		c.flushNodes()
		waitUntil(t, "both stores have the same objects", func() bool {
			hints, err := objectstore.ListAll(t.Context(), stores[0].objects, tree.HintPrefix)
			return err == nil && len(hints) == 0 && slices.Equal(stores[0].listFlushObjects(t), stores[1].listFlushObjects(t))
		})
	})
	runStage("the stores repair each other", func(t *testing.T) {
		names := stores[0].listFlushObjects(t)
		for index, name := range names[:min(len(names), 24)] {
			objects := stores[index%2].objects
			if index%4 < 2 {
				require.NoError(t, objects.Delete(t.Context(), []string{name}))
				continue
			}
			data, err := objectstore.ReadWhole(t.Context(), objects, name)
			require.NoError(t, err)
			require.NoError(t, objects.Put(t.Context(), name, make([]byte, len(data))))
		}
		require.NotZero(t, verifyTrees(t).RepairedObjectCount)
		require.Zero(t, verifyTrees(t).RepairedObjectCount)
		for _, isSilent := range []bool{false, true} {
			stores[0].isSilent.Store(isSilent)
			startTime := time.Now()
			writes.compareStreams()
			t.Logf("isSilent=%t: all history was read in %v", isSilent, time.Since(startTime).Round(time.Millisecond))
		}
		c.waitForStores(absent, synchronized)
	})
}
