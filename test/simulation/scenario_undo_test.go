//go:build e2e

package simulation

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

func (u *undoClient) deleteStream(ctx context.Context, deletionID uint64) {
	u.waitForWrite(ctx, u.submitWrite(func(write *producer.Write) {
		write.AddDeletion(u.layout, pb.Mutation_KIND_DELETE_STREAM, nil, deletionID)
	}))
}

func TestScenarioRepeatedDeletionIsUndoneAfterThePeriodOfTheFirst(t *testing.T) {
	const period = 2 * time.Second
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 200 * time.Millisecond
	runScript(t, settings, func(c *Cluster) {
		c.runUndoClient(func(u *undoClient, ctx context.Context) error {
			_, periodError := callUntilAnswered(ctx, u, (*nodeService).SetUndoPeriod, &pb.SetUndoPeriodRequest{Period: int64(period)})
			u.waitForWrite(ctx, u.submitWrite(u.addPoints))
			u.deleteStream(ctx, 1)
			u.scheduler.Sleep(ctx, period*3/4)
			u.deleteStream(ctx, 2)
			firstError := u.undoDeletion(ctx, 1)
			u.scheduler.Sleep(ctx, period*3/4)
			secondError := u.undoDeletion(ctx, 2)
			return cmp.Or(periodError, firstError, secondError, u.checkContent(ctx))
		})
	})
}

func TestScenarioUndoRestoresNoPointWhoseReplacementHasExpired(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 200 * time.Millisecond
	runScript(t, settings, func(c *Cluster) {
		c.runUndoClient(func(u *undoClient, ctx context.Context) error {
			// A query that returns this point fails, because it precedes every model.Content.
			addExpiringPoint := func(write *producer.Write) {
				frames := u.workload.drawFrames(1, 1)
				frames.Times[0] -= int64(48 * time.Hour)
				write.AddFrames(u.layout, frames)
			}
			u.waitForWrite(ctx, u.submitWrite(u.addPoints))
			u.waitForWrite(ctx, u.submitWrite(addExpiringPoint))
			u.deleteStream(ctx, 1)
			u.waitForWrite(ctx, u.submitWrite(addExpiringPoint))
			for _, retention := range []time.Duration{24 * time.Hour, 0} {
				_, err := callUntilAnswered(ctx, u, (*nodeService).SetRetention, &pb.SetRetentionRequest{Retention: int64(retention)})
				c.requireNoError(err)
				u.scheduler.Sleep(ctx, time.Second)
			}
			c.requireNoError(u.undoDeletion(ctx, 1))
			return u.checkContent(ctx)
		})
	})
}

func (s *nodeService) describeStream(ctx context.Context, id *series.StreamID) (*series.Stream, error) {
	states, release, err := s.SnapshotStreams(ctx, []series.StreamID{*id})
	if err != nil {
		return nil, err
	}
	defer release()
	streams, err := s.GetTreeStore().(*tree.Store).ListStreams(ctx, states[0], func(stream series.Stream) bool { return stream.ID == *id })
	if len(streams) == 0 {
		return nil, cmp.Or[error](err, series.Errorf(series.CodeNotFound, "stream %s does not exist", *id))
	}
	return &streams[0], nil
}

func TestScenarioUndoKeepsTheTagsThatAQueryHasReturned(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		// The write moves through all phases of the undo.
		for delay, isConcurrent := time.Millisecond, true; isConcurrent; delay += delay / 3 {
			isConcurrent = false
			c.runUndoClient(func(u *undoClient, ctx context.Context) error {
				writeWithUnit := func(unit string) {
					u.stream.Tags = map[string]string{"unit": unit}
					u.layout = producer.NewLayout([]series.Stream{u.stream}, c.Settings.RangeCount)
					u.waitForWrite(ctx, u.submitWrite(u.addPoints))
				}
				writeWithUnit("V")
				u.deleteStream(ctx, 1)
				undoDone := make(chan struct{})
				u.scheduler.Go(func() {
					c.requireNoError(u.undoDeletion(ctx, 1))
					close(undoDone)
				})
				delayContext, cancel := u.scheduler.WithTimeout(ctx, delay)
				defer cancel()
				isConcurrent = !u.scheduler.Wait(delayContext, undoDone)
				writeWithUnit("kV")
				before, firstError := callUntilAnswered(ctx, u, (*nodeService).describeStream, &u.stream.ID)
				u.scheduler.Wait(ctx, undoDone)
				after, secondError := callUntilAnswered(ctx, u, (*nodeService).describeStream, &u.stream.ID)
				if err := cmp.Or(firstError, secondError); err != nil {
					return err
				}
				if before.Tags["unit"] != after.Tags["unit"] {
					return fmt.Errorf("delay=%v: the tags are %v after the undo, expected %v", delay, after.Tags, before.Tags)
				}
				return u.checkContent(ctx)
			})
		}
	})
}

