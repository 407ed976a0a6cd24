package lineage

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// IncludesWriters reports whether later has every transaction of earlier. It serves a copy that has no other records to compare.
func IncludesWriters(later, earlier cluster.VersionVector) bool {
	return findMissingRevision(later, earlier) == 0
}

// mayHaveRemovedNewestWriter reports whether later cannot show that it has the newest transaction of earlier, because that precedes its horizon.
func mayHaveRemovedNewestWriter(later, earlier cluster.VersionVector) bool {
	if len(earlier) == 0 {
		return false
	}
	newestRevision := slices.Max(slices.Collect(maps.Values(earlier)))
	for writer, revision := range earlier {
		if revision == newestRevision && later[writer] >= revision {
			return false
		}
	}
	return newestRevision < later.ComputeHorizon()
}

// findMissingRevision returns the newest transaction of earlier that later lacks, or zero.
func findMissingRevision(later, earlier cluster.VersionVector) (missingRevision int64) {
	horizon := later.ComputeHorizon()
	for writer, earlierRevision := range earlier {
		revision, isRetained := later[writer]
		mayBeRemoved := !isRetained && earlierRevision < horizon
		if revision < earlierRevision && !mayBeRemoved {
			missingRevision = max(missingRevision, earlierRevision)
		}
	}
	return missingRevision
}

// ProvesDescent reports whether the version vectors alone show that later, of the same generation, has every transaction of earlier.
func ProvesDescent(later, earlier cluster.VersionVector) bool {
	return len(earlier) > 0 && IncludesWriters(later, earlier) && !mayHaveRemovedNewestWriter(later, earlier)
}
