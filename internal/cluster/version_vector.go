package cluster

import (
	"maps"
	"slices"
)

// MaxWriterCount is the number of the most recent writers that a VersionVector retains.
const MaxWriterCount = 2048

// WriterID identifies a sequence of config store transactions of one process. IDs are random.
type WriterID uint64

// VersionVector has the revision of the last transaction of each writer.
//
// Invariant: a transaction commits only in a history that has the previous transaction of its writer. A state
// therefore has every change of another state if no writer has a lower revision in it. A rollback of etcd
// cannot imitate that, however far it advances. journal/decisions/config-store-restore.md has the alternatives.
type VersionVector map[WriterID]int64

// ComputeHorizon returns the revision below which a writer may be removed.
func (v VersionVector) ComputeHorizon() int64 {
	if len(v) < MaxWriterCount {
		return 0
	}
	return slices.Sorted(maps.Values(v))[len(v)-MaxWriterCount]
}
