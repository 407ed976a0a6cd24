package databackup

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
)

// hookedStore calls beforeList at the start of each List.
type hookedStore struct {
	objectstore.Store
	beforeList func()
}

func (s hookedStore) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	s.beforeList()
	return s.Store.List(ctx, prefix)
}

func TestClaimDestinationAcceptsAConcurrentBackupOnlyOfTheSameCluster(t *testing.T) {
	const sourceID, otherID = 1, 2
	claimDuringBackup := func(concurrentID uint64) error {
		objects := memory.New()
		startBackup := func() {
			if err := claimDestination(t.Context(), task.System, objects, concurrentID); err != nil {
				t.Fatal(err)
			}
			if err := objects.Put(t.Context(), inventoryPrefix+"first", []byte{1}); err != nil {
				t.Fatal(err)
			}
		}
		return claimDestination(t.Context(), task.System, hookedStore{objects, startBackup}, sourceID)
	}
	if err := claimDuringBackup(sourceID); err != nil {
		t.Errorf("with a backup of the same cluster: err=%v, expected nil", err)
	}
	if err := claimDuringBackup(otherID); !series.HasCode(err, series.CodeInvalid) {
		t.Errorf("with a backup of another cluster: err=%v, expected the code %s", err, series.CodeInvalid)
	}
}

// slowPutStore calls beforePut at the start of each Put.
type slowPutStore struct {
	objectstore.Store
	beforePut func()
}

func (s slowPutStore) Put(ctx context.Context, name string, data []byte) error {
	s.beforePut()
	return s.Store.Put(ctx, name, data)
}

func TestExactlyOneOfTwoConcurrentClustersClaimsAnEmptyDestination(t *testing.T) {
	for delayedPutIndex := range 2 {
		objects, putCount := memory.New(), 0
		var secondError error
		claimSecond := func() {
			if putCount == delayedPutIndex {
				secondError = claimDestination(t.Context(), task.System, objects, 2)
			}
			putCount++
		}
		firstError := claimDestination(t.Context(), task.System, slowPutStore{objects, claimSecond}, 1)
		require.NotEqual(t, firstError == nil, secondError == nil, "delayedPutIndex=%d: %v, %v", delayedPutIndex, firstError, secondError)
		require.Equal(t, firstError == nil, claimDestination(t.Context(), task.System, objects, 1) == nil)
		require.Equal(t, secondError == nil, claimDestination(t.Context(), task.System, objects, 2) == nil)
	}
}

func TestDestinationThatTwoClustersHaveClaimedIsRefused(t *testing.T) {
	objects := memory.New()
	require.NoError(t, objects.Put(t.Context(), formatSourceName(1), []byte("\n")))
	require.NoError(t, objects.Put(t.Context(), formatSourceName(2), []byte("\n")))
	require.ErrorContains(t, claimDestination(t.Context(), task.System, objects, 1), "another cluster")
}

func TestBackupOfABackupAtTheSameURLHasANewClusterID(t *testing.T) {
	original := cluster.NewState(7, 1)
	first, err := readBackup(t.Context(), memory.New(), "file:///backup", original)
	require.NoError(t, err)
	second, err := readBackup(t.Context(), memory.New(), "file:///backup", first)
	require.NoError(t, err)
	require.NotContains(t, []uint64{original.ClusterID, first.ClusterID}, second.ClusterID)
}

func TestEmptyObjectCountsAsAbsent(t *testing.T) {
	objects := memory.New()
	for _, content := range []string{"", "\n"} {
		require.NoError(t, objects.Put(t.Context(), "object", []byte(content)))
		isPresent, err := hasObject(t.Context(), objects, "object")
		require.NoError(t, err)
		require.Equal(t, content != "", isPresent)
	}
}
