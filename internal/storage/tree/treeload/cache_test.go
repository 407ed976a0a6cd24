package treeload

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

func TestFullCacheKeepsTheLatestEvent(t *testing.T) {
	const itemCount, itemBytes, limitBytes = 1000, 1000, 3 << 20
	cache := NewCache(limitBytes)
	readEvent := func(object string) (hitCount int) {
		for offset := range uint32(itemCount) {
			key := treeformat.Pointer{Object: object, Offset: offset}
			if value := cache.getValue(&key); value == nil {
				cache.putItem(key, CacheItem{key, itemBytes})
			} else if hitCount++; value != key {
				t.Fatalf("getValue(%v) returned %v", key, value)
			}
		}
		return hitCount
	}
	for event := range 10 {
		require.Zero(t, readEvent(fmt.Sprint(event)))
		for range 3 {
			require.Equal(t, itemCount, readEvent(fmt.Sprint(event)))
		}
		require.LessOrEqual(t, cache.getSizeBytes(), int64(limitBytes))
	}
	cache.putItem(treeformat.Pointer{}, CacheItem{SizeBytes: limitBytes})
	require.Equal(t, itemCount, readEvent("9"), "an item above the limit evicts nothing")
}
