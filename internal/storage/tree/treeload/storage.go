// Package treeload reads, checks, parses and caches the blobs of trees.
package treeload

import (
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/workgroup"
)

// cacheItemOverheadBytes is the memory of a cache item apart from its value.
const cacheItemOverheadBytes = 192

// The limits of a flush and of a walk.
const (
	MaxConcurrentRanges = 32
	// StreamsPerBatch bounds the nodes that a range holds in memory.
	StreamsPerBatch = 64
)

// Storage is the object store, the cache and the settings that all operations on its trees share.
type Storage struct {
	Blobs blobio.Source
	// Cache is nil if the Executor is serial.
	Cache *otter.Cache[treeformat.Pointer, CacheItem]
	// RunningReads has the catalogs and metadata lists that queries are reading, by their pointers. It is nil without Cache.
	RunningReads *sync.Map
	Shape        treeformat.Shape
	Scheduler    task.Scheduler
	Executor     workgroup.Executor
	// MaxPassPoints bounds the memory in which a cursor merges overlapping chunks.
	MaxPassPoints int
	// MaxGroupBytes bounds the memory for one level of the trees that a query traverses together.
	MaxGroupBytes int
}

// CacheItem is the parsed form of a blob.
type CacheItem struct {
	Value     any
	SizeBytes int
}

// NewCache returns a cache for at most cacheBytes of parsed blobs.
func NewCache(cacheBytes int64) *otter.Cache[treeformat.Pointer, CacheItem] {
	return otter.Must(&otter.Options[treeformat.Pointer, CacheItem]{
		MaximumWeight: uint64(max(cacheBytes, 1)),
		Weigher: func(_ treeformat.Pointer, item CacheItem) uint32 {
			return uint32(item.SizeBytes + cacheItemOverheadBytes)
		},
	})
}

func (s *Storage) PutCached(blob treeformat.Pointer, item CacheItem) {
	if s.Cache != nil {
		s.Cache.Set(blob, item)
	}
}

// CachedBytes returns the approximate memory that the cache uses.
func (s *Storage) CachedBytes() int64 { return int64(s.Cache.WeightedSize()) }
