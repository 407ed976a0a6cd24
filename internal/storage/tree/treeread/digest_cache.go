package treeread

import (
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// maxCachedDigests bounds a DigestCache to about 2 MiB. It omits the long time columns, which are irregular.
const (
	maxCachedDigests     = 8192
	maxCachedPrefixBytes = 160
)

// DigestCache has the digests of recent leaves, because the streams of a device have the same times.
type DigestCache struct {
	mutex   sync.Mutex
	digests map[series.Interval]cachedDigest // By the first and the last time.
}

type cachedDigest struct {
	timePrefix []byte
	digest     summary.TimeDigest
}

// ComputeLeafDigest returns Summary.TimeDigest, which is 0 for a damaged block.
func (c *DigestCache) ComputeLeafDigest(leaf *summary.Summary, block []byte) (digest summary.TimeDigest) {
	key, block := series.Interval{Start: leaf.First, End: leaf.Last}, multirun.GetPreferredBlock(block)
	c.mutex.Lock()
	cached := c.digests[key]
	c.mutex.Unlock()
	if codec.HasTimePrefix(block, cached.timePrefix) {
		return cached.digest
	}
	prefix, err := codec.VisitTimesWithPrefix(block, func(times []int64) { digest = summary.ComputeTimeDigest(times) })
	if err == nil && len(prefix) <= maxCachedPrefixBytes {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if len(c.digests)%maxCachedDigests == 0 {
			c.digests = map[series.Interval]cachedDigest{}
		}
		c.digests[key] = cachedDigest{slices.Clone(prefix), digest}
	}
	return digest
}
