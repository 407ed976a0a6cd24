package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	identityName  = "identity"
	identityMagic = "PHID"
)

// ErrIdentityMismatch means that a directory has the identity of another cluster or member.
var ErrIdentityMismatch = errors.New("identity mismatch")

// ReadDiskID returns the ID of the disk, or zero if it has none. It refuses the
// disk of another cluster or member.
func ReadDiskID(directory vfs.FS, id cluster.ReplicaID, clusterID uint64) (uint64, error) {
	var identity pb.DiskIdentity
	err := readEnvelope(directory, identityName, identityMagic, &identity)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("read the file %q: %w; if this is the replica's own directory, delete that file and start again", identityName, err)
	}
	stored := cluster.ReplicaID{Group: identity.Group, Member: int(identity.Member)}
	if stored != id || identity.ClusterId != clusterID {
		return 0, fmt.Errorf("%w: data directory belongs to replica %v of cluster %016x, expected replica %v of cluster %016x; "+
			"if the coordinators lost their disks, run 'phasordb restore'",
			ErrIdentityMismatch, stored, identity.ClusterId, id, clusterID)
	}
	return identity.DiskId, nil
}

// WriteDiskID stores diskID, which must already be registered. A stored ID that
// the config store lacks therefore always belongs to a superseded disk.
func WriteDiskID(directory vfs.FS, id cluster.ReplicaID, clusterID, diskID uint64) error {
	identity := &pb.DiskIdentity{ClusterId: clusterID, Group: id.Group, Member: uint32(id.Member), DiskId: diskID}
	return publishDurably(directory, identityName, segment.EncodeEnvelope(identityMagic, identity))
}

// RemoveDiskID lets a disk without data join another cluster.
func RemoveDiskID(directory vfs.FS) error {
	if err := directory.Remove(identityName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CheckTarget refuses a request for another disk or another generation. A
// request without a target is for any disk.
func (s *Store) CheckTarget(target *pb.ReplicaTarget) error {
	if target == nil || (target.DiskId == s.config.DiskID && target.Generation == s.generation) {
		return nil
	}
	return series.Errorf(series.CodeUnavailable, "replica %v is the disk %016x of generation %d, expected the disk %016x of generation %d",
		s.config.ID, s.config.DiskID, s.generation, target.DiskId, target.Generation)
}
