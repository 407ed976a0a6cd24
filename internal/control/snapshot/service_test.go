package snapshot

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func requireCode(t *testing.T, expected series.Code, err error) {
	t.Helper()
	require.True(t, series.HasCode(err, expected), "err=%v, expected the code %s", err, expected)
}

func TestSnapshotIsInACheckpointAndReadableUntilItsDeletion(t *testing.T) {
	c := newFakeCluster()
	id := c.createSnapshot(t, "report")
	require.True(t, isComplete(c.checkpoint, id))
	roots, err := c.service.LoadRoots(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, Roots{[]byte("a"), []byte("b")}, roots)
	damage := series.Errorf(series.CodeDataLoss, "missing object")
	requireCode(t, series.CodeDataLoss, c.service.ExplainFailure(t.Context(), id, damage))

	_, err = c.service.DeleteSnapshot(t.Context(), &pb.DeleteSnapshotRequest{Id: uint64(id)})
	require.NoError(t, err)
	require.Empty(t, c.checkpoint.Snapshots)
	_, err = c.service.LoadRoots(t.Context(), id)
	requireCode(t, series.CodeNotFound, err)
	requireCode(t, series.CodeNotFound, c.service.ExplainFailure(t.Context(), id, damage))
}

func TestOnlyARetryOfTheSameRequestGetsAnExistingSnapshot(t *testing.T) {
	c, request := newFakeCluster(), &pb.CreateSnapshotRequest{Name: "report", Request: 7}
	first, err := c.service.CreateSnapshot(t.Context(), request)
	require.NoError(t, err)
	second, err := c.service.CreateSnapshot(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, first.Id, second.Id)
	request.Request++
	_, err = c.service.CreateSnapshot(t.Context(), request)
	requireCode(t, series.CodeExists, err)
}

func TestCreationSuspendsTheCollectorUntilAPausedOwnerIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster()
		c.beforeCapture = func(ctx context.Context, address string, _ *pb.CaptureRangesRequest) error {
			if address == "b" {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		result := make(chan error)
		go func() {
			_, err := c.service.CreateSnapshot(t.Context(), &pb.CreateSnapshotRequest{Name: "report"})
			result <- err
		}()
		time.Sleep(time.Second)
		var retained RetainedRoots
		require.ErrorIs(t, retained.Update(t.Context(), c.service.Objects, c.Snapshot()), ErrCreating)
		listed, err := c.service.ListSnapshots(t.Context(), &pb.ListSnapshotsRequest{})
		require.NoError(t, err)
		require.Empty(t, listed.Snapshots)

		c.takeOverNodeB()
		require.NoError(t, <-result)
		require.NoError(t, retained.Update(t.Context(), c.service.Objects, c.Snapshot()))
		require.Equal(t, [][]byte{[]byte("a")}, retained.List(1, func(*cluster.Snapshot, []byte) bool { return true }))
	})
}

func TestRecordOfAFailedCreationIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster()
		c.createSnapshot(t, "report")
		request := &pb.CreateSnapshotRequest{Name: "event", Selection: &pb.SnapshotSelection{Prefix: "absent/"}}
		_, err := c.service.CreateSnapshot(t.Context(), request)
		requireCode(t, series.CodeNotFound, err)
		require.Len(t, c.Snapshot().Snapshots, 2)
		go c.service.DeleteAbandoned(t.Context(), journalA, nil)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"report"}, slices.Collect(maps.Keys(c.Snapshot().Snapshots)))
	})
}

func TestFastClockOfTheNodeEndsNoScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockError = 24 * time.Hour
		c := newFakeCluster()
		c.createSnapshot(t, series.FormatScanSnapshotName(time.Now().Add(time.Minute-clockError), 1, "token:analyst"))
		go c.service.DeleteAbandoned(t.Context(), journalA, func(context.Context) (int64, error) { return time.Now().Add(-clockError).UnixNano(), nil })
		time.Sleep(time.Minute - time.Second)
		require.Len(t, c.Snapshot().Snapshots, 1)
		time.Sleep(2 * time.Second)
		require.Empty(t, c.Snapshot().Snapshots)
	})
}

func TestSnapshotsOfUsersAndOfBackupsCannotStopEachOther(t *testing.T) {
	c := newFakeCluster()
	_, err := c.service.CreateSnapshot(t.Context(), &pb.CreateSnapshotRequest{Name: series.FormatBackupSnapshotName(1)})
	requireCode(t, series.CodeInvalid, err)
	_, err = c.service.CreateBackupSnapshot(t.Context(), cluster.Ticket{Journal: journalA}, 1)
	require.NoError(t, err)
	for index := range cluster.MaxWholeSnapshots {
		c.createSnapshot(t, fmt.Sprint(index))
	}
	_, err = c.service.CreateSnapshot(t.Context(), &pb.CreateSnapshotRequest{Name: "excess"})
	requireCode(t, series.CodeTooLarge, err)
	_, err = c.service.CreateBackupSnapshot(t.Context(), cluster.Ticket{Journal: journalA}, 2)
	require.NoError(t, err)
}

