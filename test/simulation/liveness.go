package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// The promised limits on a stall and on reclamation, in virtual time.
const (
	progressTimeout    = 30 * time.Second
	reclamationTimeout = 60 * time.Second
)

const pollInterval = 100 * time.Millisecond

// WaitForState suspends the script until the config store satisfies condition. The run fails if that takes over 30 s.
func (c *Cluster) WaitForState(description string, condition func(*cluster.State) bool) {
	for deadline := c.Now() + progressTimeout; !condition(c.GetState()); c.waitForChange(pollInterval) {
		if c.Now() > deadline {
			c.Fail(description, "not within %v", progressTimeout)
		}
	}
}

// WaitUntilServing suspends the script until every stream has had a write acknowledged and a query answered.
func (c *Cluster) WaitUntilServing() {
	start := c.Now()
	c.requireWithin(progressTimeout, checkProgress, func() string {
		return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start || s.answeredAt <= start })
	})
}

// waitForChange returns at the next revision of etcd, or after timeout.
func (c *Cluster) waitForChange(timeout time.Duration) {
	ctx, cancel := c.operator.Process.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.operator.Process.GetScheduler().Wait(ctx, c.stateChanged.Next())
}

// requireWithin waits until describeUnmetCondition returns the empty string.
func (c *Cluster) requireWithin(timeout time.Duration, check string, describeUnmetCondition func() string) {
	for deadline := c.Now() + timeout; describeUnmetCondition() != ""; c.Sleep(pollInterval) {
		if c.Now() > deadline {
			c.Fail(check, "after %v, %s", timeout, describeUnmetCondition())
		}
	}
}

// checkRecovery waits for the end of the faults, and then checks that the cluster recovers unaided.
func (c *Cluster) checkRecovery() {
	c.finishWrites()
	c.requireWithin(reclamationTimeout, checkReclamation, c.describeUnreclaimedJournal)
	if !c.GetState().Permits(cluster.FormatVersion5) { // No garbage is collected until then.
		c.requireWithin(reclamationTimeout, checkReclamation, c.describeOutdatedCheckpoint)
		c.finalizeUpgrade()
	}
	c.requireWithin(2*reclamationTimeout, checkProgress, c.describeUnsynchronizedStore) // A store that has left repeatedly waits for a minute.
	c.requireWithin(reclamationTimeout, checkReclamation, c.describeUnreclaimedObject)
	// A write that failed with MayBeStored can arrive during that wait. No root holds it before its flush.
	c.requireWithin(reclamationTimeout, checkReclamation, c.describeUnreclaimedJournal)
	c.checker.checkNamedSnapshots()
	c.checker.checkUndoneStreams()
	c.checkFinalRoots()
	if c.workload.subscriber != nil {
		c.requireWithin(progressTimeout, checkDelivery, c.workload.subscriber.describeDifference)
	}
}

// ReadBackAndStop ends a run whose check of the reclamation would simulate minutes of an idle fleet. It checks only that no acknowledged write is lost.
func (c *Cluster) ReadBackAndStop() {
	c.finishWrites()
	for deadline := c.Now() + progressTimeout; !c.CreateSnapshot(nil); c.Sleep(pollInterval) { // A snapshot flushes all ranges.
		if c.Now() > deadline {
			c.Fail(checkProgress, "no snapshot was created within %v", progressTimeout)
		}
	}
	c.checkFinalRoots()
	c.loop.Stop()
}

// finishWrites stops the producers once the cluster serves again after the faults, and waits for the results of their writes.
func (c *Cluster) finishWrites() {
	c.waitUntilHealed()
	c.Log("all faults have ended")
	c.WaitUntilServing()
	c.workload.isIngestStopped = true
	c.requireWithin(progressTimeout, checkProgress, func() string {
		if slices.ContainsFunc(c.workload.writes, func(write *clientWrite) bool { return !write.isComplete }) {
			return "a write is pending"
		}
		return c.describeStalledStream(func(s *stream) bool { return s.answeredAt <= s.acknowledgedAt })
	})
}

// checkFinalRoots requires that all writes are flushed.
func (c *Cluster) checkFinalRoots() {
	for _, target := range c.workload.streams {
		if err := target.history.CompleteRead(target.history.BeginRead(), c.checker.readRoot(target)); err != nil {
			c.Fail(checkQueryResult, "the last root of stream %d: %v", target.index, err)
		}
	}
	for _, producerSensors := range c.workload.sensors {
		producerSensors.checkRoots(c)
	}
}

func (c *Cluster) waitUntilHealed() {
	for _, host := range c.Hosts {
		// No time that a process has recorded may lie in its future.
		if host.clockOffset < host.maxClockOffset {
			host.StepClock(host.maxClockOffset - host.clockOffset)
		}
	}
	for c.Now() < c.healedAt || c.runningOperationCount > 0 {
		c.Sleep(c.healedAt - c.Now())
		c.requireWithin(progressTimeout, checkProgress, func() string {
			if c.runningOperationCount > 0 {
				return "an operation of the operator has not finished"
			}
			return ""
		})
	}
}

func (c *Cluster) describeStalledStream(isStalled func(*stream) bool) string {
	for _, target := range c.workload.streams {
		if isStalled(target) {
			return fmt.Sprintf("stream %d of %s is stalled", target.index, describeRange(c.GetState().Ranges[target.rangeIndex]))
		}
	}
	return ""
}

// describeUnreclaimedJournal expects only open journals, and complete disks without log and segment files.
func (c *Cluster) describeUnreclaimedJournal() string {
	for _, journal := range c.GetState().ListJournals() {
		if journal.State != cluster.Open {
			return fmt.Sprintf("journal %+v remains", *journal)
		}
	}
	for _, r := range c.Replicas {
		if !r.IsRunning() || r.isDamaged || r.isJoining || !r.isCompleteMember() {
			return r.Name + " has not recovered"
		}
		status, _ := r.component.GetReplicaStatus(context.Background(), &pb.GetReplicaStatusRequest{}) // It is ready.
		if status.Usage.UsedBytes != 0 || status.LogBytes != 0 {
			return fmt.Sprintf("%s uses %d bytes of its quota, and %d of log", r.Name, status.Usage.UsedBytes, status.LogBytes)
		}
		_, names := r.listFiles()
		for _, name := range names {
			if !slices.Contains(permanentFileNames, name) {
				return fmt.Sprintf("%s has the file %q", r.Name, name)
			}
		}
	}
	return ""
}

func (c *Cluster) describeOutdatedCheckpoint() string {
	newest, saved, err := c.readNewestCheckpoint()
	hasSameRoot := func(a, b *cluster.Range) bool { return bytes.Equal(a.Root, b.Root) }
	if err != nil || !slices.EqualFunc(saved.Ranges, c.GetState().Ranges, hasSameRoot) {
		return fmt.Sprintf("the newest checkpoint, %q, lacks the current roots", newest.Name)
	}
	return ""
}

// describeUnreclaimedObject expects a checkpoint of the current roots, and that the garbage of every flush is collected.
func (c *Cluster) describeUnreclaimedObject() string {
	if description := c.describeOutdatedCheckpoint(); description != "" || c.isCollectionSuspended {
		return description
	}
	if hints := c.Bucket.ListObjects(tree.HintPrefix); len(hints) > 0 {
		return fmt.Sprintf("the object %q remains", hints[0].Name)
	}
	return c.describeUnreclaimedSnapshot()
}
