package storeidentity

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	locationRecordingTimeout = 10 * time.Second
	// locationPrefix and a digest name an object whose content has no meaning.
	locationPrefix = "location-"
)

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

// checkMovedStore requires every object of the ranges and the snapshots, if the cluster has used only other locations.
// The objects alone cannot distinguish an interrupted copy that has the newest checkpoint from a damaged original.
// That check can take hours, so it continues between attempts.
func (c *Confirmation) checkMovedStore(ctx context.Context) (previousLocations []string, _ error) {
	if c.dependencies.LocationDigest == "" {
		return nil, nil
	}
	known, err := c.dependencies.Locations.ListStoreLocations(ctx)
	if err != nil || len(known) == 0 || slices.Contains(known, c.dependencies.LocationDigest) {
		return nil, err
	}
	if c.move == nil {
		c.move = &moveCheck{dependencies: c.dependencies, journal: c.journal}
	}
	return known, c.move.waitForResult(ctx)
}

// RecordLocation must follow a successful Attempt, in the same task.
func (c *Confirmation) RecordLocation(ctx context.Context) error {
	if c.dependencies.LocationDigest == "" {
		return nil
	}
	ctx, cancel := c.dependencies.Scheduler.WithTimeout(ctx, locationRecordingTimeout)
	defer cancel()
	known, err := c.dependencies.Locations.ListStoreLocations(ctx)
	if err == nil && (len(c.previousLocations) > 0 || !slices.Contains(known, c.dependencies.LocationDigest)) {
		err = c.dependencies.Locations.AddStoreLocation(ctx, c.dependencies.LocationDigest, c.previousLocations)
	}
	if err != nil {
		return err
	}
	if isUsed, err := IsUsedLocation(ctx, c.dependencies.Objects, c.dependencies.LocationDigest); isUsed || err != nil {
		return err
	}
	if err := c.dependencies.Objects.Put(ctx, locationPrefix+c.dependencies.LocationDigest, []byte{0}); err != nil || len(c.previousLocations) == 0 {
		return err
	}
	var obsolete []string
	for _, digest := range c.previousLocations {
		obsolete = append(obsolete, locationPrefix+digest)
	}
	return c.dependencies.Objects.Delete(ctx, obsolete)
}

// IsUsedLocation reports whether a node has confirmed objects at the location digest. Unlike the registry, that survives the loss of etcd.
func IsUsedLocation(ctx context.Context, objects objectstore.Store, digest string) (bool, error) {
	return hasObject(ctx, objects, locationPrefix+digest)
}
