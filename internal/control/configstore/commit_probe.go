package configstore

import (
	"context"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// ProbeCommit returns once a write has passed through etcd's log. It changes no key, and creates no revision.
func (s *Store) ProbeCommit(ctx context.Context) error {
	// A full etcd accepts deletions, but refuses a request with a Put even if its condition fails.
	const absentKey = clusterKey + "/probe"
	skippedPut := etcd.Transaction{
		If:   []etcd.Comparison{{Kind: etcd.ModRevisionAtLeast, Key: absentKey, Revision: 1}},
		Then: []etcd.Operation{{Kind: etcd.Put, Key: absentKey}},
	}
	return s.pool.retryAdvisory(ctx, "probe the config store", func(ctx context.Context, member etcd.Member) error {
		_, err := member.Commit(ctx, skippedPut)
		return err
	})
}
