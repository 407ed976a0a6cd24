package configstore

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// ErrUnsupportedVersion means that a state is intact, and needs another release of the program.
var ErrUnsupportedVersion = errors.New("use a release that supports that version")

// RaiseFormatVersion sets the format version of a loaded Store's cluster, unless that is
// at least version. It is one transaction, so a caller that crashes can repeat it.
func (s *Store) RaiseFormatVersion(ctx context.Context, version cluster.FormatVersion) error {
	for {
		state := s.Snapshot()
		if state.Permits(version) {
			return nil
		}
		raised := *state
		raised.FormatVersion = version
		change := etcd.Transaction{Then: []etcd.Operation{makePut(clusterKey, encodeClusterConfig(&raised))}}
		if err := s.commitRequest(ctx, state, []etcd.Transaction{change}); err != nil {
			return err
		}
	}
}
