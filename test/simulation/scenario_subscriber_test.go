//go:build e2e

package simulation

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/server/node/subscription"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// makeCatchUpSettings returns a cluster whose catch-ups need many responses.
func makeCatchUpSettings() Settings {
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.StreamCount, settings.WriteInterval = 1, 3, 20*time.Millisecond
	settings.Node.FlushInterval = 20 * time.Second
	settings.Sizes.Subscription = subscription.DefaultLimits
	settings.Sizes.Subscription.ResponseBytes, settings.Sizes.Subscription.PagePoints = 1, 2
	return settings
}

// startSoleWriter returns the writer of a stream that the workload does not have.
func startSoleWriter(ctx context.Context, c *Cluster, endpoint *network.Endpoint, layout *producer.Layout) *undoClient {
	writer := &undoClient{producerClient: newProducer(c.workload, c.Settings.ProducerCount, endpoint), layout: layout}
	writer.pendingCount = c.Settings.MaxPendingWrites // It draws no other writes.
	writer.scheduler.Go(func() { writer.run(ctx) })
	return writer
}

func flushOwner(c *Cluster) {
	_, err := network.Call(context.Background(), c.operator, c.FindOwner(0).Name, (*nodeService).Flush, new(pb.FlushRequest))
	c.requireNoError(err)
}

// runWithRepeatedDeletion calls prepare when a subscriber has received all writes, none of which is flushed. The subscriber
// then falls behind. When its catch-up repeats the deletion of a stream, interrupt decides whether it disconnects.
func runWithRepeatedDeletion(t *testing.T, prepare func(*Cluster), interrupt func(*Cluster) bool) {
	const evictingWriteCount = 600
	settings := makeCatchUpSettings()
	settings.Node.BufferLimitBytes = 1 << 20
	settings.Sizes.Subscription.PagePoints = 12 // A catch-up ends before a replay, after which it would repeat all points.
	runScript(t, settings, func(c *Cluster) {
		s := c.startSubscriber(math.MaxInt)
		flushOwner(c) // The next flush is then a whole interval away.
		c.Sleep(6 * time.Second)
		c.workload.isIngestStopped = true
		prepare(c)
		isInterrupted := false
		s.shouldDisconnect = func(change series.Change) bool {
			if isInterrupted || change.Kind != series.StreamDeleted {
				return false
			}
			isInterrupted = true
			return interrupt(c)
		}
		c.FindOwner(0).Host.BlockLink(c.ClientHosts[0], 1500*time.Millisecond)
		c.ClientHosts[0].BlockLink(c.FindOwner(0).Host, 1500*time.Millisecond)
		c.requireNoError(c.runCommand("backfill", time.Second, func(ctx context.Context, endpoint *network.Endpoint) error {
			writer := startSoleWriter(ctx, c, endpoint, producer.NewLayout([]series.Stream{bulkStream}, 1))
			writer.waitForWrite(ctx, writer.submitWrite(func(write *producer.Write) {
				write.AddDescription(writer.layout)
				for range evictingWriteCount {
					write.AddTagUpdate(writer.layout)
				}
			}))
			return nil
		}))
		c.WaitForState("a catch-up repeats a deletion", func(*cluster.State) bool { return isInterrupted })
		c.Sleep(10 * time.Second) // No write replaces a lost point before the next cursors are checked.
		c.workload.isIngestStopped = false
	})
}

func TestScenarioSubscriberKeepsItsPointsIfATakeoverFollowsARepeatedDeletion(t *testing.T) {
	waitForClosedSegment := func(c *Cluster) { c.Sleep(4 * time.Second) }
	runWithRepeatedDeletion(t, waitForClosedSegment, func(c *Cluster) bool {
		c.FindOwner(0).Crash(time.Second)
		return false
	})
}

func TestScenarioSubscriberKeepsItsPointsIfAnEarlierFlushCommitsAfterARepeatedDeletion(t *testing.T) {
	startSlowFlush := func(c *Cluster) {
		const commitDelay = 3500 * time.Millisecond
		for _, member := range c.EtcdMembers {
			member.Pause(commitDelay)
		}
		c.workload.subscriber.resumeAt = c.Now() + 2*commitDelay
		c.startOperation(func() { flushOwner(c) })
		c.Sleep(time.Second)
	}
	runWithRepeatedDeletion(t, startSlowFlush, func(*Cluster) bool { return true })
}

