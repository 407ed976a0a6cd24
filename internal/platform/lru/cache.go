// Package lru is a cache with a limit in bytes.
package lru

import (
	"container/list"
	"sync"
)

// itemOverheadBytes is the memory of an item apart from its value.
const itemOverheadBytes = 192

// Cache keeps the most recently used values. It is safe for concurrent use.
//
// It admits every item. A policy that compares frequencies refuses a new event once earlier ones fill the cache. See journal/decisions/read-tuning.md.
type Cache[Key comparable, Value any] struct {
	limitBytes int64

	mutex     sync.Mutex
	sizeBytes int64
	elements  map[Key]*list.Element
	// items has an *item for each of elements, from the most recently used.
	items list.List
}

type item[Key comparable, Value any] struct {
	key       Key
	value     Value
	sizeBytes int64
}

// NewCache returns a cache for at most limitBytes.
func NewCache[Key comparable, Value any](limitBytes int64) *Cache[Key, Value] {
	return &Cache[Key, Value]{limitBytes: limitBytes, elements: map[Key]*list.Element{}}
}

// GetValue returns the zero value if key is not cached.
func (c *Cache[Key, Value]) GetValue(key Key) (value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return value
	}
	c.items.MoveToFront(element)
	return element.Value.(*item[Key, Value]).value
}

// PutValue replaces the value of key. It only removes the previous one if sizeBytes exceeds the limit.
func (c *Cache[Key, Value]) PutValue(key Key, value Value, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeElement(c.elements[key])
	if sizeBytes += itemOverheadBytes; sizeBytes > c.limitBytes {
		return
	}
	c.elements[key] = c.items.PushFront(&item[Key, Value]{key, value, sizeBytes})
	for c.sizeBytes += sizeBytes; c.sizeBytes > c.limitBytes; {
		c.removeElement(c.items.Back())
	}
}

// RemoveValue has no effect if key is not cached.
func (c *Cache[Key, Value]) RemoveValue(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeElement(c.elements[key])
}

func (c *Cache[Key, Value]) removeElement(element *list.Element) {
	if element == nil {
		return
	}
	removed := c.items.Remove(element).(*item[Key, Value])
	delete(c.elements, removed.key)
	c.sizeBytes -= removed.sizeBytes
}

// GetSizeBytes returns the approximate memory of the items.
func (c *Cache[Key, Value]) GetSizeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}
