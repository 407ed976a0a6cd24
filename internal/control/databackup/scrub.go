package databackup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

const (
	// A backup reads minScrubBytes of the destination, or scrubFactor times what it has copied.
	minScrubBytes = 1 << 30
	scrubFactor   = 2
	// maxListedObjects bounds the memory of a comparison. A prefix with more objects is split.
	maxListedObjects = 1 << 18
	// journalDigitCount is the length of the journal ID that starts the name of each object of a flush.
	journalDigitCount = 16
)

// scrub finds the damage that the objects of earlier backups have suffered in the destination.
type scrub struct {
	*run
	maxListedObjects int
	remainingBytes   int64
}

// repairEarlierObjects compares the names and the sizes of all objects with the source, and reads a random part of them.
// It copies again what r.next needs, and fails if that leaves a tree of r.next damaged.
func (r *run) repairEarlierObjects(ctx context.Context) error {
	s := &scrub{r, maxListedObjects, max(minScrubBytes, scrubFactor*int64(r.copiedBytes.Load()))}
	return s.checkAll(objectstore.WithSlowTransfers(ctx))
}

func (s *scrub) checkAll(ctx context.Context) error {
	for _, record := range s.next.ListSnapshots() {
		if record.IsPartial {
			if err := s.checkPrefix(ctx, snapshot.FormatPrefix(record.ID)); err != nil {
				return err
			}
		}
	}
	return s.checkPrefix(ctx, "")
}

// listSizes returns nil if a prefix of journal IDs has too many objects.
func (s *scrub) listSizes(ctx context.Context, objects objectstore.Store, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for info, err := range objects.List(ctx, prefix) {
		if err != nil || (len(sizes) == s.maxListedObjects && len(prefix) < journalDigitCount) {
			return nil, err
		}
		if snapshot.IsTreeObjectName(info.Name) && snapshot.ParseObjectName(info.Name) == snapshot.ParseObjectName(prefix) {
			sizes[info.Name] = info.Size
		}
	}
	return sizes, nil
}

func (s *scrub) checkPrefix(ctx context.Context, prefix string) error {
	var copied map[string]int64
	original, err := s.listSizes(ctx, s.Objects, prefix)
	if original != nil {
		copied, err = s.listSizes(ctx, s.destination, prefix)
	}
	if err != nil {
		return err
	}
	if copied == nil {
		for _, digit := range s.Scheduler.Random().Perm(16) {
			if err := s.checkPrefix(ctx, fmt.Sprintf("%s%x", prefix, digit)); err != nil {
				return err
			}
		}
		return nil
	}
	// The snapshots of the run keep each object that r.next needs in the source.
	names := slices.Sorted(maps.Keys(original))
	s.Scheduler.Random().Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	var damaged, sampled []string
	for _, name := range names {
		if copied[name] < original[name] {
			damaged = append(damaged, name)
		} else if s.remainingBytes > 0 {
			sampled, s.remainingBytes = append(sampled, name), s.remainingBytes-copied[name]
		}
	}
	err = s.Scheduler.ForEach(ctx, len(sampled), maxConcurrentCopies, func(ctx context.Context, index int) error {
		data, err := objectstore.ReadListed(ctx, s.destination, objectstore.ObjectInfo{Name: sampled[index], Size: copied[sampled[index]]})
		if treeformat.IsIntactObject(data) {
			sampled[index] = ""
		}
		if objectstore.IsAnswer(err) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.repairObjects(ctx, append(damaged, slices.DeleteFunc(sampled, func(name string) bool { return name == "" })...), copied)
}

// repairObjects passes over those of names that r.next does not need, such as the garbage and the later flushes of the source.
func (s *scrub) repairObjects(ctx context.Context, names []string, copiedSizes map[string]int64) error {
	names = sortUnique(names)
	if len(names) > 0 && snapshot.ParseObjectName(names[0]) == 0 { // A partial snapshot needs all of its objects.
		unreachable, err := s.selectUnreachable(ctx, s.destination, s.next, s.Objects, names)
		if err != nil {
			return err
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			_, isUnreachable := slices.BinarySearch(unreachable, name)
			return isUnreachable
		})
	}
	if err := s.writeInventory(ctx, s.destination, formatRunName(s.next), names); err != nil {
		return err
	}
	return s.Scheduler.ForEach(ctx, len(names), maxConcurrentCopies, func(ctx context.Context, index int) error {
		return s.repairObject(ctx, names[index], copiedSizes[names[index]])
	})
}

// repairObject overwrites an object only with an intact one, because the previous backup may need its other blobs.
func (s *scrub) repairObject(ctx context.Context, name string, copiedSize int64) error {
	data, err := s.NewTreeStore(s.Objects).ReadObject(ctx, name)
	if series.HasCode(err, series.CodeDataLoss) {
		return nil // It was collected since the listing.
	} else if err != nil {
		return err
	}
	if treeformat.IsIntactObject(data) || copiedSize == 0 {
		slog.Warn("copying an object that is missing or damaged in the destination of the backup", "object", name)
		s.copiedObjectCount.Add(1)
		s.copiedBytes.Add(uint64(len(data)))
		if err := s.destination.Put(ctx, name, data); err != nil || treeformat.IsIntactObject(data) {
			return err
		}
	}
	return s.requireIntactBlobs(ctx, name)
}

// requireIntactBlobs reads the live trees that have blobs in the object name, which is damaged in both stores.
func (s *scrub) requireIntactBlobs(ctx context.Context, name string) error {
	trees := s.NewTreeStore(s.destination)
	return trees.VisitObjectIndexes(ctx, []string{name}, func(indexes []*tree.ObjectIndex) error {
		var roots [][]byte
		for _, index := range indexes[0].ListRanges() {
			if int(index) < len(s.next.Ranges) {
				roots = append(roots, s.next.Ranges[index].Root)
			}
		}
		damages, err := trees.FindDamagedObjects(ctx, roots, make([][]byte, len(roots)))
		if damage := damages[name]; damage != nil {
			return series.AsError(damage).WithPrefix("the backup was not replaced, because an object is damaged in the destination and in the cluster; run 'phasordb verify'")
		}
		return err
	})
}