func TestWriteTokenLeavesSnapshotsToAdministrators(t *testing.T) {
	newContext := func(scope security.Scope) context.Context {
		return security.WithCaller(t.Context(), security.Caller{Actor: "token:a", Grants: []security.Grant{{Scopes: []security.Scope{scope}}}})
	}
	// The HTTP API calls the service as a server, on behalf of the token.
	delegateContext := func(ctx context.Context) context.Context {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
		delegation.SetHeader(request)
		caller, err := security.Caller{Actor: "certificate:node"}.ResolveDelegation(request.Header)
		require.NoError(t, err)
		return security.WithCaller(t.Context(), caller)
	}
	c, writer, administrator := newFakeCluster(), newContext(security.ScopeWrite), newContext(security.ScopeAdmin)
	createSnapshot := func(ctx context.Context, name string) error {
		_, err := c.service.CreateSnapshot(ctx, &pb.CreateSnapshotRequest{Name: name})
		return err
	}
	for index := range 112 {
		require.NoError(t, createSnapshot(writer, fmt.Sprint(index)))
	}
	requireCode(t, series.CodeTooLarge, createSnapshot(writer, "excess"))
	requireCode(t, series.CodeTooLarge, createSnapshot(delegateContext(writer), "excess"))
	require.NoError(t, createSnapshot(administrator, "direct"))
	require.NoError(t, createSnapshot(delegateContext(administrator), "delegated"))
}

func TestOnlyABackupCapturesTheUndoLogs(t *testing.T) {
	c := newFakeCluster()
	var keepsUndoLogs atomic.Bool
	c.beforeCapture = func(_ context.Context, _ string, request *pb.CaptureRangesRequest) error {
		keepsUndoLogs.Store(request.KeepsUndoLogs)
		return nil
	}
	c.createSnapshot(t, "running-data-backup-2024")
	require.False(t, keepsUndoLogs.Load())
	_, err := c.service.CreateBackupSnapshot(t.Context(), cluster.Ticket{Journal: journalA}, 1)
	require.NoError(t, err)
	require.True(t, keepsUndoLogs.Load())
}

func TestReclaimerHintsAtADeletedSnapshotBeforeItDeletesOnlyItsObjects(t *testing.T) {
	c := newFakeCluster()
	keptID, deletedID := c.createSnapshot(t, "kept"), c.createSnapshot(t, "deleted")
	_, err := c.service.DeleteSnapshot(t.Context(), &pb.DeleteSnapshotRequest{Id: uint64(deletedID)})
	require.NoError(t, err)
	listStoredIDs := func() []series.SnapshotID {
		names, err := ListObjects(t.Context(), c.service.Objects)
		require.NoError(t, err)
		return slices.Collect(maps.Keys(names))
	}
	hintError := context.DeadlineExceeded
	reclaimer := Reclaimer{Dependencies: c.service.Dependencies, ReadSavedState: c.ReadState,
		HintDifferences: func(context.Context, [][]byte, [][]byte) error { return hintError }}
	require.ErrorIs(t, reclaimer.reclaimObjects(t.Context()), hintError)
	require.ElementsMatch(t, []series.SnapshotID{keptID, deletedID}, listStoredIDs())
	hintError = nil
	require.NoError(t, reclaimer.reclaimObjects(t.Context()))
	require.Equal(t, []series.SnapshotID{keptID}, listStoredIDs())
}

func TestEachDamagedByteOfAManifestIsDataLoss(t *testing.T) {
	c := newFakeCluster()
	ctx, objects, id := t.Context(), c.service.Objects, c.createSnapshot(t, "report")
	var manifest []byte
	for info, err := range objects.List(ctx, FormatManifestName(id)) {
		require.NoError(t, err)
		manifest, err = objects.ReadAt(ctx, info.Name, 0, int(info.Size))
		require.NoError(t, err)
	}
	require.NotEmpty(t, manifest)
	for offset := range manifest {
		damaged := slices.Clone(manifest)
		damaged[offset] ^= 0x10
		require.NoError(t, objects.Put(ctx, FormatManifestName(id), damaged))
		requireCode(t, series.CodeDataLoss, new(RetainedRoots).Update(ctx, objects, c.Snapshot()))
	}
}

// The name has the expiry that the HTTP API computes on a node whose clock is slow by clockError.
func TestKnownIssueSlowClockPlansAnExpiredScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lifetime, clockError = 6 * time.Hour, 7 * time.Hour
		c := newFakeCluster()
		id := c.createSnapshot(t, series.FormatScanSnapshotName(time.Now().Add(lifetime-clockError), 1, "token:analyst"))
		go c.service.DeleteAbandoned(t.Context(), journalA, func(context.Context) (int64, error) { return time.Now().UnixNano(), nil })
		time.Sleep(time.Second)
		_, err := c.service.LoadRoots(t.Context(), id)
		expectedfailure.RequireFailure(t, err, "does not exist, or was deleted")
	})
}