func TestScenarioSubscriberWithShortConnectionsFinishesALongCatchUp(t *testing.T) {
	runScript(t, makeCatchUpSettings(), func(c *Cluster) {
		s := c.startSubscriber(math.MaxInt)
		c.Sleep(2 * time.Second)
		s.batchCounts, s.resumeAt = []int{8}, c.Now()+time.Second
		s.shouldDisconnect = func(series.Change) bool { return c.Now() < s.resumeAt }
		c.Sleep(500 * time.Millisecond)
		c.workload.isIngestStopped = true
		c.FindOwner(0).Crash(time.Second)
		expected := s.getStampBound()
		c.requireWithin(time.Minute, checkDelivery, func() string {
			if s.parseCursor(s.cursors[len(s.cursors)-1]).Stamp.Before(expected) {
				return "the cursor has not passed the takeover"
			}
			return ""
		})
		s.batchCounts, c.workload.isIngestStopped = []int{math.MaxInt}, false
	})
}

func TestScenarioSubscriberByTagReceivesAWriteThatPrecedesTheLossOfTheTag(t *testing.T) {
	for name, interrupt := range map[string]func(*Cluster){
		"from the log":     func(*Cluster) {},
		"after a takeover": func(c *Cluster) { c.FindOwner(0).Crash(time.Second) },
		"after a flush": func(c *Cluster) {
			c.Sleep(3 * c.Settings.Node.FlushInterval)
			c.FindOwner(0).Crash(time.Second)
		},
	} {
		for _, initialBay := range []string{"1", "0"} {
			t.Run(name+", created in bay "+initialBay, func(t *testing.T) {
				settings := MakeDefaultSettings()
				settings.RangeCount = 1
				runScript(t, settings, func(c *Cluster) {
					err := c.runCommand("tag subscriber", progressTimeout, func(ctx context.Context, endpoint *network.Endpoint) error {
						return resumeAfterLossOfTag(ctx, c, endpoint, initialBay, interrupt)
					})
					if err != nil {
						c.Fail(checkDelivery, "the write of the stream with the tag: %v", err)
					}
				})
			})
		}
	}
}

func resumeAfterLossOfTag(ctx context.Context, c *Cluster, endpoint *network.Endpoint, initialBay string, interrupt func(*Cluster)) error {
	config := c.makeSubscriberConfig(ctx, endpoint)
	config.Filter.Tags = map[string]string{"bay": "1"}
	first, err := subscriber.Start(ctx, config)
	if err == nil {
		config.Cursor, err = first.WaitUntilStarted(ctx)
	}
	if err != nil {
		return err
	}
	makeLayout := func(bay string) *producer.Layout {
		stream := series.Named("tagged")
		stream.Tags = map[string]string{"bay": bay}
		return producer.NewLayout([]series.Stream{stream}, c.Settings.RangeCount)
	}
	writer := startSoleWriter(ctx, c, endpoint, makeLayout(initialBay))
	if initialBay != "1" {
		writer.waitForWrite(ctx, writer.submitWrite(writer.addPoints))
		writer.waitForWrite(ctx, writer.submitWrite(func(write *producer.Write) { write.AddTagUpdate(makeLayout("1")) }))
	}
	writer.waitForWrite(ctx, writer.submitWrite(writer.addPoints))
	writer.waitForWrite(ctx, writer.submitWrite(func(write *producer.Write) { write.AddTagUpdate(makeLayout("2")) }))
	runAsOperator(ctx, c, endpoint, interrupt)
	resumed, err := subscriber.Start(ctx, config)
	if err != nil {
		return err
	}
	return receiveWrite(ctx, resumed)
}

