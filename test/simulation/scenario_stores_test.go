//go:build e2e

package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/test/expectedfailure"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// runWithTwoStores runs script once for each store as the one that fails, because only one of them receives each checkpoint first.
func runWithTwoStores(t *testing.T, name string, script func(c *Cluster, failing, other *SiteStore)) {
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.WriteInterval = true, 4, 4, 200*time.Millisecond
	for index := range 2 {
		t.Run(fmt.Sprint(name, "/", index), func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
				waitForFlushes(c)
				script(c, c.SiteStores[index], c.SiteStores[1-index])
			})
		})
	}
}

func listTreeObjects(store *SiteStore) []objectstore.ObjectInfo {
	return slices.DeleteFunc(store.ListObjects(""), func(info objectstore.ObjectInfo) bool { return len(info.Name) < 17 || info.Name[16] != '/' })
}

// waitForFrees returns once the replicas may free a flush that follows the call.
func waitForFrees(c *Cluster) {
	waitForFlushes(c)
	revision := c.GetState().Revision
	c.WaitForState("a checkpoint has the flushes", func(state *cluster.State) bool { return state.Checkpointed.Revision >= revision })
}

// endFlushRetention does at once what a node does when the journals need their space.
func endFlushRetention(c *Cluster) {
	c.WaitForState("the journals retain the flushes", func(state *cluster.State) bool { return state.Stores.RetainsFlushes })
	c.requireNoError(c.UpdateState(cluster.EndFlushRetention()))
}

func crashAllNodes(c *Cluster) {
	for _, node := range c.Nodes {
		node.Crash(100 * time.Millisecond)
	}
}

