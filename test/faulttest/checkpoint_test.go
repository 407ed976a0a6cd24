//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/clustertest/proxy"
)

var linkPattern = regexp.MustCompile(`-link-[0-9a-f]{16}$`)

func isLinkUpload(request *http.Request) bool {
	return request.Method == http.MethodPut && linkPattern.MatchString(request.URL.Path)
}

// waitForCheckpoint returns when the checkpointed revision includes every flush before the call.
func (s *scenario) waitForCheckpoint() {
	s.t.Helper()
	state, err := s.config.ReadState(s.t.Context())
	s.require(err)
	s.waitForState(func(next *cluster.State) bool { return next.Checkpointed.Revision >= state.GetLastFlushRevision() })
}

// interruptSaver applies inject to node1 while its link is in transit. That link reaches the store at the call of deliver.
func (s *scenario) interruptSaver(storeProxy *proxy.S3, inject func(...string)) (deliver func()) {
	s.t.Helper()
	s.waitForCheckpoint()
	var isHeld atomic.Bool
	resumed := make(chan struct{})
	deliver = sync.OnceFunc(func() { close(resumed) })
	s.t.Cleanup(deliver)
	storeProxy.SetFault(func(server http.Handler, response http.ResponseWriter, request *http.Request) {
		if isLinkUpload(request) && isHeld.CompareAndSwap(false, true) {
			<-resumed
			request = request.WithContext(s.t.Context())
		}
		server.ServeHTTP(response, request)
	})
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		_, err := s.getNodeService(s.cluster.GetProcess(node1)).Flush(ctx, &pb.FlushRequest{})
		return err
	})
	require.Eventually(s.t, isHeld.Load, recoveryTimeout, pollInterval)
	inject(node1)
	return deliver
}

func TestChainOnS3(t *testing.T) {
	t.Parallel()
	for name, startServer := range map[string]func(testing.TB) string{"SeaweedFS": s3test.StartServer, "MinIO": s3test.StartMinIO} {
		storeURL := startServer(t)
		startWithProxy := func(t *testing.T, flushArgument string) (s *scenario, storeProxy *proxy.S3) {
			config := makeConfig(flushArgument)
			storeProxy, config.ObjectStoreURL = proxy.StartS3(t, storeURL, t.Name())
			return startScenario(t, config), storeProxy
		}
		t.Run(name+"/interrupted-saver", func(t *testing.T) {
			s, storeProxy := startWithProxy(t, noFlushes)
			for _, fault := range [][2]func(...string){{s.kill, s.restart}, {s.pause, s.resume}} {
				s.getJournal(node1)
				deliver := s.interruptSaver(storeProxy, fault[0])
				s.waitForCheckpoint()
				s.waitForService()
				deliver()
				fault[1](node1)
				s.waitForService()
			}
			s.finish()
		})
		t.Run(name+"/lost-replies", func(t *testing.T) {
			s, storeProxy := startWithProxy(t, frequentFlushes)
			var uploadedLinks sync.Map
			storeProxy.SetFault(func(server http.Handler, response http.ResponseWriter, request *http.Request) {
				if _, isRepeated := uploadedLinks.LoadOrStore(request.Method+request.URL.Path, true); isLinkUpload(request) && !isRepeated {
					server.ServeHTTP(httptest.NewRecorder(), request)
					panic(http.ErrAbortHandler)
				}
				server.ServeHTTP(response, request)
			})
			s.waitUntil(recoveryTimeout, s.flushNodes)
			s.waitForCheckpoint()
			s.finish()
		})
	}
}

