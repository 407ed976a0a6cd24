package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedCreationOfAJournalBacksOff(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.configStore.refusesUpdates.Store(true)
		defer f.configStore.refusesUpdates.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := f.node.createJournal(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.InDelta(t, 25, f.configStore.refusedCount.Load(), 15)
	})
}
