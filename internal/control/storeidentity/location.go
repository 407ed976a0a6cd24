package storeidentity

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const locationRecordingTimeout = 10 * time.Second

// LocationRegistry is the part of *configstore.Store that holds results of DigestLocation.
type LocationRegistry interface {
	ListStoreLocations(context.Context) (digests []string, _ error)
	AddStoreLocation(ctx context.Context, digest string, obsolete []string) error
}

// DigestLocation returns a digest of the parts of storeURL that select the objects.
func DigestLocation(storeURL string) string {
	if parsed, err := url.Parse(storeURL); err == nil {
		storeURL = path.Join(parsed.Scheme, parsed.Host, parsed.Path) + "?" + parsed.Query().Get("endpoint")
	}
	digest := sha256.Sum256([]byte(storeURL))
	return hex.EncodeToString(digest[:8])
}

// checkMovedStore requires every object of the ranges and the snapshots in each synchronized store at a location that the cluster has not used.
// The objects alone cannot distinguish an interrupted copy that has the newest checkpoint from a damaged original.
// That check can take hours, so it continues between attempts.
func (c *Confirmation) checkMovedStore(ctx context.Context) (previousLocations []string, _ error) {
	members := c.listLocatedMembers()
	if len(members) == 0 {
		return nil, nil
	}
	known, err := c.dependencies.Locations.ListStoreLocations(ctx)
	if err != nil || len(known) == 0 {
		return nil, err
	}
	for _, member := range members {
		if slices.Contains(known, member.LocationDigest) {
			continue
		}
		if c.moves[member] == nil {
			c.moves[member] = &moveCheck{dependencies: c.dependencies, journal: c.journal, objects: member}
		}
		if err := c.moves[member].waitForResult(ctx); err != nil {
			return nil, err
		}
		previousLocations = slices.DeleteFunc(slices.Clone(known), func(digest string) bool {
			return slices.ContainsFunc(c.dependencies.Stores.ListMembers(), func(other *storeset.Member) bool { return other.LocationDigest == digest })
		})
	}
	return previousLocations, nil
}

// listLocatedMembers returns the synchronized stores that have a URL.
func (c *Confirmation) listLocatedMembers() (members []*storeset.Member) {
	for _, store := range c.dependencies.Stores.SelectStores(cluster.StoreSynchronized) {
		if member := c.dependencies.Stores.FindMember(store.Name); member != nil && member.LocationDigest != "" {
			members = append(members, member)
		}
	}
	return members
}

// RecordLocation must follow a successful Attempt, in the same task.
func (c *Confirmation) RecordLocation(ctx context.Context) (err error) {
	for _, member := range c.listLocatedMembers() {
		recordingContext, cancel := c.dependencies.Scheduler.WithTimeout(ctx, locationRecordingTimeout)
		err = errors.Join(err, RecordLocation(recordingContext, c.dependencies.Locations, c.dependencies.ConfigStore.Snapshot(), member, c.previousLocations))
		cancel()
	}
	return err
}

// RecordLocation records that member is complete at its location, and that the cluster no longer uses previousLocations.
func RecordLocation(ctx context.Context, locations LocationRegistry, state *cluster.State, member *storeset.Member, previousLocations []string) error {
	if member.LocationDigest == "" {
		return nil
	}
	known, err := locations.ListStoreLocations(ctx)
	if err == nil && (len(previousLocations) > 0 || !slices.Contains(known, member.LocationDigest)) {
		err = locations.AddStoreLocation(ctx, member.LocationDigest, previousLocations)
	}
	if err != nil {
		return err
	}
	if isUsed, err := IsUsedLocation(ctx, member, member.LocationDigest); isUsed || err != nil {
		return err
	}
	// Two nodes also confirm each other on an empty volume, for which the object would then vouch.
	if err := member.CheckHead(ctx, state, 0); err != nil {
		return err
	}
	if err := member.Put(ctx, storeset.LocationPrefix+member.LocationDigest, []byte{0}); err != nil || len(previousLocations) == 0 {
		return err
	}
	var obsolete []string
	for _, digest := range previousLocations {
		obsolete = append(obsolete, storeset.LocationPrefix+digest)
	}
	return member.Delete(ctx, obsolete)
}

// IsUsedLocation reports whether a node has confirmed objects at the location digest. Unlike the registry, that survives the loss of etcd.
func IsUsedLocation(ctx context.Context, objects objectstore.Store, digest string) (bool, error) {
	return objectstore.HasObject(ctx, objects, storeset.LocationPrefix+digest)
}
