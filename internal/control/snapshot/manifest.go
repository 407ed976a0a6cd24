package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// docs/internals/formats/snapshot.md specifies the objects of a snapshot.
const (
	// Prefix starts the name of each of them.
	Prefix          = "snapshots/"
	manifestVersion = 1
	// manifestHeaderBytes covers the version and the size of the whole manifest.
	manifestHeaderBytes = 5
)

// Roots holds the root of each range. That of a range without data is empty.
type Roots = [][]byte

// FormatPrefix returns the start of the names of all objects that belong to a snapshot.
func FormatPrefix(id series.SnapshotID) string { return Prefix + id.String() + "/" }

// ParseObjectName returns the snapshot to which an object belongs, or zero.
func ParseObjectName(name string) (id series.SnapshotID) {
	if _, err := fmt.Sscanf(name, Prefix+"%x/", (*uint64)(&id)); err != nil || !strings.HasPrefix(name, FormatPrefix(id)) {
		return 0
	}
	return id
}

// FormatManifestName returns the name of the object that holds the roots of a snapshot.
func FormatManifestName(id series.SnapshotID) string { return FormatPrefix(id) + "manifest" }

// WriteManifest stores the roots of a snapshot.
func WriteManifest(ctx context.Context, objects objectstore.Store, id series.SnapshotID, roots Roots) error {
	data := binary.AppendUvarint(make([]byte, manifestHeaderBytes), uint64(len(roots)))
	for _, root := range roots {
		data = wire.AppendBytes(data, root)
	}
	data[0] = manifestVersion
	binary.LittleEndian.PutUint32(data[1:], uint32(len(data)+wire.ChecksumBytes))
	return objects.Put(ctx, FormatManifestName(id), wire.AppendChecksum(data, 0))
}

// ReadManifest returns the roots of a snapshot. The error has series.CodeDataLoss if they are missing or corrupt.
func ReadManifest(ctx context.Context, objects objectstore.Store, id series.SnapshotID) (Roots, error) {
	name := FormatManifestName(id)
	data, err := objects.ReadAt(ctx, name, 0, manifestHeaderBytes)
	if err == nil {
		data, err = objects.ReadAt(objectstore.WithCheck(ctx, wire.HasChecksum), name, 0, int(binary.LittleEndian.Uint32(data[1:])))
	}
	if (err == nil && !wire.HasChecksum(data)) || errors.Is(err, objectstore.ErrOutOfRange) { // The size in the header can be damaged in only one store.
		data, err = objectstore.ReadWhole(objectstore.WithCheck(ctx, wire.HasChecksum), objects, name)
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrOutOfRange) {
		return nil, series.Errorf(series.CodeDataLoss, "read object %q: %w", name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %q: %w", name, err)
	}
	decoder := wire.NewCheckedDecoder(data, manifestVersion)
	decoder.ReadUint32()
	roots := make(Roots, decoder.ReadCount(1))
	for index := range roots {
		roots[index] = decoder.ReadBytes()
	}
	if err := decoder.Finish(); err != nil {
		return nil, series.Errorf(series.CodeDataLoss, "parse object %q: %w", name, err)
	}
	return roots, nil
}
