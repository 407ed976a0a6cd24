package client

import (
	"sync"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/series"
)

// layoutOverheadBytes is the memory of a cached layout besides the metadata of its stream.
const layoutOverheadBytes = 256

const minLayoutCacheBytes = 64 << 20

// layoutCache keeps the layouts of single streams, so that a connection defines each of them once.
type layoutCache struct {
	rangeCount int
	limitBytes int64

	mutex     sync.Mutex
	layouts   map[series.StreamID]*producer.Layout
	sizeBytes int64
}

func newLayoutCache(rangeCount int, limitBytes int64) *layoutCache {
	return &layoutCache{rangeCount: rangeCount, limitBytes: max(limitBytes, minLayoutCacheBytes),
		layouts: map[series.StreamID]*producer.Layout{}}
}

// getLayout returns the layout that has stream as its only column.
func (c *layoutCache) getLayout(stream series.Stream) *producer.Layout {
	c.mutex.Lock()
	layout := c.layouts[stream.ID]
	c.mutex.Unlock()
	if layout != nil && layout.HasMetadata(0, stream) {
		return layout
	}
	layout = producer.NewLayout([]series.Stream{stream}, c.rangeCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sizeBytes >= c.limitBytes {
		clear(c.layouts)
		c.sizeBytes = 0
	}
	c.sizeBytes += layoutOverheadBytes + record.MeasureMetadata(stream.Name, stream.Tags)
	c.layouts[stream.ID] = layout
	return layout
}
