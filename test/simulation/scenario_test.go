package simulation

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/restore"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

var scenarioSeedCount = flag.Uint64("scenario-seeds", 3, "the number of seeds of each scripted scenario")

var replacingRestore = restore.Config{MayReplace: true, ReplicaTimeout: 3 * time.Second}

// runScript runs script on a cluster that is serving, once for each seed.
func runScript(t *testing.T, settings Settings, script func(*Cluster)) {
	t.Parallel()
	scenario := Scenario{Settings: settings, Script: func(c *Cluster) {
		c.WaitUntilServing()
		script(c)
	}}
	runSeeds(t, *firstSeed, *scenarioSeedCount, func(uint64) Scenario { return scenario }, map[string]int{})
}

func requireRefusedRestore(c *Cluster, expected string) {
	if err := c.Restore(replacingRestore, time.Minute); !strings.Contains(fmt.Sprint(err), expected) {
		c.Fail("the restore is refused", "it returned %v, expected %q", err, expected)
	}
}

// waitForFlushes waits until the range of every stream has a new root.
func waitForFlushes(c *Cluster) {
	before := c.GetState()
	c.WaitForState("every range is flushed", func(state *cluster.State) bool {
		return !slices.ContainsFunc(c.workload.streams, func(s *stream) bool {
			return bytes.Equal(state.Ranges[s.rangeIndex].Root, before.Ranges[s.rangeIndex].Root)
		})
	})
}

func TestScenarioWritesStallUntilAFailedHostIsDetected(t *testing.T) {
	const downtime = time.Second
	settings := MakeDefaultSettings()
	settings.WriteInterval = 5 * time.Millisecond // Some write must reach the host early in its failure.
	settings.NodeCount, settings.NodesPerHost = 4, 2
	for name, test := range map[string]struct {
		inject             func(*Node)
		minStall, maxStall time.Duration
	}{
		"drain":      {func(n *Node) { n.Terminate(downtime) }, 0, 100 * time.Millisecond},
		"crash":      {func(n *Node) { n.Crash(downtime) }, 0, 100 * time.Millisecond},
		"pause":      {func(n *Node) { n.Host.Pause(downtime) }, 80 * time.Millisecond, 700 * time.Millisecond},
		"power loss": {func(n *Node) { n.Host.LosePower(downtime) }, 80 * time.Millisecond, 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				start := c.Now()
				test.inject(c.FindOwner(c.drawRange().Index))
				c.Sleep(downtime)
				if stall := c.GetMaxWriteLatency(start); stall < test.minStall || stall > test.maxStall {
					c.Fail("writes stall for the detection time", "%v, expected %v to %v", stall, test.minStall, test.maxStall)
				}
			})
		})
	}
}

func TestScenarioWritesSurviveTheReplacementOfEveryRunningReplica(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 5 * time.Second
	runScript(t, settings, func(c *Cluster) {
		for _, original := range slices.Clone(c.Replicas) {
			replacement := original.Replace()
			c.WaitForState("the replacement is rebuilt", func(*cluster.State) bool { return replacement.isCompleteMember() })
		}
		c.Sleep(300 * time.Millisecond)
		c.FindOwner(c.drawRange().Index).Crash(time.Second)
	})
}

func TestScenarioNodeFromBeforeARestoreServesNothing(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.pauseNodeWithItsClient(5 * time.Second)
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

func TestScenarioRestoreFindsTheEndOfAnUnrecordedSeal(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 5 * time.Second
	runScript(t, settings, (*Cluster).restoreAfterSeal)
}

func TestScenarioRestoreCopiesTheRecordsThatOneReplicaHolds(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		owner := c.FindOwner(c.drawRange().Index)
		for _, unreachable := range c.Replicas[1:] {
			owner.Host.BlockLink(unreachable.Host, 3*time.Second)
		}
		c.LoseConfigStore(time.Second)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

func TestScenarioRestoreRefusesAnOutdatedCopyOfTheObjectStore(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.OperatorBucket = c.Bucket.Clone()
		waitForFlushes(c)
		c.Sleep(time.Second) // The replicas free what was flushed.
		c.LoseConfigStore(0)
		requireRefusedRestore(c, "the object store lacks the last flushes")
		c.OperatorBucket = c.Bucket
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

func TestScenarioRefusedRestoreLeavesGarbageCollectionRunning(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.Replicas[0].Disable() // It exits once the restore has begun.
		requireRefusedRestore(c, "did not answer")
		c.Replicas[0].Enable()
	})
}

func TestScenarioSecondRestoreKeepsTheFlushesAfterOneWithARisk(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		lost := c.Replicas[0]
		lost.Disable()
		lost.Crash(0)
		lost.EmptyDisk()
		c.LoseConfigStore(0)
		acceptingRestore := replacingRestore
		acceptingRestore.AcceptsDataLoss = true
		c.requireNoError(c.Restore(acceptingRestore, time.Minute))
		lost.Enable()
		c.WaitUntilServing()
		waitForFlushes(c)
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

func TestScenarioRestoreKeepsARetentionThatWasJustTurnedOff(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.requireNoError(c.SetRetention(c.Nodes[0], time.Hour))
		c.Sleep(2 * time.Second)
		c.requireNoError(c.SetRetention(c.Nodes[0], 0))
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

func TestScenarioNodeOnACopyOfTheObjectStoreNeverFlushes(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 10 * time.Second // The copy stays current.
	for name, outage := range map[string]time.Duration{"reachable": 0, "unreachable at first": time.Second} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				moved := c.Nodes[0]
				moved.Bucket = c.Bucket.Clone()
				moved.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage)
				moved.Crash(0)
				c.WaitForState("the node refuses the copy", func(*cluster.State) bool {
					return c.counts["nodes that refused a copy of the object store"] > 0
				})
				moved.Bucket = c.Bucket
			})
		})
	}
}
