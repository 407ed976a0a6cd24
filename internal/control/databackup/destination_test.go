package databackup

import (
	"context"
	"iter"
	"testing"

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
			if err := claimDestination(t.Context(), objects, concurrentID); err != nil {
				t.Fatal(err)
			}
			if err := objects.Put(t.Context(), inventoryPrefix+"first", []byte{1}); err != nil {
				t.Fatal(err)
			}
		}
		return claimDestination(t.Context(), hookedStore{objects, startBackup}, sourceID)
	}
	if err := claimDuringBackup(sourceID); err != nil {
		t.Errorf("with a backup of the same cluster: err=%v, expected nil", err)
	}
	if err := claimDuringBackup(otherID); !series.HasCode(err, series.CodeInvalid) {
		t.Errorf("with a backup of another cluster: err=%v, expected the code %s", err, series.CodeInvalid)
	}
}
