package transport

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

func TestOnlyLargeCallsAreRefusedWithoutMemory(t *testing.T) {
	pool := budget.NewPool(task.System, budget.Config{})
	require.NoError(t, pool.NewLease(nil).Grow(t.Context(), 1))
	for sizeBytes, isRefused := range map[int]bool{budget.MinBufferBytes: false, maxPublicRequestBytes: true} {
		source := io.NopCloser(bytes.NewReader(make([]byte, sizeBytes)))
		_, err := io.ReadAll(&meteredBody{ReadCloser: source, ctx: t.Context(), lease: pool.NewLease(nil)})
		require.Equal(t, isRefused, series.HasCode(err, series.CodeOverloaded), "sizeBytes=%d err=%v", sizeBytes, err)
	}
}
