//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
	"github.com/phasordb/phasordb/test/clustertest/proxy"
)

// isUploadOf relies on an object's name containing the journal of its writer.
func isUploadOf(request *http.Request, writer cluster.JournalID) bool {
	return request.Method == http.MethodPut && strings.Contains(request.URL.Path, writer.String())
}

// listReplayers returns the journals of the nodes that replay source.
func listReplayers(state *cluster.State, source cluster.JournalID) (replayers []cluster.JournalID) {
	isOfSource := func(slice cluster.Slice) bool { return slice.Journal == source }
	for _, r := range state.Ranges {
		if slices.ContainsFunc(r.Pending, isOfSource) && !slices.Contains(replayers, r.Owner) {
			replayers = append(replayers, r.Owner)
		}
	}
	return replayers
}

// waitForRebalancing returns when each node owns too few ranges to be left out of a takeover.
func (s *scenario) waitForRebalancing() {
	survivorCount := len(s.cluster.ListNames(localcluster.RoleNode)) - 1
	s.waitForState(func(state *cluster.State) bool {
		ownedCounts := map[cluster.JournalID]int{}
		for _, r := range state.Ranges {
			ownedCounts[r.Owner]++
		}
		return slices.Max(slices.Collect(maps.Values(ownedCounts))) < len(state.Ranges)/survivorCount
	})
}

// No flush is due, so the controller must find out by itself that the other nodes can reach the store.
// Placement gives a late survivor nothing, so the fault selects the first, or the last, that uploads during its replay.
func testSurvivorWithoutObjectStore(t *testing.T, storeURL string, selectsLast bool) {
	config := makeConfig(noFlushes)
	var storeProxy *proxy.S3
	storeProxy, config.ObjectStoreURL = proxy.StartS3(t, storeURL, fmt.Sprint("one-survivor-", selectsLast))
	s := startScenario(t, config)
	s.waitForRebalancing()
	victim := s.getJournal(node0)
	var faultySurvivor atomic.Uint64
	var uploaders sync.Map
	selectSurvivor := func(request *http.Request) {
		state, err := s.config.ReadState(request.Context())
		if err != nil || state.IsOpen(victim) {
			return
		}
		replayers := listReplayers(state, victim)
		index := slices.IndexFunc(replayers, func(id cluster.JournalID) bool { return isUploadOf(request, id) })
		if index < 0 {
			return
		}
		uploaders.Store(replayers[index], true)
		isOutstanding := func(id cluster.JournalID) bool { _, hasUploaded := uploaders.Load(id); return !hasUploaded }
		if !selectsLast || !slices.ContainsFunc(replayers, isOutstanding) {
			faultySurvivor.CompareAndSwap(0, uint64(replayers[index]))
		}
	}
	waitForOtherReplays := sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		_, err := s.config.WaitUntil(ctx, func(state *cluster.State) bool { return len(listReplayers(state, victim)) <= 1 })
		if err != nil && t.Context().Err() == nil {
			t.Errorf("the survivors that reach the object store have not replayed journal %v within %v: %v", victim, recoveryTimeout, err)
		}
	})
	storeProxy.SetFault(func(server http.Handler, response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && faultySurvivor.Load() == 0 {
			selectSurvivor(request)
		}
		if survivor := cluster.JournalID(faultySurvivor.Load()); survivor != 0 && isUploadOf(request, survivor) {
			time.Sleep(2 * time.Second)
			if selectsLast { // No upload of another node follows the first failure.
				waitForOtherReplays()
			}
			response.WriteHeader(http.StatusForbidden)
			return
		}
		server.ServeHTTP(response, request)
	})
	s.killOwner(node0)
	s.waitForService()
	s.waitUntil(recoveryTimeout, func(context.Context) error {
		survivor := cluster.JournalID(faultySurvivor.Load())
		if survivor == 0 {
			return fmt.Errorf("no survivor has uploaded during the replay of journal %v", victim)
		}
		if slices.ContainsFunc(s.config.Snapshot().Ranges, func(r *cluster.Range) bool { return r.Owner == survivor }) {
			return fmt.Errorf("journal %v owns a range, although its uploads fail", survivor)
		}
		return nil
	})
	s.finish()
}

func TestTakeoverLosesNothingWhileTheObjectStoreFails(t *testing.T) {
	t.Parallel()
	storeURL := s3test.StartServer(t)
	t.Run("down-for-first-survivor", func(t *testing.T) { testSurvivorWithoutObjectStore(t, storeURL, false) })
	t.Run("down-for-last-survivor", func(t *testing.T) { testSurvivorWithoutObjectStore(t, storeURL, true) })
	for name, fault := range map[string]proxy.RequestFault{
		"down": func(http.Handler, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"slow": func(server http.Handler, response http.ResponseWriter, request *http.Request) {
			task.System.Sleep(request.Context(), time.Second)
			server.ServeHTTP(response, request)
		},
		"error-after-storing": func(server http.Handler, response http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPut {
				server.ServeHTTP(response, request)
				return
			}
			server.ServeHTTP(httptest.NewRecorder(), request)
			response.WriteHeader(http.StatusInternalServerError)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := makeConfig(frequentFlushes)
			var storeProxy *proxy.S3
			storeProxy, config.ObjectStoreURL = proxy.StartS3(t, storeURL, name)
			s := startScenario(t, config)
			s.waitUntil(recoveryTimeout, s.flushNodes)

			endOutage := s.clients.BeginOutage() // Only reads may stall: waitForProgress bounds the writes.
			storeProxy.SetFault(fault)
			s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
				// A flush can fail at a read, before it uploads.
				for _, node := range s.listRunning(localcluster.RoleNode) {
					status, _ := s.getNodeService(node).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
					if status.GetFlushFailingMs() == 0 && storeProxy.CountFaultyUploads() < 8 {
						return fmt.Errorf("fewer than 8 uploads have met the fault, and no flush of %s has failed", node.Name)
					}
				}
				return nil
			})
			s.killOwner(node0)
			s.waitForProgress()
			time.Sleep(blockedDuration)
			s.waitForProgress()
			storeProxy.ClearFault()
			endOutage()
			s.waitForService()
			s.replayEverything()
			s.finish()
		})
	}
}
