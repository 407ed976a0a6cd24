package store

import (
	"errors"
	"io/fs"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// candidateName is the file with the ID that a new disk proposes. It is removed before the disk serves.
const candidateName = "candidate"

// ReadCandidateID returns the proposed ID, or zero if the file is missing or damaged.
func ReadCandidateID(directory vfs.FS) (uint64, error) {
	var identity pb.DiskIdentity
	err := readEnvelope(directory, candidateName, identityMagic, &identity)
	if errors.Is(err, fs.ErrNotExist) || series.HasCode(err, series.CodeDataLoss) {
		return 0, nil
	}
	return identity.DiskId, err
}

// WriteCandidateID stores diskID before its registration.
func WriteCandidateID(directory vfs.FS, diskID uint64) error {
	data := segment.EncodeEnvelope(identityMagic, &pb.DiskIdentity{DiskId: diskID})
	return publishDurably(directory, candidateName, data)
}

// RemoveCandidateID removes the file, if it exists. Open makes that durable.
func RemoveCandidateID(directory vfs.FS) error {
	if err := directory.Remove(candidateName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
