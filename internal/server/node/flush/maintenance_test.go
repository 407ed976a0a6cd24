package flush

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

type openGate struct{ StoreGate }

func (openGate) WaitUntilConfirmed(context.Context) error { return nil }

var errUnreadable = errors.New("range is unreadable")

// slowTrees takes 300 ms for each range, and cannot read range 0.
type slowTrees struct{ rangeIndexes []uint32 }

func (s *slowTrees) FlushWithHooks(_ context.Context, _ string, updates []tree.RangeUpdate, _ tree.FlushHooks) (roots [][]byte, err error) {
	for _, update := range updates {
		time.Sleep(300 * time.Millisecond)
		s.rangeIndexes = append(s.rangeIndexes, update.Range)
		roots = append(roots, update.Root)
		if update.Range == 0 {
			err = tree.SkippedRangesError{0: errUnreadable}
		}
	}
	return roots, err
}

// newMaintainingFlusher returns the owner of 256 ranges, and an expiry that affects all of them.
func newMaintainingFlusher(trees *slowTrees, journalPercent int64) (_ *Flusher, _ *tree.Expiry, rangeIndexes []uint32) {
	state, expiry := cluster.NewState(1, 256), new(tree.Expiry)
	for index, record := range state.Ranges {
		state.Ranges[index] = record.Transfer(1, 0)
		state.Ranges[index].Root = []byte("root")
		rangeIndexes = append(rangeIndexes, record.Index)
		expiry.AddChanges(record.Index, tree.ExpiryChanges{{}: tree.NewExpiryChange(0)})
	}
	getState := func() *cluster.State { return state }
	committer := NewCommitter(CommitterConfig{
		Health:    NewHealth(task.System),
		Scheduler: task.System, JournalID: 1, Trees: trees, StoreGate: openGate{}, Pins: gc.NewTracker(getState),
		TakeStamp:   func() stamp.Stamp { return stamp.Stamp{} },
		UpdateState: func(context.Context, cluster.Decision) (*cluster.State, error) { return state, nil },
	})
	return NewFlusher(FlusherConfig{
		Scheduler: task.System, JournalID: 1, Committer: committer, GetState: getState, Interval: time.Minute,
		Journal: &flushingNode{cluster: &flushCluster{usedPercent: journalPercent}}, Buffers: writebuffer.NewSet(task.System, 1<<20, 1),
	}), expiry, rangeIndexes
}

func TestRelocationTakesNoTimeFromUrgentFlushes(t *testing.T) {
	for journalPercent, expected := range map[int64]int{40: 256, 85: 0} {
		synctest.Test(t, func(t *testing.T) {
			trees := new(slowTrees)
			flusher, expiry, _ := newMaintainingFlusher(trees, journalPercent)
			// The expiry selects the ranges, for which a relocation would need stored objects.
			_ = flusher.MaintainTrees(t.Context(), Maintenance{Maintenance: tree.Maintenance{Expiry: expiry, Relocation: new(tree.Relocation)}})
			require.Len(t, trees.rangeIndexes, expected)
		})
	}
}

func TestSlowExpiryLetsFlushesRunAndContinuesAfterAnUnreadableRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trees := new(slowTrees)
		flusher, expiry, expected := newMaintainingFlusher(trees, 85)
		result := make(chan error, 1)
		go func() {
			result <- flusher.MaintainTrees(t.Context(), Maintenance{Maintenance: tree.Maintenance{Expiry: expiry}})
		}()
		for len(result) == 0 {
			time.Sleep(time.Millisecond)
			startTime := time.Now()
			flusher.mutex.Lock() // As a flush does.
			waitTime := time.Since(startTime)
			flusher.mutex.Unlock()
			require.LessOrEqual(t, waitTime, maintenanceStepTime)
		}
		require.ErrorIs(t, <-result, errUnreadable)
		require.Equal(t, expected, trees.rangeIndexes)
	})
}
