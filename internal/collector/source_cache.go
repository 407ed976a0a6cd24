package collector

import (
	"slices"
	"sync"
)

// maxSourcesPerDevice bounds the cache if a device changes its configuration without end, as with a location from a GPS receiver.
const maxSourcesPerDevice = 4

// sourceCache holds the last sources of each device that were opened. It is safe for concurrent use.
type sourceCache struct {
	mutex   sync.Mutex
	sources map[string]openSource
	// keys holds the keys of sources by device name, oldest first.
	keys map[string][]string
}

func newSourceCache() *sourceCache {
	return &sourceCache{sources: map[string]openSource{}, keys: map[string][]string{}}
}

func (c *sourceCache) getSource(encoded string) (source openSource, isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	source, isOpen = c.sources[encoded]
	return source, isOpen
}

func (c *sourceCache) addSource(encoded string, source openSource) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys := c.keys[source.deviceName]
	if len(keys) == maxSourcesPerDevice {
		delete(c.sources, keys[0])
		keys = slices.Delete(keys, 0, 1)
	}
	c.sources[encoded], c.keys[source.deviceName] = source, append(keys, encoded)
}
