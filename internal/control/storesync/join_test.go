package storesync

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// The contents with which a store returns.
const (
	returnsEmpty     = "empty"
	returnsOld       = "old"
	returnsTruncated = "truncated"
)

// volumeFault exchanges the volume of one store during a join.
type volumeFault struct {
	isInSource, isTargetReturning bool
	content                       string
	// requestCount is the number of requests after which the original volume returns, or 0 if it is lost.
	requestCount int
}

func (v volumeFault) String() string {
	return fmt.Sprintf("isInSource=%t,isTargetReturning=%t,%s,requestCount=%d", v.isInSource, v.isTargetReturning, v.content, v.requestCount)
}

func listVolumeFaults(requestCounts ...int) (faults []volumeFault) {
	for _, content := range []string{returnsEmpty, returnsOld, returnsTruncated} {
		for variant := range 4 {
			for _, requestCount := range requestCounts {
				faults = append(faults, volumeFault{variant&1 != 0, variant&2 != 0, content, requestCount})
			}
		}
	}
	return faults
}

func truncateByHalf(data []byte) []byte { return data[:len(data)/2] }

// runJoinWithFault injects fault before the request with the index step. It returns false if the join has fewer requests.
func runJoinWithFault(t *testing.T, createVolume func() objectstore.Store, fault volumeFault, step int) (isInjected bool) {
	f, oldVolume := newFixture(t, createVolume, fault.isTargetReturning)
	failing := f.source
	if !fault.isInSource {
		failing, oldVolume = f.target, nil
	}
	original, requestIndex := failing.volume, 0
	f.beforeRequest = func() {
		switch requestIndex++; {
		case requestIndex-1 == step && fault.content == returnsEmpty:
			failing.volume = createVolume()
		case requestIndex-1 == step && fault.content == returnsTruncated:
			failing.volume = f.cloneVolume(original, truncateByHalf)
		case requestIndex-1 == step && oldVolume != nil:
			failing.volume = oldVolume
		case requestIndex-1 == step+fault.requestCount && fault.requestCount > 0:
			failing.volume = original
		case fault.content == returnsOld && oldVolume == nil && requestIndex <= step:
			// The oldest copy that still has the membership of this join.
			if markers, _ := objectstore.ListAll(t.Context(), original, "memberships/0000000000000000-0000000000000002"); len(markers) > 0 {
				oldVolume = f.cloneVolume(original, slices.Clone)
			}
		}
	}
	stop := f.startJoins()
	isSourceLost := fault.isInSource && fault.requestCount == 0
	f.waitForTarget(func(target cluster.Store) bool {
		return target.IsSelfSufficient() || (isSourceLost && (hasReason(target) || target.AwaitsCheckpoint || f.getStore("source").State == cluster.StoreAbsent))
	})
	f.requestMutex.Lock()
	if isInjected, f.beforeRequest = requestIndex > step, nil; fault.requestCount > 0 {
		failing.volume = original
	}
	f.requestMutex.Unlock()
	if !fault.isInSource { // The next checkpoint notices a fault that follows the last request of the join.
		require.NoError(t, f.saveCheckpoint())
		f.waitForTarget(cluster.Store.IsSelfSufficient)
	}
	stop()
	target := f.target.getVolume()
	if f.getStore("target").State == cluster.StoreSynchronized {
		require.NoError(t, f.findDamage(target, f.Snapshot()), "step %d: the synchronized store lacks objects", step)
	}
	if head := f.readHead(target); head != nil {
		require.NoError(t, f.findDamage(target, head), "step %d: the store lacks objects of its own checkpoint", step)
	} else {
		require.False(t, fault.isTargetReturning, "step %d: the store has lost its checkpoint", step)
	}
	return isInjected
}

func TestJoinIsCompleteOrWaitsWhenAStoreReturnsEmptyOldOrTruncatedAtAnyStep(t *testing.T) {
	for _, fault := range listVolumeFaults(0, 1, 10) {
		t.Run(fault.String(), func(t *testing.T) {
			t.Parallel()
			step := 0
			for isInjected := true; isInjected && !t.Failed(); step++ {
				runInBubble(t, func(t *testing.T) { isInjected = runJoinWithFault(t, createMemoryVolume, fault, step) })
			}
			require.Greater(t, step, 50)
		})
	}
}

