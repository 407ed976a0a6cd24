//go:build e2e

// Package longhistory benchmarks queries and garbage collection on history that
// was written in 5-minute flushes with late data. The flushes run the servers'
// code with synthetic timestamps. The measured requests go to a real S3 server,
// through a proxy that adds the latency of a remote one.
package longhistory

import (
	"flag"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/test/bench/s3proxy"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/clustertest"
)

var storeURL = flag.String("history-store", "",
	"s3://BUCKET?endpoint=URL, which keeps the histories of BenchmarkColdZoom between runs (default: a temporary server)")

func TestMain(m *testing.M) { clustertest.Main(m) }

// remoteStore is a prefix of a bucket, with and without the latency.
type remoteStore struct {
	direct, delayed objectstore.Store
	delayedURL      string
	proxy           *s3proxy.Proxy
}

func openRemoteStore(b *testing.B, prefix string) *remoteStore {
	bucketURL := *storeURL
	if bucketURL == "" {
		bucketURL = s3test.StartServer(b)
	}
	location, err := url.Parse(bucketURL)
	require.NoError(b, err)
	location = location.JoinPath(prefix)
	parameters := location.Query()
	endpoint, err := url.ParseRequestURI(parameters.Get("endpoint"))
	require.NoError(b, err, "-history-store needs the parameter endpoint")

	store := &remoteStore{proxy: s3proxy.StartProxy(endpoint, *workload.S3Profiles["latency"], 1)}
	b.Cleanup(store.proxy.Close)
	store.direct, err = backends.Open(b.Context(), location.String())
	require.NoError(b, err)
	parameters.Set("endpoint", store.proxy.URL)
	location.RawQuery = parameters.Encode()
	store.delayedURL = location.String()
	store.delayed, err = backends.Open(b.Context(), store.delayedURL)
	require.NoError(b, err)
	return store
}

func (s *remoteStore) listObjects(b *testing.B, prefix string) (infos []objectstore.ObjectInfo) {
	for info, err := range s.direct.List(b.Context(), prefix) {
		require.NoError(b, err)
		infos = append(infos, info)
	}
	return infos
}

func (s *remoteStore) deleteObjects(b *testing.B, prefix string) {
	var names []string
	for _, info := range s.listObjects(b, prefix) {
		names = append(names, info.Name)
	}
	require.NoError(b, s.direct.Delete(b.Context(), names))
}
