package databackup

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// verifyCopy fails unless destination has an intact copy of each blob that roots[i] reaches and bases[i] does not.
// It copies a damaged object once more, because that can remain from a failed backup, whose source was repaired since.
func (s *Service) verifyCopy(ctx context.Context, destination objectstore.Store, roots, bases [][]byte) error {
	sourceTrees, copiedTrees := s.NewTreeStore(s.Objects), s.NewTreeStore(destination)
	isCopiedAgain := map[string]bool{}
	for {
		damages, err := copiedTrees.FindDamagedObjects(ctx, roots, bases)
		if err != nil || len(damages) == 0 {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(damages)) {
			if isCopiedAgain[name] {
				return series.AsError(damages[name]).WithPrefix("the backup was not replaced, because its copy is damaged; run 'phasordb verify'")
			}
			isCopiedAgain[name] = true
			data, err := sourceTrees.ReadObject(ctx, name)
			if err != nil {
				return err
			}
			if err := destination.Put(ctx, name, data); err != nil {
				return err
			}
		}
	}
}