func TestNodesStartOnADamagedHead(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	const link, copies = "*-link-????????????????", "*-link-*-*"
	overwrite := func(path string) error { return os.WriteFile(path, []byte("damaged"), 0o600) }
	denyReads := func(path string) error { return os.Chmod(path, 0) }
	for _, fault := range []struct {
		pattern string
		damage  func(path string) error
	}{{link, overwrite}, {link, os.Remove}, {link, denyReads}, {copies, os.Remove}, {"*-link-*", overwrite}} {
		nodes := s.cluster.ListNames(localcluster.RoleNode)
		s.kill(nodes...)
		paths := listFiles(filepath.Join(s.cluster.GetObjectDirectory(), checkpoint.Prefix), fault.pattern)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			s.require(fault.damage(path))
		}
		s.restart(nodes...)
		s.waitForService()
		s.waitUntil(recoveryTimeout, s.flushNodes)
		s.waitForCheckpoint()
	}
	s.finish()
}

func TestAbandonedFenceIsReported(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	objects, err := directory.Open(s.cluster.GetObjectDirectory())
	s.require(err)
	clusterID := s.config.Snapshot().ClusterID
	s.require(checkpoint.Fence(t.Context(), objects, clusterID, 1))
	s.waitForProblem("checkpoint_failing")
	require.Contains(t, s.describeStatus(), fmt.Sprintf("%s%016x-%016x-%016x", checkpoint.Prefix, clusterID, 1, 0))
	s.require(checkpoint.RemoveFence(t.Context(), objects, clusterID, 1))
	s.finish()
	require.NotContains(t, s.describeStatus(), "cannot save a checkpoint")
}

func TestStoreWithoutConditionalPut(t *testing.T) {
	const refusal = "does not support conditional writes"
	t.Parallel()
	storeURL := s3test.StartServer(t)
	for name, fault := range map[string]proxy.RequestFault{
		"ignored-condition": func(server http.Handler, response http.ResponseWriter, request *http.Request) {
			if request.Header.Get("If-None-Match") == "" {
				server.ServeHTTP(response, request)
				return
			}
			response.Header().Set("ETag", `"0"`)
		},
		"removed-header": func(server http.Handler, response http.ResponseWriter, request *http.Request) {
			request.Header.Del("If-None-Match")
			server.ServeHTTP(response, request)
		},
	} {
		t.Run(name+"/first-start", func(t *testing.T) {
			t.Parallel()
			clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
			storeProxy, proxyURL := proxy.StartS3(t, storeURL, t.Name())
			storeProxy.SetFault(fault)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			started, err := localcluster.Start(ctx, localcluster.Config{
				Binary: clustertest.Binary(t), DataDirectory: t.TempDir(), NodeCount: 1, ObjectStoreURL: proxyURL,
			})
			if err == nil {
				defer started.KillAll() //nolint:errcheck // The test has failed.
			}
			require.ErrorContains(t, err, refusal)
		})
		t.Run(name+"/upgrade-during-an-outage", func(t *testing.T) {
			newBinary, binaryLink := clustertest.Binary(t), filepath.Join(t.TempDir(), "phasordb")
			u := &upgradeScenario{oldBinary: buildRelease(t, fourthRelease).server, newBinary: newBinary, binaryLink: binaryLink}
			require.NoError(t, renameio.Symlink(u.oldBinary, binaryLink))
			config := makeConfig(frequentFlushes)
			config.Binary, config.NodeCount, config.CommandPrefix = binaryLink, 1, []string{"env", "PHASORDB_FINALIZATION_DELAY=1s"}
			var storeProxy *proxy.S3
			storeProxy, config.ObjectStoreURL = proxy.StartS3(t, storeURL, t.Name())
			u.scenario = startCluster(t, config)
			u.cluster.Binary = newBinary
			restartAll := func(binary string) {
				u.kill(u.cluster.ListNames()...)
				for _, name := range u.cluster.ListNames() {
					u.startWith(binary, name)
				}
			}
			storeProxy.SetFault(func(http.Handler, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
			restartAll(newBinary)
			u.requireRefusal("have not confirmed")
			time.Sleep(3 * time.Second) // An automatic finalization would be due.
			storeProxy.SetFault(fault)
			u.waitUntilExited(node0)
			require.True(t, u.hasLogged(node0, refusal))
			u.requireFormatVersion(fourthRelease.formatVersion)
			restartAll(u.oldBinary)
			u.runWithTimeout(u.cluster.WaitUntilReady)
		})
	}
}