func TestScenarioTwoStores(t *testing.T) {
	const outage = 15 * time.Second
	runWithTwoStores(t, "a takeover is released without a silent store, which then catches up", func(c *Cluster, failing, other *SiteStore) {
		start, journal := c.Now(), c.GetState().ListOpenJournals()[0]
		c.InterruptStore(failing, outage, true, c.Hosts...)
		c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Name == journal.Node })].Crash(outage) // It runs the collector.
		c.Sleep(100 * time.Millisecond)
		for _, target := range c.workload.streams {
			c.workload.startQuery(context.Background(), c.operator, c.FindOwner(target.rangeIndex).Name, target)
		}
		c.Sleep(maxScanDuration + 500*time.Millisecond) // The exclusion takes longer.
		if stalled := c.describeStalledStream(func(s *stream) bool { return s.answeredAt <= start }); stalled != "" {
			c.Fail("no query waits for the store", "%s", stalled)
		}
		endFlushRetention(c)
		c.WaitForState("the journal is released", func(state *cluster.State) bool { return state.Journals[journal.ID] == nil })
		if elapsed, stall := c.Now()-start, c.GetMaxWriteLatency(start); elapsed > 8*time.Second || stall > 100*time.Millisecond {
			c.Fail("nothing waits for the store", "the release took %v, and a write %v", elapsed, stall)
		}
		c.WaitForStore(failing, cluster.StoreSynchronized)
		garbage := listTreeObjects(failing)
		c.Sleep(100 * time.Millisecond) // A running upload can have reached only this store.
		garbage = slices.DeleteFunc(garbage, func(info objectstore.ObjectInfo) bool { return len(other.ListObjects(info.Name)) > 0 })
		if len(garbage) == 0 {
			c.Fail(checkReclamation, "no object was collected during the outage")
		}
		c.requireWithin(reclamationTimeout, checkReclamation, func() string {
			if garbage = slices.DeleteFunc(garbage, func(info objectstore.ObjectInfo) bool { return len(failing.ListObjects(info.Name)) == 0 }); len(garbage) > 0 {
				return fmt.Sprintf("the returned store still has %v", garbage)
			}
			return ""
		})
	})
	runWithTwoStores(t, "the last store never leaves", func(c *Cluster, failing, other *SiteStore) {
		c.InterruptStore(failing, outage, false, c.Hosts...)
		c.WaitForStore(failing, cluster.StoreAbsent)
		c.InterruptStore(other, outage, false, c.Hosts...)
		c.Sleep(outage - time.Second)
		if c.getStoreState(other) != cluster.StoreSynchronized || c.getStoreState(failing) == cluster.StoreSynchronized {
			c.Fail("only the complete store is synchronized", "%+v", c.GetState().Stores)
		}
	})
	runWithTwoStores(t, "one node without access excludes no store", func(c *Cluster, failing, _ *SiteStore) {
		before := c.GetState().Stores.Revision
		c.InterruptStore(failing, outage, false, c.FindOwner(c.drawRange().Index).Host)
		c.Sleep(outage)
		if c.GetState().Stores.Revision != before {
			c.Fail("the list is unchanged", "%+v", c.GetState().Stores)
		}
	})
	runWithTwoStores(t, "a delay of all stores excludes none", func(c *Cluster, _, _ *SiteStore) {
		before := c.GetState().Stores.Revision
		for _, host := range listNodeHosts(c) {
			host.objectRoute.Degrade(remotestore.Conditions{MaxDelay: 1200 * time.Millisecond}, 4*outage)
		}
		c.Sleep(4 * outage)
		if c.GetState().Stores.Revision != before {
			c.Fail("the list is unchanged", "%+v", c.GetState().Stores)
		}
	})
	runWithTwoStores(t, "all nodes start without one store", func(c *Cluster, failing, _ *SiteStore) {
		crashAllNodes(c)
		c.InterruptStore(failing, outage, true, c.Hosts...)
		c.WaitForStore(failing, cluster.StoreAbsent)
		waitForFrees(c)
	})
	runWithTwoStores(t, "rolling restarts remove a store, and add it again", func(c *Cluster, removed, _ *SiteStore) {
		for _, omittingHosts := range [][]*Host{listNodeHosts(c), nil} {
			removed.omittingHosts = omittingHosts
			for _, node := range c.Nodes {
				node.Terminate(100 * time.Millisecond)
				c.Sleep(time.Second)
				waitForFrees(c)
			}
			c.WaitForState("the list follows the flags", func(state *cluster.State) bool {
				_, isListed := state.Stores.FindStore(removed.Name)
				return isListed == (omittingHosts == nil)
			})
		}
	})
	runWithTwoStores(t, "a slow join continues through flushes and the crash of its node", func(c *Cluster, failing, _ *SiteStore) {
		c.Settings.Node.StoreCopyBytesPerSecond = 256 << 10
		crashAllNodes(c)
		c.InterruptStore(failing, 3*time.Second, false, c.Hosts...)
		c.WaitForStore(failing, cluster.StoreAbsent)
		failing.Empty()
		c.WaitForStore(failing, cluster.StoreJoining)
		waitForFrees(c)
		if c.getStoreState(failing) != cluster.StoreJoining {
			c.Fail("the rate bounds the copy", "%+v", c.GetState().Stores)
		}
		crashAllNodes(c)
	})
	runWithTwoStores(t, "an emptied store is refilled", func(c *Cluster, failing, other *SiteStore) {
		failing.isDamaged, c.Bucket = true, other.Bucket
		failing.Empty()
		c.WaitForStore(failing, cluster.StoreAbsent)
		c.WaitForStore(failing, cluster.StoreSynchronized)
	})
	runWithTwoStores(t, "a reverted store is refilled", func(c *Cluster, failing, other *SiteStore) {
		earlier := failing.Clone()
		waitForFrees(c)
		crashAllNodes(c) // A checkpoint in transit would hide the reversion, which then counts as damage.
		c.Sleep(50 * time.Millisecond)
		failing.isDamaged, c.Bucket = true, other.Bucket
		failing.Objects = earlier.Objects
		c.WaitForStore(failing, cluster.StoreAbsent)
		c.WaitForStore(failing, cluster.StoreSynchronized)
	})
	runWithTwoStores(t, "damage in one store changes no answer", func(c *Cluster, failing, other *SiteStore) {
		failing.isDamaged, c.Bucket = true, other.Bucket
		for _, info := range listTreeObjects(failing) {
			c.requireNoError(failing.Objects.Put(context.Background(), info.Name, make([]byte, choose(c.random, 1, info.Size))))
		}
		crashAllNodes(c)
		c.WaitUntilServing()
		waitForFrees(c)
	})
	runWithTwoStores(t, "a join keeps an object that is truncated in the other store", func(c *Cluster, failing, other *SiteStore) {
		ctx, expected := context.Background(), objectstore.ObjectInfo{Name: "salvage/points", Size: 4}
		c.requireNoError(failing.Objects.Put(ctx, expected.Name, make([]byte, expected.Size)))
		c.requireNoError(other.Objects.Put(ctx, expected.Name, make([]byte, 1)))
		c.InterruptStore(failing, 3*time.Second, false, c.Hosts...)
		c.WaitForStore(failing, cluster.StoreAbsent)
		c.WaitForStore(failing, cluster.StoreSynchronized)
		if actual := failing.ListObjects(expected.Name); len(actual) != 1 || actual[0].Size != expected.Size {
			c.Fail("a join destroys no intact copy", "objects are %v, expected %v", actual, expected)
		}
	})
	runWithTwoStores(t, "unreadable objects block neither a join nor the garbage collector", func(c *Cluster, failing, _ *SiteStore) {
		c.InterruptStore(failing, 3*time.Second, false, c.Hosts...)
		c.WaitForStore(failing, cluster.StoreAbsent)
		failing.IsUnreadable = map[string]bool{}
		for _, info := range listTreeObjects(failing) {
			failing.IsUnreadable[info.Name] = true
		}
		c.WaitForStore(failing, cluster.StoreSynchronized)
		c.Sleep(outage)
		hints := failing.ListObjects(treewalk.HintPrefix)
		c.requireWithin(reclamationTimeout, checkReclamation, func() string {
			if hints = slices.DeleteFunc(hints, func(info objectstore.ObjectInfo) bool { return len(failing.ListObjects(info.Name)) == 0 }); len(hints) > 0 {
				return fmt.Sprintf("the garbage collector has not consumed %v", hints)
			}
			return ""
		})
		failing.IsUnreadable = nil
	})
	runWithTwoStores(t, "a restore from a store that had left reports the loss", func(c *Cluster, failing, other *SiteStore) {
		c.InterruptStore(failing, outage, false, listNodeHosts(c)...)
		endFlushRetention(c)
		waitForFrees(c)
		c.Sleep(rollbackTimeout)
		c.LoseConfigStore(0)
		c.InterruptStore(other, 2*time.Second, false, c.OperatorHost)
		requireRefusedRestore(c, "the object store lacks the last flushes")
		c.Sleep(2 * time.Second)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
	runWithTwoStores(t, "the loss of the only synchronized store loses no write", func(c *Cluster, failing, other *SiteStore) {
		c.InterruptStore(failing, 2*outage, false, listNodeHosts(c)...)
		c.WaitForStore(failing, cluster.StoreAbsent)
		waitForFrees(c)
		c.FindOwner(c.drawRange().Index).Crash(time.Second)
		c.Sleep(2 * time.Second)
		waitForFrees(c)
		c.Sleep(rollbackTimeout)
		c.isRestoring = true
		crashAllNodes(c)
		c.LoseConfigStore(0)
		c.Sleep(50 * time.Millisecond)
		other.Empty()
		other.isDamaged, c.Bucket = true, failing.Bucket
		c.InterruptStore(failing, 0, false, listNodeHosts(c)...)
		requireRefusedRestore(c, "the journals have kept the writes")
		acceptingRestore := replacingRestore
		acceptingRestore.AcceptsDataLoss = true
		c.requireNoError(c.Restore(acceptingRestore, time.Minute))
		c.isRestoring = false
	})
	runWithTwoStores(t, "the loss of the restored store before the other has joined loses no write", func(c *Cluster, failing, other *SiteStore) {
		c.LoseConfigStore(0)
		c.InterruptStore(failing, 5*outage, false, c.Hosts...)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		c.WaitForStore(failing, cluster.StoreAbsent)
		waitForFrees(c)
		c.Sleep(rollbackTimeout)
		c.isRestoring = true
		crashAllNodes(c)
		c.LoseConfigStore(0)
		c.Sleep(50 * time.Millisecond)
		other.Empty()
		other.isDamaged, c.Bucket = true, failing.Bucket
		c.InterruptStore(failing, 0, false, c.Hosts...)
		acceptingRestore := replacingRestore
		acceptingRestore.AcceptsDataLoss = true
		c.requireNoError(c.Restore(acceptingRestore, time.Minute))
		c.isRestoring = false
	})
	runWithTwoStores(t, "a rollback of etcd past flushes without a checkpoint loses nothing", func(c *Cluster, _, _ *SiteStore) {
		c.isRestoring = true
		if !c.loseFlushesWithoutCheckpoint() || c.counts[countLostObjects] == 0 {
			c.Fail(checkProgress, "no object of a rolled-back flush was deleted")
		}
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		c.isRestoring = false
	})
	runWithTwoStores(t, "a rollback of etcd past an exclusion loses nothing", func(c *Cluster, failing, other *SiteStore) {
		earlier := c.GetState()
		c.InterruptStore(failing, 10*time.Second, false, c.Hosts...)
		endFlushRetention(c)
		waitForFrees(c)
		if !c.waitUntilRefused(earlier) {
			c.Fail(checkProgress, "a replica has saved no checkpoint")
		}
		// The rolled-back cluster reaches only the store that lacks the freed flushes.
		c.InterruptStore(failing, 0, false, c.Hosts...)
		c.InterruptStore(other, 10*time.Second, false, c.Hosts...)
		c.rollBackConfigStore(earlier)
		c.Sleep(10 * time.Second)
		c.restoreUntilSuccessful()
		if c.isCollectionSuspended {
			c.Fail("the restore is complete", "it has accepted a loss")
		}
	})
}

func TestScenarioRetainedFlushesYieldToTheJournalQuota(t *testing.T) {
	const outage = time.Minute
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.Replica.QuotaBytes = true, 4, 4, 40<<10
	runScript(t, settings, func(c *Cluster) {
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
		start := c.Now()
		c.InterruptStore(c.SiteStores[1], outage, false, c.Hosts...)
		waitForRetention(c, true)
		waitForRetention(c, false)
		if c.Now()-start > outage/2 {
			c.Fail(checkReclamation, "the retention ended after %v", c.Now()-start)
		}
		c.Sleep(outage / 2)
		if stall := c.GetMaxWriteLatency(start); stall > 100*time.Millisecond {
			c.Fail("no write waits for the retention", "one took %v", stall)
		}
	})
}

// The outage fills less than the quota, but more than the part that the retention has left.
func TestScenarioRetainedFlushesYieldWithoutTheConfigStore(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.Replica.QuotaBytes = true, 4, 4, 96<<10
	const outage = 45 * time.Second
	runWithOutage := func(name string, finish func(*Cluster)) {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
				c.InterruptStore(c.SiteStores[1], 2*outage+10*time.Second, false, listNodeHosts(c)...)
				waitForRetention(c, true)
				for c.Replicas[0].getStatus().Usage.UsedBytes < settings.Replica.QuotaBytes*45/100 && c.GetState().Stores.RetainsFlushes {
					c.Sleep(100 * time.Millisecond)
				}
				start := c.Now()
				for _, member := range c.EtcdMembers {
					member.Crash(outage)
				}
				c.Sleep(outage - time.Second)
				if stall := c.GetMaxWriteLatency(start); stall > 100*time.Millisecond || !c.GetState().Stores.RetainsFlushes ||
					c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt < c.Now()-2*time.Second }) != "" {
					c.Fail("no write waits for the retention", "one took %v or has not ended, with %+v", stall, c.GetState().Stores)
				}
				finish(c)
			})
		})
	}
	runWithOutage("all servers restart", func(c *Cluster) {
		crashAllNodes(c)
		for _, replica := range c.Replicas {
			replica.Crash(100 * time.Millisecond)
		}
		c.Sleep(10 * time.Second)
		if c.GetState().Stores.RetainsFlushes {
			c.Fail("the status learns of the end", "%+v", c.GetState().Stores)
		}
	})
	runWithOutage("a replica returns during a later retention", func(c *Cluster) {
		const downtime = 2 * time.Minute
		returnTime, late := c.Now()+downtime, c.Replicas[0]
		late.Crash(downtime)
		c.Sleep(outage)
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
		c.Sleep(returnTime - c.Now() - 10*time.Second)
		c.InterruptStore(c.SiteStores[1], 20*time.Second, false, listNodeHosts(c)...)
		waitForRetention(c, true)
		c.Sleep(returnTime - c.Now() + 3*time.Second)
		if !c.GetState().Stores.RetainsFlushes {
			c.Fail("only the need for space ends a retention", "it has ended at the return of %s", late.Name)
		}
	})
	runWithOutage("the config store is lost", func(c *Cluster) {
		c.LoseConfigStore(0)
		c.InterruptStore(c.SiteStores[0], 5*time.Second, false, c.OperatorHost)
		err := c.Restore(replacingRestore, time.Minute)
		if report := fmt.Sprint(err); !strings.Contains(report, "lacks the last flushes") || strings.Contains(report, "the journals have kept") {
			c.Fail("a restore from the absent store reports the loss", "it returned %v", err)
		}
		c.Sleep(5 * time.Second)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

// The records are the second copy of their flushes.
func TestKnownIssueFlushedRecordsStayWhileAStoreIsAbsent(t *testing.T) {
	t.Parallel()
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.WriteInterval = true, 4, 4, 200*time.Millisecond
	expectedfailure.RequireFailure(t, findScriptViolation(settings, func(c *Cluster) {
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
		c.InterruptStore(c.SiteStores[1], 2*reclamationTimeout, false, c.Hosts...)
		waitForRetention(c, true)
		c.Sleep(10 * time.Second)
		waitForFrees(c)
		flushedBytes := c.Replicas[0].getStatus().Usage.UsedBytes
		c.requireWithin(reclamationTimeout, checkReclamation, func() string {
			if usedBytes := c.Replicas[0].getStatus().Usage.UsedBytes; usedBytes >= flushedBytes/2 {
				return fmt.Sprintf("the flushed records remain, and the journal has %d bytes", usedBytes)
			}
			return ""
		})
	}), "the flushed records remain")
}

func makeUndoLossSettings() Settings {
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.Node.FlushInterval = true, 4, 4, time.Hour
	return settings
}

// loseConfigStoreAfterUndo undoes a flushed deletion after beforeUndo, and then at once crashes the nodes and loses the config store.
// It returns the roots from before the undo.
func loseConfigStoreAfterUndo(c *Cluster, beforeUndo func(*undoClient, context.Context)) (formerRoots [][]byte) {
	c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
	c.runUndoClient(func(u *undoClient, ctx context.Context) error {
		u.waitForWrite(ctx, u.submitWrite(u.addPoints))
		u.deleteStream(ctx, 1)
		_, err := callUntilAnswered(ctx, u, (*nodeService).createSnapshot, &pb.CreateSnapshotRequest{Name: "flush"})
		c.requireNoError(err)
		u.scheduler.Sleep(ctx, time.Second)
		beforeUndo(u, ctx)
		formerRoots = c.GetState().ListRoots()
		return u.undoDeletion(ctx, 1)
	})
	if slices.EqualFunc(formerRoots, c.GetState().ListRoots(), slices.Equal) {
		c.Fail("an undo changes a root", "all are equal")
	}
	c.isRestoring = true
	crashAllNodes(c)
	c.LoseConfigStore(0)
	return formerRoots
}

// loseOnlyStoreWithUndo leaves only a store that was absent during an undo. It calls atFailure when the config store is lost.
func loseOnlyStoreWithUndo(c *Cluster, atFailure func()) (formerRoots [][]byte) {
	absent, lost := c.SiteStores[0], c.SiteStores[1]
	formerRoots = loseConfigStoreAfterUndo(c, func(u *undoClient, ctx context.Context) {
		c.InterruptStore(absent, time.Minute, false, listNodeHosts(c)...)
		for c.getStoreState(absent) != cluster.StoreAbsent {
			u.scheduler.Sleep(ctx, pollInterval)
		}
	})
	atFailure()
	c.Sleep(50 * time.Millisecond)
	lost.Empty()
	lost.isDamaged, c.Bucket = true, absent.Bucket
	c.InterruptStore(absent, 0, false, listNodeHosts(c)...)
	return formerRoots
}

// No checkpoint has advanced the checkpointed revision since the store left, so the journals have every write, but not the undo.
func TestScenarioRestoreFromAnAbsentStoreReportsTheLossOfAnUndo(t *testing.T) {
	runScript(t, makeUndoLossSettings(), func(c *Cluster) {
		loseOnlyStoreWithUndo(c, func() {})
		requireRefusedRestore(c, "undos")
		c.loop.Stop()
	})
}

func TestKnownIssueRestoreDoesNotReportTheLossOfAnUndo(t *testing.T) {
	t.Parallel()
	for name, loseUndo := range map[string]func(*Cluster) (formerRoots [][]byte){
		"stopped replicas": func(c *Cluster) [][]byte {
			return loseOnlyStoreWithUndo(c, func() {
				for _, replica := range c.Replicas {
					replica.Crash(100 * time.Millisecond)
				}
			})
		},
		"reverted stores": func(c *Cluster) [][]byte {
			var copies []*remotestore.Bucket
			formerRoots := loseConfigStoreAfterUndo(c, func(*undoClient, context.Context) {
				for _, store := range c.SiteStores {
					copies = append(copies, store.Clone())
				}
			})
			c.Sleep(50 * time.Millisecond)
			for index, store := range c.SiteStores {
				store.isDamaged, store.Objects = true, copies[index].Objects
			}
			return formerRoots
		},
	} {
		t.Run(name, func(t *testing.T) {
			const maxSeedCount = 100 // The schedule decides whether a checkpoint follows the undo in time. About one seed in six shows the reversion.
			expectedfailure.RequireIntermittentFailure(t, maxSeedCount, func(attempt int) error {
				return findSeedViolation(makeUndoLossSettings(), *firstSeed+uint64(attempt), func(c *Cluster) {
					formerRoots := loseUndo(c)
					c.Sleep(time.Second)
					if c.Restore(replacingRestore, time.Minute) == nil && slices.EqualFunc(formerRoots, c.GetState().ListRoots(), slices.Equal) {
						c.Fail("a restore reports the loss of an undo", "it succeeded without a report")
					}
					c.loop.Stop()
				})
			}, "it succeeded without a report")
		})
	}
}

// The other two replicas have space for the whole outage.
func TestKnownIssueReplicaWithASmallQuotaEndsTheSecondCopy(t *testing.T) {
	t.Parallel()
	const outage = 40 * time.Second
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount = true, 4, 4
	expectedfailure.RequireFailure(t, findScriptViolation(settings, func(c *Cluster) {
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
		c.Settings.Replica.QuotaBytes = 40 << 10
		c.Replicas[0].Crash(100 * time.Millisecond)
		c.Sleep(time.Second)
		c.Settings.Replica.QuotaBytes = settings.Replica.QuotaBytes
		c.InterruptStore(c.SiteStores[1], outage, false, c.Hosts...)
		waitForRetention(c, true)
		if c.Sleep(outage - 10*time.Second); !c.GetState().Stores.RetainsFlushes {
			c.Fail("a majority keeps the second copy", "the retention has ended")
		}
	}), "the retention has ended")
}

func waitForRetention(c *Cluster, expected bool) {
	c.WaitForState(fmt.Sprint("RetainsFlushes is ", expected), func(state *cluster.State) bool { return state.Stores.RetainsFlushes == expected })
}

// The unflushed records alone can exceed a third of the quota.
func TestScenarioBusyGroupRetainsFlushesWhileItHasSpace(t *testing.T) {
	const outage = 45 * time.Second
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.Replica.QuotaBytes = true, 4, 4, 96<<10
	settings.Node.FlushInterval = 20 * time.Second
	runScript(t, settings, func(c *Cluster) {
		getUtilization := func() float64 {
			return float64(c.Replicas[0].getStatus().Usage.UsedBytes) / float64(settings.Replica.QuotaBytes)
		}
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
		start := c.Now()
		c.InterruptStore(c.SiteStores[1], outage, false, c.Hosts...)
		waitForRetention(c, true)
		var maxUtilization float64
		for ; c.GetState().Stores.RetainsFlushes && c.Now() < start+outage; c.Sleep(20 * time.Millisecond) {
			maxUtilization = max(maxUtilization, getUtilization())
		}
		c.Sleep(max(start+outage-c.Now(), 0))
		t.Logf("the retention ended at %.2f of the quota", maxUtilization) // The bursts of the workload lower that.
		if stall := c.GetMaxWriteLatency(start); maxUtilization < 0.45 || stall > 100*time.Millisecond {
			c.Fail("the retention uses the free space, and no write waits", "it ended at %.2f of the quota, and a write took %v", maxUtilization, stall)
		}
	})
}

func TestScenarioRetainedFlushesYieldToWhatWaitsForARelease(t *testing.T) {
	const outage = 40 * time.Second
	runWithRetention := func(name string, groupCount int, script func(*Cluster)) {
		settings := MakeDefaultSettings()
		settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.GroupCount = true, 4, 4, groupCount
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
				c.InterruptStore(c.SiteStores[1], outage, false, c.Hosts...)
				waitForRetention(c, true)
				waitForFrees(c)
				script(c)
				if state := c.GetState(); state.Stores.RetainsFlushes || c.getStoreState(c.SiteStores[1]) != cluster.StoreAbsent {
					c.Fail("nothing waits for the return of the store", "%+v", state.Stores)
				}
			})
		})
	}
	runWithRetention("a drain", 2, func(c *Cluster) {
		group := c.GetState().ListOpenJournals()[0].Group
		c.requireNoError(c.UpdateState(cluster.SetGroupDraining(group, true)))
		c.WaitForState("the group is drained", func(state *cluster.State) bool { return state.IsGroupDrained(group) })
	})
	runWithRetention("a lost majority", 1, func(c *Cluster) {
		for _, replica := range c.Replicas[:2] {
			replica.Crash(0)
			replica.EmptyDisk()
		}
		for _, expected := range []bool{true, false} {
			c.WaitForState(fmt.Sprint("a disk is being rebuilt: ", expected), func(state *cluster.State) bool {
				return slices.ContainsFunc(state.ListReplicas(), func(replica *cluster.Replica) bool { return replica.Rebuilding }) == expected
			})
		}
	})
}