func (f *fixture) listTreeObjects(volume objectstore.Store) (names []string) {
	infos, err := objectstore.ListAll(f.t.Context(), volume, "")
	require.NoError(f.t, err)
	for _, info := range infos {
		if snapshot.IsTreeObjectName(info.Name) {
			names = append(names, info.Name)
		}
	}
	return names
}

var objectDamages = map[string]func([]byte) []byte{
	"truncated":             truncateByHalf,
	"empty":                 func([]byte) []byte { return nil },
	"without its last byte": func(data []byte) []byte { return data[:len(data)-1] },
	"with zeros at its end": func(data []byte) []byte { return append(truncateByHalf(data), make([]byte, (len(data)+1)/2)...) },
	"with a hole": func(data []byte) []byte {
		clear(data[treeformat.ObjectHeaderBytes:][:20])
		return data
	},
}

func TestJoinReplacesTheDamagedObjectsOfAnInterruptedCopy(t *testing.T) {
	for name, damage := range objectDamages {
		for _, isReturning := range []bool{false, true} {
			if isReturning && name == "with a hole" { // Only another tool leaves one, and a join trusts a store with its own checkpoint.
				continue
			}
			t.Run(fmt.Sprint(name, "/", isReturning), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					f, _ := newFixture(t, createMemoryVolume, isReturning)
					existing := f.listTreeObjects(f.target)
					for _, name := range f.listTreeObjects(f.source) {
						if data, _ := objectstore.ReadWhole(t.Context(), f.source, name); !slices.Contains(existing, name) {
							require.NoError(t, f.target.Put(t.Context(), name, damage(data)))
						}
					}
					f.startJoins()
					f.waitForTarget(cluster.Store.IsSelfSufficient)
					require.NoError(t, f.findDamage(f.target, f.Snapshot()))
					for _, name := range f.listTreeObjects(f.target) {
						expected, _ := objectstore.ReadWhole(t.Context(), f.source, name)
						actual, _ := objectstore.ReadWhole(t.Context(), f.target, name)
						require.Equal(t, expected, actual, name)
					}
				})
			})
		}
	}
}

func TestJoinWaitsUntilAnObjectThatAllStoresLackReturns(t *testing.T) {
	// The first object has only leaves that the roots reach, and the second a catalog too.
	for _, name := range []string{"0000000000000001/3-0", "0000000000000001/6-0", snapshot.FormatManifestName(1)} {
		for _, remainingBytes := range []int{-1, treeformat.ObjectHeaderBytes + 1} {
			t.Run(fmt.Sprint(name, "/", remainingBytes), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					f, _ := newFixture(t, createMemoryVolume, true)
					headBefore := f.readHead(f.target)
					intact, err := objectstore.ReadWhole(t.Context(), f.source, name)
					require.NoError(t, err)
					require.NoError(t, f.source.Delete(t.Context(), []string{name}))
					if remainingBytes >= 0 {
						require.NoError(t, f.source.Put(t.Context(), name, intact[:remainingBytes]))
					}
					f.startJoins()
					time.Sleep(time.Minute)
					target := f.getStore("target")
					require.True(t, target.State == cluster.StoreJoining && strings.Contains(target.Reason, name), "%+v", target)
					require.Equal(t, headBefore.Revision, f.readHead(f.target).Revision)

					require.NoError(t, f.source.Put(t.Context(), name, intact))
					f.waitForTarget(cluster.Store.IsSelfSufficient)
					require.NoError(t, f.findDamage(f.target, f.Snapshot()))
				})
			})
		}
	}
}