func TestScenarioSubscriberReceivesTheRecordsThatARestoreAddsToASealedJournal(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.WriteInterval = 1, 20*time.Millisecond
	settings.Node.FlushInterval = 5 * time.Second
	settings.Node.MaxSegmentBytes = 1                   // No segment file reveals the end of the seal.
	settings.Queue.RetryTimeout = 20 * time.Millisecond // The producers do not repeat the writes at the next owner.
	runScript(t, settings, func(c *Cluster) {
		const outage = 2 * time.Second
		c.startSubscriber(math.MaxInt) // It keeps its positions, which a cursor does not have.
		c.Sleep(300 * time.Millisecond)
		owner, journalID := c.FindOwner(0), c.GetState().Ranges[0].Owner

		// Only the first replica receives the last records, and it misses the seal.
		c.Replicas[0].Host.HideConfigStore(outage)
		for _, unreachable := range c.Replicas[1:] {
			owner.Host.BlockLink(unreachable.Host, outage)
		}
		c.Sleep(100 * time.Millisecond)
		c.workload.isIngestStopped = true // No later write overwrites those records.
		owner.Crash(outage)
		c.WaitForState("the range has a new owner", func(state *cluster.State) bool {
			return state.Ranges[0].Owner != journalID
		})
		sealedEnd := c.GetState().Journals[journalID].End
		c.Sleep(100 * time.Millisecond) // The subscriber joins the new owner, and no checkpoint has the seal yet.
		for _, member := range c.Replicas[1:] {
			member.Crash(time.Second) // A replica that stops would save a checkpoint.
		}
		for _, member := range c.EtcdMembers {
			member.Host.LosePower(0)
		}
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		if restoredEnd := c.GetState().Journals[journalID].End; restoredEnd <= sealedEnd {
			c.Fail("the restore extends the journal", "its end is %d, expected more than %d", restoredEnd, sealedEnd)
		}
		c.Sleep(3 * time.Second) // The subscriber's cursor reaches the new generation.
		c.workload.isIngestStopped = false
	})
}

func TestScenarioRestoreKeepsAnUnacknowledgedUndoThatASubscriberHasReceived(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.Node.FlushInterval = 1, 20*time.Second
	runScript(t, settings, func(c *Cluster) { c.runUndoClient((*undoClient).restoreAfterDeliveredUndo) })
}

func (u *undoClient) restoreAfterDeliveredUndo(ctx context.Context) error {
	const deletionID = 1
	c := u.cluster
	u.waitForWrite(ctx, u.submitWrite(u.addPoints))
	u.waitForWrite(ctx, u.submitWrite(func(write *producer.Write) {
		write.AddDeletion(u.layout, pb.Mutation_KIND_DELETE_STREAM, nil, deletionID)
	}))
	runAsOperator(ctx, c, u.endpoint, flushOwner)
	u.scheduler.Sleep(ctx, time.Second) // The replicas save the checkpoint of that flush.
	config := c.makeSubscriberConfig(ctx, u.endpoint)
	config.IDs = []series.StreamID{u.stream.ID}
	follower, err := subscriber.Start(ctx, config)
	if err != nil {
		return err
	}
	if _, err := follower.WaitUntilStarted(ctx); err != nil {
		return err
	}
	// This is the part of an undo that precedes its checkpoint.
	request := &pb.UndoDeletionsRequest{Deletions: []*pb.Deletion{{Id: deletionID, Stream: pb.NewStream(u.stream)}}}
	if _, err := callUntilAnswered(ctx, u, (*nodeService).UndoOwnDeletions, request); err != nil {
		return err
	}
	if err := receiveWrite(ctx, follower); err != nil {
		return err
	}
	runAsOperator(ctx, c, u.endpoint, func(c *Cluster) {
		c.stopReplicas(time.Second) // They save no checkpoint.
		c.LoseConfigStore(0)
		c.restoreUntilSuccessful()
	})
	return u.checkContent(ctx)
}

// runAsOperator lets the process of endpoint wait for an operation.
func runAsOperator(ctx context.Context, c *Cluster, endpoint *network.Endpoint, operation func(*Cluster)) {
	isFinished := false
	c.startOperation(func() {
		operation(c)
		isFinished = true
	})
	for !isFinished {
		endpoint.Process.Sleep(ctx, time.Millisecond)
	}
}

func receiveWrite(ctx context.Context, follower *subscriber.Subscriber) error {
	isWrite := func(change series.Change) bool { return change.Kind == series.PointsWritten }
	for {
		batch, err := follower.Next(ctx)
		if err != nil || slices.ContainsFunc(batch.Changes, isWrite) {
			return err
		}
	}
}
