// Package diskid stores the ID that binds a replica's directory to one member of one cluster.
package diskid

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

// ErrMismatch means that a directory has the identity of another cluster or member.
var ErrMismatch = errors.New("identity mismatch")

// Read returns the ID of the disk, or zero if it has none. It refuses the
// disk of another cluster or member.
func Read(directory vfs.FS, id cluster.ReplicaID, clusterID uint64) (uint64, error) {
	identity, err := readIdentity(directory, id, clusterID)
	return identity.GetDiskId(), err
}

// readIdentity returns an empty identity if the disk has none.
func readIdentity(directory vfs.FS, id cluster.ReplicaID, clusterID uint64) (*pb.DiskIdentity, error) {
	var identity pb.DiskIdentity
	err := segment.ReadEnvelopeFile(directory, identityName, identityMagic, &identity)
	if errors.Is(err, fs.ErrNotExist) {
		return &identity, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the file %q: %w; if this is the replica's own directory, delete that file and start again", identityName, err)
	}
	stored := cluster.ReplicaID{Group: identity.Group, Member: int(identity.Member)}
	if stored != id || identity.ClusterId != clusterID {
		return nil, fmt.Errorf("%w: data directory belongs to replica %v of cluster %016x, expected replica %v of cluster %016x; "+
			"if the coordinators lost their disks, run 'phasordb restore'",
			ErrMismatch, stored, identity.ClusterId, id, clusterID)
	}
	return &identity, nil
}

// Write stores diskID, which must already be registered. A stored ID that
// the config store lacks therefore always belongs to a superseded disk.
func Write(directory vfs.FS, id cluster.ReplicaID, clusterID, diskID uint64) error {
	return writeIdentity(directory, id, clusterID, diskID, nil)
}

// WriteRebuilt records that the disk diskID has caught up at state.
func WriteRebuilt(directory vfs.FS, id cluster.ReplicaID, diskID uint64, state *cluster.State) error {
	rebuiltAt := &pb.StateVersion{ClusterId: state.ClusterID, Generation: state.Generation, Revision: state.Revision}
	return writeIdentity(directory, id, state.ClusterID, diskID, rebuiltAt)
}

// InspectIdentity returns the ID of the disk, and the state that WriteRebuilt has recorded for it, or nil.
// The ID is zero if it is missing, damaged, or of another cluster or member. An I/O error shows none of that.
func InspectIdentity(directory vfs.FS, id cluster.ReplicaID, clusterID uint64) (diskID uint64, rebuiltAt *pb.StateVersion, _ error) {
	identity, err := readIdentity(directory, id, clusterID)
	if errors.Is(err, ErrMismatch) || series.HasCode(err, series.CodeDataLoss) {
		return 0, nil, nil
	}
	return identity.GetDiskId(), identity.GetRebuiltAt(), err
}

func writeIdentity(directory vfs.FS, id cluster.ReplicaID, clusterID, diskID uint64, rebuiltAt *pb.StateVersion) error {
	identity := &pb.DiskIdentity{ClusterId: clusterID, Group: id.Group, Member: uint32(id.Member), DiskId: diskID, RebuiltAt: rebuiltAt}
	return vfs.PublishDurably(directory, identityName, segment.EncodeEnvelope(identityMagic, identity))
}

// Remove lets a disk without data join another cluster.
func Remove(directory vfs.FS) error {
	if err := directory.Remove(identityName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
