//go:build e2e

package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestScenarioRestoreAfterAnEtcdRollbackKeepsEveryWrite(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.isRestoring = true
		c.restoreAfterRollback()
		c.isRestoring = false
		if c.counts[countRollbacks] == 0 {
			c.Fail("etcd is rolled back", "the replicas saved no later state")
		}
	})
}

// runRollbackBeforeFinalization rolls etcd back past change alone, calls afterRefusal, and requires that no replica serves.
func runRollbackBeforeFinalization(t *testing.T, change, afterRefusal func(*Cluster)) {
	settings := MakeDefaultSettings()
	settings.IsUnfinalized = true
	runScript(t, settings, func(c *Cluster) {
		c.requireNoError(c.SetRetention(c.drawNode(), 24*time.Hour))
		c.workload.isIngestStopped = true
		c.Sleep(rollbackTimeout) // The last flushes commit.
		earlier := c.GetState()
		change(c)
		c.Sleep(rollbackTimeout)
		if !c.isRefusedByAllReplicas(earlier) {
			c.Fail("the replicas refuse the rollback", "a checkpoint agrees with revision %d", earlier.Revision)
		}
		c.isRestoring = true
		c.rollBackConfigStore(earlier)
		c.Sleep(3 * time.Second)
		afterRefusal(c)
		for _, r := range c.Replicas {
			if r.IsRunning() && task.TryReceive(r.component.Ready()) {
				c.Fail("the replicas refuse the rollback", "%s serves", r.Name)
			}
		}
		c.restoreUntilSuccessful()
		c.isRestoring, c.workload.isIngestStopped = false, false
	})
}

func doubleRetention(c *Cluster) { c.requireNoError(c.SetRetention(c.drawNode(), 48*time.Hour)) }

func TestScenarioRollbackOfOnlyTheRetentionIsRefusedBeforeTheFinalization(t *testing.T) {
	runRollbackBeforeFinalization(t, doubleRetention, func(*Cluster) {})
}

func TestScenarioRollbackOfOnlyASnapshotIsRefusedBeforeTheFinalization(t *testing.T) {
	runRollbackBeforeFinalization(t, func(c *Cluster) { c.CreateSnapshot(nil) }, func(*Cluster) {})
}

func TestScenarioRefusalOfARollbackOutlastsARewriteOfItsRecord(t *testing.T) {
	runRollbackBeforeFinalization(t, doubleRetention, func(c *Cluster) {
		lostRevision := c.GetState().Revision
		c.requireNoError(c.UpdateState(func(state *cluster.State) ([]cluster.Step, error) {
			if state.Settings.Revision > lostRevision {
				return nil, nil
			}
			return []cluster.Step{{Settings: &state.Settings}}, nil
		}))
		c.Sleep(3 * time.Second)
	})
}

func TestScenarioRestoreIgnoresAnEmptyDiskThatJoinedARollbackBeforeTheFinalization(t *testing.T) {
	runRollbackBeforeFinalization(t, doubleRetention, func(c *Cluster) {
		emptied := c.Replicas[0]
		emptied.Crash(0)
		emptied.EmptyDisk()
		c.Sleep(3 * time.Second)
		emptied.Crash(time.Second) // It serves the rolled-back state, and its checkpoint has the highest revision.
	})
}

// rollBackWithDelayedFlush returns once a flush that a killed node had sent has committed in the rolled-back history.
func rollBackWithDelayedFlush(c *Cluster) {
	waitForFlushes(c)
	state, endTime := c.GetState(), c.Now()+4*time.Second
	// The lookup of its new objects follows the last read of etcd by a flush, and precedes its transaction.
	c.Bucket.OnRead = func(name string, offset int64, length int) {
		for _, node := range c.Nodes {
			isWriter := func(journal *cluster.Journal) bool {
				return journal.Node == node.Name && strings.HasPrefix(name, journal.ID.String())
			}
			if offset == 0 && length == 1 && slices.ContainsFunc(state.ListOpenJournals(), isWriter) {
				for _, member := range c.EtcdMembers {
					node.Host.BlockLink(member.Host, endTime-c.Now())
				}
			}
		}
	}
	c.Sleep(2 * c.Settings.Node.FlushInterval)
	c.Bucket.OnRead = nil
	earlier := c.GetState()
	c.stopReplicas(0) // Each start saves a checkpoint that contradicts earlier.
	c.Sleep(500 * time.Millisecond)
	c.isRestoring = true
	c.rollBackConfigStore(earlier)
	c.Sleep(5 * time.Second)
	if slices.EqualFunc(c.checker.rollbackTarget.ListRoots(), earlier.ListRoots(), bytes.Equal) {
		c.Fail("a delayed flush commits", "the roots are those of revision %d", earlier.Revision)
	}
}

func TestScenarioFlushThatCommitsAfterAnEtcdRollbackLosesNoWrite(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		rollBackWithDelayedFlush(c)
		c.restoreUntilSuccessful()
		c.isRestoring = false
	})
}

func TestCheckerRejectsARootThatIsSentAfterAnEtcdRollback(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, findViolation(func(c *Cluster) {
		rollBackWithDelayedFlush(c)
		c.requireNoError(c.UpdateState(func(state *cluster.State) ([]cluster.Step, error) {
			base := state.Ranges[c.workload.streams[0].rangeIndex]
			return []cluster.Step{{Range: base.Advance([]byte("another root"), base.Flushed.Sequence+1)}}, nil
		}))
	}), "no node serves a rolled-back state")
}

func TestScenarioCollectionOfRolledBackFlushesLosesNoWrite(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		waitForFlushes(c)
		c.isRestoring = true
		if !c.loseFlushesWithoutCheckpoint() || c.counts[countLostObjects] == 0 {
			c.Fail("the objects of a lost flush are deleted", "none was")
		}
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		c.isRestoring = false
	})
}
