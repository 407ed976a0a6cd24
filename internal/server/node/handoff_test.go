package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const targetJournalID = cluster.JournalID(7)

func (f *fixture) addTargetJournal() {
	f.commitStep(cluster.Step{Journal: &cluster.Journal{ID: targetJournalID, Node: "target", Group: "a"}})
}

func (f *fixture) startHandOff(epoch uint64) <-chan error {
	moves := []*pb.HandOffRequest_Move{{Epoch: epoch, Target: uint64(targetJournalID)}}
	return startCall(func() error {
		_, err := f.node.HandOff(f.t.Context(), &pb.HandOffRequest{Source: uint64(f.journalID), Moves: moves})
		return err
	})
}

func TestHandOffTransfersEveryAcceptedWriteAndRefusesLaterOnes(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.addTargetJournal()
		p := f.connectProducer(1, 1)
		f.journal.setBehavior(journalBehavior{isSilent: true})
		p.writePoint(1)
		writeSequence := f.journal.getLastSequence()
		query := f.startQuery()
		handoff := f.startHandOff(1)
		p.writePoint(2)
		require.Equal(t, f.journalID, f.getRange().Owner, "the end of the slice is not committed")
		require.Empty(t, p.getRefusalCode(), "the refusal must follow the acknowledgement")

		f.journal.setBehavior(journalBehavior{})
		require.NoError(t, <-handoff)
		require.Equal(t, 1, p.getDurableCount())
		require.Equal(t, series.CodeNotOwner, p.getRefusalCode())
		require.Equal(t, []uint32{0}, p.lastResponse.Load().RefusedRanges)
		requireCode(t, series.CodeNotOwner, <-query)
		transferred := f.getRange()
		require.Equal(t, targetJournalID, transferred.Owner)
		require.Len(t, transferred.Pending, 1)
		require.GreaterOrEqual(t, transferred.Pending[0].End, writeSequence)
		require.Equal(t, f.journal.getLastSequence(), transferred.Pending[0].End)
	})
}

func TestHandOffOfAnotherEpochChangesNothing(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.addTargetJournal()
		require.NoError(t, <-f.startHandOff(2))
		f.connectProducer(1, 1).writePoint(1)
		f.requireTimes(1)
	})
}

func TestStoppingNodeServesItsRangesUntilTheCoordinatorNamesTheirTarget(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.addTargetJournal()
		f.connectProducer(1, 1).writePoint(1)
		f.stop()
		synctest.Wait()
		require.True(t, f.configStore.Snapshot().Journals[f.journalID].Draining)
		f.requireTimes(1)
		require.NoError(t, <-f.startHandOff(1))
		require.Equal(t, targetJournalID, f.getRange().Owner)
		require.Equal(t, f.journal.getLastSequence(), f.getRange().Pending[0].End)
	})
}

// synctest.Wait does not return while the drain is in a busy loop.
func TestDrainBlocksUntilARunningHandOffEnds(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.addTargetJournal()
		f.journal.setBehavior(journalBehavior{isSilent: true})
		handoff := f.startHandOff(1)
		f.stop()
		synctest.Wait()
		f.journal.setBehavior(journalBehavior{})
		require.NoError(t, <-handoff)
		require.Equal(t, targetJournalID, f.getRange().Owner)
	})
}

func TestNextJournalKeepsADrainUnlessThatWasCanceled(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		runWithNode(t, func(t *testing.T, f *fixture) {
			f.addTargetJournal()
			decisions := []cluster.Decision{cluster.BeginDrain(f.journalID)}
			if isCanceled {
				decisions = append(decisions, cluster.CancelDrain(f.journalID))
			}
			for _, decide := range append(decisions, cluster.BeginSeal(f.journalID)) {
				_, err := f.configStore.Update(t.Context(), decide)
				require.NoError(t, err)
			}
			time.Sleep(2 * rejoinBackoff.Max)
			next := f.node.current.Load().journal
			require.NotEqual(t, f.journalID, next.ID)
			require.Equal(t, !isCanceled, next.Draining)
		})
	}
}