func TestJoinNoticesAReversionThatDropsOnlyFlushes(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f, _ := newFixture(t, createMemoryVolume, false)
				// The join waits for an incomplete snapshot, after it has copied the ranges.
				f.changeState(func(state *cluster.State) { state.Snapshots["running"] = &cluster.Snapshot{Creator: 1} })
				var earlier objectstore.Store
				f.beforeRequest = func() {
					if markers, _ := objectstore.ListAll(t.Context(), f.target.volume, "memberships/"); earlier == nil && len(markers) > 0 && isRestarted {
						earlier = f.cloneVolume(f.target.volume, slices.Clone)
					}
				}
				stop := f.startJoins()
				f.waitForTarget(func(target cluster.Store) bool { return target.CopiedRangeCount > 0 })
				if isRestarted {
					stop()
				} else {
					earlier = f.cloneVolume(f.target.getVolume(), slices.Clone)
				}
				f.flushRanges()
				time.Sleep(2 * time.Second)
				f.target.setVolume(earlier)
				f.changeState(func(state *cluster.State) { delete(state.Snapshots, "running") })
				if isRestarted {
					f.startJoins()
				}
				f.waitForTarget(cluster.Store.IsSelfSufficient)
				require.NoError(t, f.findDamage(f.target, f.Snapshot()))
			})
		})
	}
}

// The volume is missing only between two checks of the copier, which has read the roots and recorded no range.
func TestJoinLosesNoFlushToAMissingVolumeDuringItsFirstBatch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, _ := newFixture(t, createMemoryVolume, true)
		f.CopyBytesPerSecond = requestCostBytes
		f.startJoins()
		f.waitForTarget(func(target cluster.Store) bool { return target.State == cluster.StoreJoining })
		time.Sleep(markerInterval / 2)
		original := f.target.getVolume()
		f.target.setVolume(createMemoryVolume())
		f.flushRanges()
		f.target.setVolume(original)
		f.waitForTarget(cluster.Store.IsSelfSufficient)
		require.NoError(t, f.findDamage(f.target, f.Snapshot()))
	})
}

// runInBubble lets the abandoned requests of test finish.
func runInBubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

func TestJoinRefusesAHeadOfUnknownLineageWithoutACommonChain(t *testing.T) {
	for _, hasCommonChain := range []bool{false, true} {
		runInBubble(t, func(t *testing.T) {
			f, _ := newFixture(t, createMemoryVolume, true)
			f.changeState(func(state *cluster.State) {
				clear(state.Writers) // The writer of the target's head has been removed.
				for range cluster.MaxWriterCount {
					state.Revision++
					state.Writers[cluster.WriterID(state.Revision)] = state.Revision
				}
				if !hasCommonChain {
					state.Stores.Stores = []cluster.Store{{Name: "source", JoinNumber: 2}, state.Stores.Stores[1]}
				}
			})
			entries, err := checkpoint.List(t.Context(), f.target)
			require.NoError(t, err)
			_, err = f.selectAncestor(t.Context(), f.Stores.FindMember("target"), entries, f.Snapshot())
			if hasCommonChain {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "too old to prove")
			}
		})
	}
}

// The upload and its check precede the join's membership, and the commit follows the copier's read of the roots.
func TestKnownIssueJoinMissesAFlushThatWasCheckedBeforeItsFirstProgress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, _ := newFixture(t, createMemoryVolume, true)
		f.CopyBytesPerSecond = requestCostBytes
		_, err := f.Update(t.Context(), cluster.BeginJoin(f.getStore("target")))
		require.NoError(t, err)
		original := f.target.getVolume()
		f.target.setVolume(createMemoryVolume())
		commitFlush := f.uploadFlush(0)
		f.target.setVolume(original)
		f.startJoins()
		f.waitForTarget(cluster.Store.HasJoinProgress)
		time.Sleep(markerInterval / 2)
		require.Equal(t, cluster.StoreJoining, f.getStore("target").State)
		commitFlush()
		f.waitForTarget(cluster.Store.IsSelfSufficient)
		require.NoError(t, f.findDamage(f.source, f.Snapshot()))
		expectedfailure.RequireFailure(t, f.findDamage(f.target, f.Snapshot()), gc.FormatObjectPrefix(1, uint64(f.flushCount)))
	})
}
