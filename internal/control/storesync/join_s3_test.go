//go:build e2e

package storesync

import (
	"flag"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
)

var stepInterval = flag.Int("step-interval", 0, "inject each fault at every such step of a join on S3, instead of at one step")

// Each volume is a prefix of its own.
func TestJoinOnS3IsCompleteOrWaitsWhenAStoreReturnsEmptyOldOrTruncated(t *testing.T) {
	const maxStep, maxConcurrentJoins = 200, 6
	for name, startServer := range map[string]func(testing.TB) string{"SeaweedFS": s3test.StartServer, "MinIO": s3test.StartMinIO} {
		t.Run(name, func(t *testing.T) {
			storeURL, err := url.Parse(startServer(t))
			require.NoError(t, err)
			var volumeCount atomic.Int64
			createVolume := func() objectstore.Store {
				volume, err := backends.OpenWhenAvailable(t.Context(), storeURL.JoinPath(fmt.Sprint("volume", volumeCount.Add(1))).String())
				if err != nil {
					panic(err) // The URL is valid.
				}
				return volume
			}
			var group sync.WaitGroup
			defer group.Wait()
			running := make(chan struct{}, maxConcurrentJoins)
			for index, fault := range listVolumeFaults(0) {
				step, interval := 30+7*index, maxStep
				if *stepInterval > 0 {
					step, interval = index%*stepInterval, *stepInterval
				}
				for ; step < maxStep; step += interval {
					running <- struct{}{}
					faultStep := step
					group.Go(func() {
						defer func() { <-running }()
						t.Run(fmt.Sprint(fault, ",step=", faultStep), func(t *testing.T) { runJoinWithFault(t, createVolume, fault, faultStep) })
					})
				}
			}
		})
	}
}