// Only one node at a time has a refused upload, so the others must find the failure by their test.
func TestScenarioNearlyFullStoreLeavesAndDelaysNoFlush(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.NodeCount, settings.RangeCount, settings.StreamCount = true, 5, 1, 4
	runScript(t, settings, func(c *Cluster) {
		full := c.SiteStores[1]
		c.WaitForStore(full, cluster.StoreSynchronized)
		full.MaxUploadBytes = 1
		for end := c.Now() + 30*time.Second; c.Now() < end; {
			start := c.Now()
			if waitForFrees(c); c.Now()-start > 4*time.Second {
				c.Fail("no flush waits for a full store", "a flush and its checkpoint took %v", c.Now()-start)
			}
		}
		full.MaxUploadBytes = 0
		c.Sleep(time.Minute) // The longest wait between two joins.
	})
}

// The second batch has 64 ranges, and so two concurrent walks. checkStores requires every object in the store that has joined.
func TestScenarioJoinCopiesBatchesOfSeveralWalks(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Sites.HasSecondStore, settings.RangeCount, settings.StreamCount, settings.WriteInterval = true, 96, 96, 2*time.Second
	runScript(t, settings, func(c *Cluster) {
		joining := c.SiteStores[1]
		c.WaitForStore(joining, cluster.StoreSynchronized)
		c.InterruptStore(joining, 5*time.Second, false, c.Hosts...)
		c.WaitForStore(joining, cluster.StoreAbsent)
		joining.Empty()
		c.WaitForStore(joining, cluster.StoreSynchronized)
	})
}

