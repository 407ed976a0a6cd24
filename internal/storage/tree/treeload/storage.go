// Package treeload reads, checks, parses and caches the blobs of trees.
package treeload

import (
	"sync"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/workgroup"
)

// The limits of a walk.
const (
	MaxConcurrentRanges = 32
	// StreamsPerBatch is the number of streams whose blobs a flush stores together, and which share their reads.
	StreamsPerBatch = 64
)

// Storage is the object store, the cache and the settings that all operations on its trees share.
type Storage struct {
	Blobs blobio.Source
	// Cache is nil if the Executor is serial.
	Cache *Cache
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

func (s *Storage) PutCached(blob treeformat.Pointer, item CacheItem) {
	if s.Cache != nil {
		s.Cache.PutValue(blob, item.Value, int64(item.SizeBytes))
	}
}

// IsCached reports whether a load of blob would need no request.
func (s *Storage) IsCached(blob *treeformat.Pointer) bool {
	return !blob.IsStored() || s.getCachedValue(blob) != nil
}

// CachedBytes returns the approximate memory that the cache uses.
func (s *Storage) CachedBytes() int64 { return s.Cache.GetSizeBytes() }
