package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullCacheKeepsTheLatestEvent(t *testing.T) {
	const itemCount, itemBytes, limitBytes = 1000, 1000, 3 << 20
	type itemKey struct{ event, offset int }
	cache := NewCache[itemKey, any](limitBytes)
	readEvent := func(event int) (hitCount int) {
		for offset := range itemCount {
			key := itemKey{event, offset}
			if value := cache.GetValue(key); value == nil {
				cache.PutValue(key, key, itemBytes)
			} else if hitCount++; value != key {
				t.Fatalf("GetValue(%v) returned %v", key, value)
			}
		}
		return hitCount
	}
	for event := range 10 {
		require.Zero(t, readEvent(event))
		for range 3 {
			require.Equal(t, itemCount, readEvent(event))
		}
		require.LessOrEqual(t, cache.GetSizeBytes(), int64(limitBytes))
	}
	cache.PutValue(itemKey{}, nil, limitBytes)
	require.Equal(t, itemCount, readEvent(9), "an item above the limit evicts nothing")
	cache.RemoveValue(itemKey{9, 0})
	require.Equal(t, itemCount-1, readEvent(9))
}
