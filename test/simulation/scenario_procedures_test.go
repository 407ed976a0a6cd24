//go:build e2e

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// runRequestWithoutAQuorum requires that writes continue after the owner of a written range has received a request.
func runRequestWithoutAQuorum(t *testing.T, sendRequest func(c *Cluster, owned *cluster.Range)) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.waitUntilEveryNodeOwnsRanges()
		c.Sleep(5 * time.Second) // No handoff is in progress then.
		owned := c.GetState().Ranges[c.workload.streams[0].rangeIndex]
		for _, member := range c.EtcdMembers {
			member.Pause(lastingFaultDuration)
		}
		c.Sleep(time.Second)
		c.operator.Process.Go(func() { sendRequest(c, owned) })
		c.Sleep(10 * time.Second)
		c.requireNewWrites("writes continue without the config store")
	})
}

func TestScenarioHandoffWithoutAQuorumStopsNoRange(t *testing.T) {
	runRequestWithoutAQuorum(t, func(c *Cluster, moved *cluster.Range) {
		journals := c.GetState().ListOpenJournals()
		target := journals[slices.IndexFunc(journals, func(journal *cluster.Journal) bool { return journal.ID != moved.Owner })]
		move := &pb.HandOffRequest_Move{Range: moved.Index, Epoch: moved.Epoch, Target: uint64(target.ID)}
		request := &pb.HandOffRequest{Source: uint64(moved.Owner), Moves: []*pb.HandOffRequest_Move{move}}
		_, _ = c.operator.Node(c.FindOwner(moved.Index).Name).HandOff(context.Background(), request)
	})
}

func TestScenarioGroupChangeWithoutAQuorumStopsNoRange(t *testing.T) {
	runRequestWithoutAQuorum(t, func(c *Cluster, owned *cluster.Range) {
		request := &pb.ChangeGroupRequest{Source: uint64(owned.Owner), Group: c.GetState().Journals[owned.Owner].Group}
		if _, err := c.operator.Node(c.FindOwner(owned.Index).Name).ChangeGroup(context.Background(), request); err != nil {
			c.Fail("a node accepts a change of its group", "%v", err)
		}
	})
}

func TestScenarioSlowReplicaEndsItsRebuildUnderLoad(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.RangeCount, settings.StreamCount, settings.WriteInterval, settings.SkipsDiskAudits = 8, 16, 48, 20*time.Millisecond, true
	runScript(t, settings, func(c *Cluster) {
		replacement := c.Replicas[0].Replace()
		replacement.syncTime, replacement.syncTimeEnd = 100*time.Millisecond, c.Now()+lastingFaultDuration
		c.requireWithin(progressTimeout, "a slow replica ends its rebuild under load", func() string {
			if replacement.isCompleteMember() {
				return ""
			}
			return "it is still rebuilding"
		})
	})
}
