package tree

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// admissionCountingStore counts the reads by whether a task of package admission makes them.
type admissionCountingStore struct {
	objectstore.Store
	admittedCount, otherCount atomic.Int64
}

func (s *admissionCountingStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if admission.IsInTask(ctx) {
		s.admittedCount.Add(1)
	} else {
		s.otherCount.Add(1)
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func TestBackupWalksUndoLogsOnlyInAdmittedTasks(t *testing.T) {
	r := newTestRange(t, defaultShape)
	for _, id := range testIDs {
		r.write(id, makeRamp(0, 10))
	}
	r.flushDeferring()
	for _, id := range testIDs {
		r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime})
	}
	r.flushDeferring()
	ctx := admission.WithController(t.Context(), admission.NewController(task.System, 1))
	objects, roots, bases := &admissionCountingStore{Store: r.objects}, [][]byte{r.state.Root}, [][]byte{nil}
	unshared, err := NewStore(objects, 0).ListUnsharedObjects(ctx, roots, bases, objects)
	require.NoError(t, err)
	require.NotEmpty(t, unshared.UndoLogs)
	damaged, err := NewStore(objects, 0).FindDamagedUndoBlobs(ctx, roots, bases)
	require.NoError(t, err)
	require.Empty(t, damaged)
	require.Positive(t, objects.admittedCount.Load())
	require.Zero(t, objects.otherCount.Load())
}

func TestVerificationReadsOnlyInAdmittedTasks(t *testing.T) {
	r := newTestRange(t, defaultShape)
	for _, id := range testIDs {
		r.write(id, makeRamp(0, 10))
	}
	r.flushDeferring()
	ctx := admission.WithController(t.Context(), admission.NewController(task.System, 1))
	objects, result := &admissionCountingStore{Store: r.objects}, new(Verification)
	require.NoError(t, NewStore(objects, 0).VerifyRange(ctx, 7, r.state.Root, result))
	require.EqualValues(t, 10*len(testIDs), result.PointCount)
	require.Positive(t, objects.admittedCount.Load())
	require.Zero(t, objects.otherCount.Load())
}
