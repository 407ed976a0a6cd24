//go:build e2e

package faulttest

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/test/clustertest/proxy"
)

// newThrottlingFault answers the first throttledCount attempts of each request with SlowDown.
func newThrottlingFault(throttledCount int) proxy.RequestFault {
	var mutex sync.Mutex
	attemptCounts := map[string]int{}
	return func(server http.Handler, response http.ResponseWriter, request *http.Request) {
		key := request.Method + request.URL.String() + request.Header.Get("Range")
		mutex.Lock()
		attemptCounts[key]++
		isThrottled := attemptCounts[key] <= throttledCount
		mutex.Unlock()
		if !isThrottled {
			server.ServeHTTP(response, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body) // The client retries after any failure.
		response.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(response, "<Error><Code>SlowDown</Code></Error>")
	}
}

func TestTakeoverAndFlushCompleteWhileTheObjectStoreThrottles(t *testing.T) {
	storeURL := s3test.StartServer(t)
	config := makeConfig(noFlushes)
	var storeProxy *proxy.S3
	storeProxy, config.ObjectStoreURL = proxy.StartS3(t, storeURL, "throttled")
	s := startScenario(t, config)
	s.waitUntil(recoveryTimeout, s.flushNodes)
	storeProxy.SetFault(newThrottlingFault(5))
	s.waitForProgress()
	s.waitUntil(recoveryTimeout, s.flushNodes)
	if storeProxy.CountFaultyUploads() == 0 {
		t.Fatal("no upload was throttled")
	}
	s.killOwner(node0)
	s.waitForService()
	s.finish()
}
