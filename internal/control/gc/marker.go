package gc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// A marker is an object that names a cluster that uses the store, and holds the
// config store revision of its latest collection.
const (
	markerPrefix     = "clusters/"
	markerVersion    = 1
	markerBytes      = 1 + 8 + wire.ChecksumBytes
	markerNameLength = len(markerPrefix) + 16
	// generationMarkerNameLength includes a hyphen and the generation.
	generationMarkerNameLength = markerNameLength + 17
	// restoredMarker belongs to no cluster, so it suspends collection until it is deleted.
	restoredMarker = checkpoint.SuspensionMarker
)

// ErrSuspended means that the config store may not know every root in the
// object store, so that nothing can be proven unreachable.
var ErrSuspended = errors.New("garbage collection is suspended")

func formatMarkerName(clusterID uint64) string {
	return fmt.Sprintf("%s%016x", markerPrefix, clusterID)
}

// selectMarkerName gives each restored generation its own marker. Revisions of different generations are
// not comparable, and a collector of an earlier one can write its marker after RecordRestore.
func selectMarkerName(state *cluster.State) string {
	if state.Generation == 0 {
		return formatMarkerName(state.ClusterID)
	}
	return fmt.Sprintf("%s-%016x", formatMarkerName(state.ClusterID), state.Generation)
}

// RecordRestore prepares the markers for a restored config store, whose revisions
// start again. If the restored state may lack data, it suspends collection.
func RecordRestore(ctx context.Context, objects objectstore.Store, clusterID uint64, mayLackData bool) error {
	if mayLackData {
		if err := objects.Put(ctx, restoredMarker, []byte{markerVersion}); err != nil {
			return err
		}
	}
	return objects.Delete(ctx, []string{formatMarkerName(clusterID)})
}

// claimStore fails if another cluster uses the object store, or if the config
// store is older than an earlier collection. It updates the marker with the
// result of readState, which must be linearizable.
func (c *Collector) claimStore(ctx context.Context, readState func(context.Context) (*cluster.State, error)) error {
	snapshot := c.cluster.Snapshot()
	ownName := selectMarkerName(snapshot)
	var foreignName string
	var revision uint64
	for info, err := range c.objects.List(ctx, markerPrefix) {
		switch {
		case err != nil:
			return err
		case info.Name == ownName:
			if revision, err = c.readMarker(ctx, info); err != nil {
				return err
			}
		case strings.HasPrefix(info.Name, formatMarkerName(snapshot.ClusterID)):
			// It belongs to another generation. The checkpoints fence the collectors of the earlier one.
		case len(info.Name) == markerNameLength, len(info.Name) == generationMarkerNameLength, info.Name == restoredMarker:
			foreignName = info.Name
		}
	}
	state, err := readState(ctx) // After the marker, which another collector may just have written.
	if err != nil {
		return err
	}
	marker := wire.AppendChecksum(binary.LittleEndian.AppendUint64([]byte{markerVersion}, uint64(state.Revision)), 0)
	if uint64(state.Revision) < revision {
		if err := c.objects.Put(ctx, restoredMarker, marker); err != nil {
			return err
		}
		foreignName = restoredMarker
	}
	if uint64(state.Revision) != revision {
		if err := c.objects.Put(ctx, ownName, marker); err != nil {
			return err
		}
	}
	if foreignName != "" {
		return newSuspensionError(foreignName)
	}
	return nil
}

func newSuspensionError(name string) error {
	return fmt.Errorf("%w: object %q shows that the store holds data that this config store does not know; delete that object to give the data up", ErrSuspended, name)
}

// saveState passes state to Config.BeforeDelete. The checkpoint that this saves or finds can have suspended the collection.
func (c *Collector) saveState(ctx context.Context, state *cluster.State) error {
	if c.config.BeforeDelete == nil {
		return nil
	}
	if err := c.config.BeforeDelete(ctx, state); err != nil {
		return err
	}
	infos, err := objectstore.ListAll(ctx, c.objects, restoredMarker) // Unlike a read, it passes over a store that leaves.
	if slices.ContainsFunc(infos, func(info objectstore.ObjectInfo) bool { return info.Name == restoredMarker }) {
		return newSuspensionError(restoredMarker)
	}
	return err
}

// readMarker returns the revision of a marker.
func (c *Collector) readMarker(ctx context.Context, info objectstore.ObjectInfo) (uint64, error) {
	// Of several object stores, one with an intact copy answers. The listed size can be that of a damaged one.
	data, err := c.objects.ReadAt(objectstore.WithCheck(ctx, wire.HasChecksum), info.Name, 0, markerBytes)
	if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) {
		return 0, err
	}
	decoder := wire.NewCheckedDecoder(data, markerVersion)
	revision := decoder.ReadUint64()
	if err := decoder.Finish(); err != nil {
		return 0, fmt.Errorf("%w: object %q is corrupt: %w", ErrSuspended, info.Name, err)
	}
	return revision, nil
}
