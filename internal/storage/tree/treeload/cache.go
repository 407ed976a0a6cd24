package treeload

import (
	"github.com/phasordb/phasordb/internal/platform/lru"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// CacheItem is the parsed form of a blob.
type CacheItem struct {
	Value     any
	SizeBytes int
}

// Cache keeps the most recently used blobs.
type Cache = lru.Cache[treeformat.Pointer, any]

// NewCache returns a cache for at most cacheBytes of parsed blobs.
func NewCache(cacheBytes int64) *Cache { return lru.NewCache[treeformat.Pointer, any](cacheBytes) }