func undoDeletionInBackup(c *Cluster) {
	var deleter *undoClient
	c.runUndoClient(func(u *undoClient, ctx context.Context) error {
		deleter = u
		u.waitForWrite(ctx, u.submitWrite(u.addPoints))
		_, err := callUntilAnswered(ctx, u, (*nodeService).BackUpData, &pb.BackUpDataRequest{Destination: "backup"})
		u.deleteStream(ctx, 1)
		return err
	})
	c.BackUpData()
	state, _ := c.verifyBackup()
	if err := deleter.checkUndoInBackup(state.ListRoots()); err != nil {
		c.Fail(checkBackup, "%v", err)
	}
}

func TestScenarioBackupCanUndoADeletion(t *testing.T) {
	runScript(t, MakeDefaultSettings(), undoDeletionInBackup)
}

// findScriptViolation runs script with one seed.
func findScriptViolation(settings Settings, script func(*Cluster)) error {
	return findSeedViolation(settings, *firstSeed, script)
}

func findSeedViolation(settings Settings, seed uint64, script func(*Cluster)) error {
	scenario := Scenario{Settings: settings, Script: func(c *Cluster) {
		c.WaitUntilServing()
		script(c)
	}}
	if violation := scenario.Run(seed, nil).Violation; violation != nil {
		return violation
	}
	return nil
}

func TestScenarioRetentionKeepsPointsAfterARestartWithFastClocks(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 200 * time.Millisecond
	runScript(t, settings, restartWithFastClocks)
}

// Setting the retention advances the expiry clock, so only the clocks of the replicas protect the points.
func TestScenarioOneCorrectClockPreventsEarlyExpiry(t *testing.T) {
	const retention = 24 * time.Hour
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 200 * time.Millisecond
	runScript(t, settings, func(c *Cluster) {
		for _, node := range c.Nodes {
			node.Host.LosePower(time.Second)
			node.Host.StepClock(2 * retention)
		}
		c.runUndoClient(func(u *undoClient, ctx context.Context) error {
			u.waitForWrite(ctx, u.submitWrite(u.addPoints))
			_, err := callUntilAnswered(ctx, u, (*nodeService).SetRetention, &pb.SetRetentionRequest{Retention: int64(retention)})
			return cmp.Or(err, u.checkContent(ctx))
		})
		c.Sleep(2 * time.Second)
	})
}

func restartWithFastClocks(c *Cluster) {
	const retention = 24 * time.Hour
	c.runUndoClient(func(u *undoClient, ctx context.Context) error {
		u.waitForWrite(ctx, u.submitWrite(u.addPoints))
		_, err := callUntilAnswered(ctx, u, (*nodeService).SetRetention, &pb.SetRetentionRequest{Retention: int64(retention)})
		return cmp.Or(err, u.checkContent(ctx))
	})
	for _, host := range c.Hosts {
		host.LosePower(time.Second)
		host.StepClock(2 * retention)
	}
	c.Sleep(20 * time.Second)
}

func (u *undoClient) checkUndoInBackup(roots [][]byte) error {
	ctx, root := context.Background(), roots[series.RangeOf(u.stream.ID, len(roots))]
	trees := tree.NewSerialStore(u.cluster.operator.Process.GetScheduler(), u.cluster.BackupBucket.Objects)
	undo, err := trees.PlanUndo(ctx, root, tree.DeletionSet{{Stream: u.stream.ID, ID: 1}: true})
	if err != nil {
		return err
	}
	step, err := undo.PrepareStep(ctx, root, 1<<20)
	if err != nil {
		return err
	}
	actual, err := readContent(ctx, trees, tree.RangeState{Root: root, Deltas: step.Deltas}, u.stream.ID)
	if err == nil && actual != u.expected {
		return fmt.Errorf("its undo gives %v, expected %v", actual, u.expected)
	}
	return err
}