func TestScenarioSiteIsLostWithItsStore(t *testing.T) {
	const downtime = 20 * time.Second
	settings := MakeDefaultSettings()
	settings.GroupSize, settings.NodeCount, settings.RangeCount, settings.StreamCount = 6, 4, 4, 4
	settings.Sites = MakeThreeSites(6*time.Millisecond, 36*time.Millisecond, 40*time.Millisecond)
	settings.Sites.WitnessCount, settings.Sites.HasSecondStore = 1, true
	runScript(t, settings, func(c *Cluster) {
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
		waitForFlushes(c)
		start := c.Now()
		c.LoseSite(0, downtime)
		c.InterruptStore(c.SiteStores[0], downtime, true, c.Hosts...)
		c.WaitUntilServing()
		c.WaitForStore(c.SiteStores[0], cluster.StoreAbsent)
		t.Logf("the store was excluded after %v", c.Now()-start)
		waitForFrees(c)
		if elapsed := c.Now() - start; elapsed > downtime/2 {
			c.Fail(checkReclamation, "the first flushes were released after %v", elapsed)
		}
		c.SiteStores[0].Empty()
	})
}

func listNodeHosts(c *Cluster) (hosts []*Host) {
	for _, node := range c.Nodes {
		hosts = append(hosts, node.Host)
	}
	return hosts
}
