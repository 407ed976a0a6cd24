package httpapi

import (
	"strings"
	"sync"
	"time"
	"unique"

	"github.com/phasordb/phasordb/series"
)

const (
	maxCachedOwners = 200_000
	// An entry of an ownerCache expires after ownerIdleTimeout without a write.
	ownerIdleTimeout = 10 * time.Minute
)

// ownerCache has the InfluxDB organization that last wrote each stream through this server. It decides
// only while the tags cannot be read, as after a takeover without the object store. The zero value is empty.
type ownerCache struct {
	mutex  sync.Mutex
	owners map[series.StreamID]cachedOwner
	// buckets holds the last writer of each database, and the time at which it last differed from the previous one.
	buckets map[unique.Handle[string]]bucketUse
}

type cachedOwner struct {
	organization unique.Handle[string]
	writtenAt    time.Time
}

type bucketUse struct {
	organization unique.Handle[string]
	sharedAt     time.Time
}

// recordBuckets reports whether the database of one of streams has had writes of two organizations within ownerIdleTimeout.
func (c *ownerCache) recordBuckets(streams []series.Stream, organization string, conflictsWith func(owner string) bool) (isShared bool) {
	writer, now, previous := unique.Make(organization), time.Now(), ""
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buckets == nil || len(c.buckets) > maxCachedOwners {
		c.buckets = map[unique.Handle[string]]bucketUse{}
	}
	for _, stream := range streams {
		database, _, _ := strings.Cut(stream.Name, "/")
		if database == previous {
			continue
		}
		key := unique.Make(database)
		use, exists := c.buckets[key]
		if exists && conflictsWith(use.organization.Value()) {
			use.sharedAt = now
		}
		use.organization, previous = writer, database
		c.buckets[key], isShared = use, isShared || now.Sub(use.sharedAt) < ownerIdleTimeout
	}
	return isShared
}

func (c *ownerCache) ownsAll(organization string, ids []series.StreamID) bool {
	expected, cutoff := unique.Make(organization), time.Now().Add(-ownerIdleTimeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		if owner := c.owners[id]; owner.organization != expected || owner.writtenAt.Before(cutoff) {
			return false
		}
	}
	return true
}

func (c *ownerCache) recordOwner(id series.StreamID, organization string, isOwner bool) {
	owner := cachedOwner{unique.Make(organization), time.Now()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.owners == nil || len(c.owners) > maxCachedOwners {
		c.owners = map[series.StreamID]cachedOwner{}
	}
	if isOwner {
		c.owners[id] = owner
	} else if c.owners[id].organization == owner.organization {
		delete(c.owners, id)
	}
}
