package metered

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

func TestMetrics(t *testing.T) {
	for _, vector := range []*prometheus.CounterVec{requestCounts, errorCounts, byteCounts} {
		vector.Reset()
	}
	ctx, objects := t.Context(), Wrap(memory.New(), "north")
	expired, cancel := context.WithDeadline(ctx, time.Time{})
	defer cancel()
	require.NoError(t, objects.Put(ctx, "a", []byte("12345")))
	require.ErrorIs(t, objects.PutIfAbsent(ctx, "a", []byte("6")), objectstore.ErrExists)
	require.Error(t, objects.Put(expired, "b", []byte("7")))
	_, err := objects.ReadAt(ctx, "a", 1, 3)
	require.NoError(t, err)
	_, err = objects.ReadAt(ctx, "b", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	for _, err := range objects.List(expired, "") {
		require.Error(t, err)
	}
	require.NoError(t, objects.Delete(ctx, []string{"a"}))

	for operation, expected := range map[string][]float64{"put": {3, 1, 5}, "read": {2, 0, 3}, "list": {1, 1, 0}, "delete": {1, 0, 0}} {
		var actual []float64
		for _, vector := range []*prometheus.CounterVec{requestCounts, errorCounts, byteCounts} {
			var metric model.Metric
			require.NoError(t, vector.WithLabelValues("north", operation).Write(&metric))
			actual = append(actual, metric.GetCounter().GetValue())
		}
		require.Equal(t, expected, actual, "requests, errors and bytes of operation %s", operation)
	}
}
