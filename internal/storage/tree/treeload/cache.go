package treeload

import (
	"container/list"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// cacheItemOverheadBytes is the memory of a cache item apart from its value.
const cacheItemOverheadBytes = 192

// CacheItem is the parsed form of a blob.
type CacheItem struct {
	Value     any
	SizeBytes int
}

// Cache keeps the most recently used blobs. It is safe for concurrent use.
//
// It admits every item. A policy that compares frequencies refuses a new event once earlier ones fill the cache. See journal/decisions/read-tuning.md.
type Cache struct {
	limitBytes int64

	mutex     sync.Mutex
	sizeBytes int64
	elements  map[treeformat.Pointer]*list.Element
	// entries has a *cacheEntry for each of elements, from the most recently used.
	entries list.List
}

type cacheEntry struct {
	CacheItem
	key treeformat.Pointer
}

// NewCache returns a cache for at most cacheBytes of parsed blobs.
func NewCache(cacheBytes int64) *Cache {
	return &Cache{limitBytes: cacheBytes, elements: map[treeformat.Pointer]*list.Element{}}
}

// getValue returns nil if key is not cached.
func (c *Cache) getValue(key *treeformat.Pointer) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[*key]
	if element == nil {
		return nil
	}
	c.entries.MoveToFront(element)
	return element.Value.(*cacheEntry).Value
}

func (c *Cache) putItem(key treeformat.Pointer, item CacheItem) {
	if item.SizeBytes += cacheItemOverheadBytes; int64(item.SizeBytes) > c.limitBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced := c.elements[key]; replaced != nil {
		c.removeElement(replaced)
	}
	c.elements[key] = c.entries.PushFront(&cacheEntry{item, key})
	for c.sizeBytes += int64(item.SizeBytes); c.sizeBytes > c.limitBytes; {
		c.removeElement(c.entries.Back())
	}
}

func (c *Cache) removeElement(element *list.Element) {
	entry := c.entries.Remove(element).(*cacheEntry)
	delete(c.elements, entry.key)
	c.sizeBytes -= int64(entry.SizeBytes)
}

func (c *Cache) getSizeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}
