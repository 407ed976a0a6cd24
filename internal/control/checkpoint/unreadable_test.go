package checkpoint

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

type unreadableStore struct{ objectstore.Store }

func (unreadableStore) ReadAt(context.Context, string, int64, int) ([]byte, error) {
	return nil, syscall.EIO
}

func TestSaveInHistoryReplacesAnUnreadableCheckpoint(t *testing.T) {
	objects := unreadableStore{memory.New()}
	require.NoError(t, SaveInHistory(t.Context(), objects, newWrittenState(1, 10)))
	err := SaveInHistory(t.Context(), objects, newWrittenState(1, 20))
	expectedfailure.RequireFailure(t, err, syscall.EIO.Error())
}
