package client

import (
	"sync"

	"github.com/phasordb/phasordb/internal/writequeue"
	"github.com/phasordb/phasordb/series"
)

const maxCachedLayouts = 1 << 20

// layoutCache keeps the layouts of single streams, so that a connection defines each of them once.
type layoutCache struct {
	rangeCount int

	mutex   sync.Mutex
	layouts map[series.StreamID]*writequeue.Layout
}

func newLayoutCache(rangeCount int) *layoutCache {
	return &layoutCache{rangeCount: rangeCount, layouts: map[series.StreamID]*writequeue.Layout{}}
}

// getLayout returns the layout that has stream as its only column.
func (c *layoutCache) getLayout(stream series.Stream) *writequeue.Layout {
	c.mutex.Lock()
	layout := c.layouts[stream.ID]
	c.mutex.Unlock()
	if layout != nil && layout.HasMetadata(0, stream) {
		return layout
	}
	layout = writequeue.NewLayout([]series.Stream{stream}, c.rangeCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.layouts) >= maxCachedLayouts {
		clear(c.layouts)
	}
	c.layouts[stream.ID] = layout
	return layout
}
