//go:build e2e

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// requireNewWrites requires an acknowledgement for every stream.
func (c *Cluster) requireNewWrites(check string) {
	start := c.Now()
	c.requireWithin(progressTimeout, check, func() string {
		return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
	})
}

func TestKnownIssueHandoffWithoutAQuorumStopsItsRange(t *testing.T) {
	const check = "writes continue without the config store"
	expectedfailure.RequireFailure(t, findViolation(func(c *Cluster) {
		c.waitUntilEveryNodeOwnsRanges()
		moved, journals := c.GetState().Ranges[c.workload.streams[0].rangeIndex], c.GetState().ListOpenJournals()
		target := journals[slices.IndexFunc(journals, func(journal *cluster.Journal) bool { return journal.ID != moved.Owner })]
		for _, member := range c.EtcdMembers {
			member.Pause(lastingFaultDuration)
		}
		c.Sleep(time.Second)
		move := &pb.HandOffRequest_Move{Range: moved.Index, Epoch: moved.Epoch, Target: uint64(target.ID)}
		request := &pb.HandOffRequest{Source: uint64(moved.Owner), Moves: []*pb.HandOffRequest_Move{move}}
		c.operator.Process.Go(func() { _, _ = c.operator.Node(c.FindOwner(moved.Index).Name).HandOff(context.Background(), request) })
		c.Sleep(time.Second)
		c.requireNewWrites(check)
	}), check)
}

func TestKnownIssueUnreadableRangesNeverSpill(t *testing.T) {
	const check = "writes continue while older objects are unreadable"
	expectedfailure.RequireFailure(t, findScriptViolation(makeSpillSettings(), func(c *Cluster) {
		waitForFlushes(c)
		c.Bucket.IsUnreadable = map[string]bool{}
		for _, info := range listTreeObjects(&SiteStore{Bucket: c.Bucket}) {
			c.Bucket.IsUnreadable[info.Name] = true
		}
		for _, restarted := range c.Nodes { // Their caches have the objects.
			restarted.Crash(0)
		}
		c.Sleep(time.Minute)
		c.requireNewWrites(check)
		c.Bucket.IsUnreadable = nil
	}), check)
}

func TestKnownIssueSlowReplicaNeverEndsItsRebuild(t *testing.T) {
	const check = "a slow replica ends its rebuild under load"
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.RangeCount, settings.StreamCount, settings.WriteInterval, settings.SkipsDiskAudits = 8, 16, 48, 20*time.Millisecond, true
	expectedfailure.RequireFailure(t, findScriptViolation(settings, func(c *Cluster) {
		replacement := c.Replicas[0].Replace()
		replacement.syncTime, replacement.syncTimeEnd = 100*time.Millisecond, c.Now()+lastingFaultDuration
		c.requireWithin(progressTimeout, check, func() string {
			if replacement.isCompleteMember() {
				return ""
			}
			return "it is still rebuilding"
		})
	}), check)
}
