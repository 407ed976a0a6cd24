package databackup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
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
	// scrubPositionName has the name of the last object that a backup has read.
	scrubPositionName = "backup/scrub-position"
)

// scrub finds the damage that the objects of earlier backups have suffered in the destination.
type scrub struct {
	*run
	maxListedObjects int
	remainingBytes   int64
	// mayRead selects the objects of the running pass. lastRead is the name of the last one that was read.
	mayRead  func(name string) bool
	lastRead string
}

// repairEarlierObjects compares the names and the sizes of all objects with the source, and reads those that follow the ones of the previous backup.
// It copies again what r.next needs, and fails if that leaves a tree of r.next damaged.
func (r *run) repairEarlierObjects(ctx context.Context) error {
	s := &scrub{run: r, maxListedObjects: maxListedObjects, remainingBytes: max(minScrubBytes, scrubFactor*int64(r.copiedBytes.Load()))}
	return s.checkAll(objectstore.WithSlowTransfers(ctx))
}

// checkAll accepts any stored position. Before format version 6, it stores none, and uses a random one.
func (s *scrub) checkAll(ctx context.Context) error {
	stored, err := objectstore.ReadWhole(ctx, s.destination, scrubPositionName)
	if err != nil && !objectstore.IsAnswer(err) {
		return err
	}
	position, storesPosition := string(stored), s.next.Permits(cluster.FormatVersion6)
	if !storesPosition {
		position = fmt.Sprintf("%016x", s.Scheduler.Random().Uint64())
	}
	s.mayRead = func(name string) bool { return name > position }
	if err = s.checkInNameOrder(ctx); err == nil && s.remainingBytes > 0 && position != "" {
		s.mayRead = func(name string) bool { return name <= position }
		err = s.checkInNameOrder(ctx)
	}
	if err != nil || s.remainingBytes > 0 || !storesPosition {
		return err
	}
	return s.destination.Put(ctx, scrubPositionName, []byte(s.lastRead))
}

func (s *scrub) checkInNameOrder(ctx context.Context) error {
	prefixes := []string{""} // The objects of flushes precede those of snapshots.
	for _, record := range s.next.ListSnapshots() {
		if record.IsPartial {
			prefixes = append(prefixes, snapshot.FormatPrefix(record.ID))
		}
	}
	for _, prefix := range sortUnique(prefixes) {
		if err := s.checkPrefix(ctx, prefix); err != nil {
			return err
		}
	}
	return nil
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
		for digit := range 16 {
			if err := s.checkPrefix(ctx, fmt.Sprintf("%s%x", prefix, digit)); err != nil {
				return err
			}
		}
		return nil
	}
	// The snapshots of the run keep each object that r.next needs in the source.
	var damaged, sampled []string
	for _, name := range slices.Sorted(maps.Keys(original)) {
		if copied[name] < original[name] {
			damaged = append(damaged, name)
		} else if s.remainingBytes > 0 && s.mayRead(name) {
			sampled, s.remainingBytes, s.lastRead = append(sampled, name), s.remainingBytes-copied[name], name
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
