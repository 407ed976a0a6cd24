package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const indexBatchSize = 4096

// flushObjectPattern matches the objects of flushes, which have the journal and the number of the flush.
var flushObjectPattern = regexp.MustCompile(`^[0-9a-f]{16}/[0-9]{1,19}-[0-9]+$`)

// lostStream is a stream of which a repair can give up points.
type lostStream struct {
	series.Stream
	// directory is below the prefix of the repair.
	directory string
	intervals []series.Interval
	extents   []storedExtent
}

// overlaps reports whether a time from first to last is lost.
func (s *lostStream) overlaps(first, last int64) bool {
	return slices.ContainsFunc(s.intervals, func(interval series.Interval) bool { return interval.Start <= last && interval.End > first })
}

// storedExtent locates consecutive leaves of one stream, or one blob with the height treeformat.RootHeight.
type storedExtent struct {
	treeformat.Extent
	object string
	offset int64
	// Only the extents of one source have a known order, which is that of flushNumber. The source of
	// leaves is their journal, because journal IDs are random. Each blob of deltas is a source of its own.
	source      string
	flushNumber uint64
}

// newStoredExtent requires that object matches flushObjectPattern.
func newStoredExtent(object string, extent treeformat.Extent, offset int64) storedExtent {
	journal, flush, _ := strings.Cut(object, "/")
	flush, _, _ = strings.Cut(flush, "-")
	flushNumber, _ := strconv.ParseUint(flush, 10, 64) // The pattern admits only valid numbers.
	return storedExtent{extent, object, offset, journal, flushNumber}
}

// formatLocation returns a text that no other extent has.
func formatLocation(extent *storedExtent) string {
	return fmt.Sprintf("%s-%d", strings.ReplaceAll(extent.object, "/", "-"), extent.offset)
}

func generateStreamID(extent *storedExtent) series.StreamID {
	return series.Named(formatLocation(extent)).ID
}

// lostStreams holds the streams of one range.
type lostStreams struct {
	byID map[series.StreamID]*lostStream
	// includesAll is set if a damaged blob belongs to the whole range.
	includesAll bool
	metadata    []series.Stream
	// damagedBlobs is keyed by the object name.
	damagedBlobs map[string][]treeformat.Pointer
	// rangeBlobs has the extents that belong to no tree.
	rangeBlobs []storedExtent
	// unindexedNames has the objects whose header or index is damaged.
	unindexedNames []string
}

// overlaps reports whether a time from first to last is lost in a stream that the verification has reported.
func (l *lostStreams) overlaps(first, last int64) bool {
	for _, stream := range l.byID {
		if stream.directory == "" && stream.overlaps(first, last) {
			return true
		}
	}
	return l.includesAll
}

// addUnknownStream adds extent as the only one of a stream, whose ID is generated.
func (l *lostStreams) addUnknownStream(extent storedExtent) {
	id := generateStreamID(&extent)
	l.byID[id] = &lostStream{
		Stream: series.Stream{ID: id}, directory: "unknown-stream/", intervals: []series.Interval{series.AllTime}, extents: []storedExtent{extent},
	}
}

// listLostStreams returns the streams and the intervals that verified reports. A repair changes no others.
func listLostStreams(verified *tree.Verification) *lostStreams {
	lost := &lostStreams{byID: map[series.StreamID]*lostStream{}, metadata: verified.Metadata, damagedBlobs: map[string][]treeformat.Pointer{}}
	for _, damage := range verified.Damages {
		lost.damagedBlobs[damage.Blob.Object] = append(lost.damagedBlobs[damage.Blob.Object], damage.Blob)
		switch id := damage.Stream.ID; {
		case damage.Kind == treewalk.DamagedMetadata, damage.Kind == treewalk.DamagedRootBlobCopy, damage.Kind == treewalk.DamagedUndoCopy:
		case id == series.StreamID{}:
			lost.includesAll = true
		case lost.byID[id] == nil:
			lost.byID[id] = &lostStream{Stream: damage.Stream, intervals: []series.Interval{damage.Interval}}
		default:
			lost.byID[id].intervals = append(lost.byID[id].intervals, damage.Interval)
		}
		// A damaged catalog is reported for each named stream, but the undo log that it takes along can have deleted ones.
		lost.includesAll = lost.includesAll || damage.Kind == treewalk.DamagedCatalog
	}
	for _, stream := range lost.byID {
		if stream.intervals = intervalset.Merge(stream.intervals); lost.includesAll {
			stream.intervals = []series.Interval{series.AllTime}
		}
	}
	return lost
}

// findExtents reads the index of every object, because only the damaged blobs say where the points are.
func (l *lostStreams) findExtents(ctx context.Context, storage Storage, rangeIndex uint32) error {
	var names []string
	readIndexes := func() error {
		defer func() { names = nil }()
		return storage.VisitObjectIndexes(ctx, names, func(indexes []*tree.ObjectIndex) error {
			for _, index := range indexes {
				if index.Damage != nil {
					l.unindexedNames = append(l.unindexedNames, index.Name)
				} else {
					l.addExtents(index, rangeIndex)
				}
			}
			return nil
		})
	}
	for firstByte := range 256 { // The empty prefix lists only one of several stores.
		for info, err := range storage.Objects.List(ctx, fmt.Sprintf("%02x", firstByte)) {
			if err == nil && len(names) == indexBatchSize {
				err = readIndexes()
			}
			if err != nil {
				return err
			}
			if flushObjectPattern.MatchString(info.Name) {
				names = append(names, info.Name)
			}
		}
	}
	return readIndexes()
}

func (l *lostStreams) addExtents(index *tree.ObjectIndex, rangeIndex uint32) {
	for extent, location := range index.LocateExtents {
		stored := newStoredExtent(index.Name, extent, int64(location.Offset))
		switch {
		case extent.RangeIndex != rangeIndex:
		case extent.Height == treeformat.RootHeight:
			l.rangeBlobs = append(l.rangeBlobs, l.omitDamagedBlobs(stored)...)
		case extent.Height == 0:
			for _, part := range l.omitDamagedBlobs(stored) {
				l.addExtent(part)
			}
		}
	}
}

// omitDamagedBlobs returns the parts of extent between the reported blobs, which could decode to wrong values.
func (l *lostStreams) omitDamagedBlobs(extent storedExtent) (parts []storedExtent) {
	var damaged []series.Interval
	for _, blob := range l.damagedBlobs[extent.object] {
		damaged = append(damaged, series.Interval{Start: int64(blob.Offset), End: int64(blob.Offset) + int64(blob.Length)})
	}
	offsets := series.Interval{Start: extent.offset, End: extent.offset + int64(extent.SizeBytes)}
	for _, intact := range intervalset.Clip(intervalset.Invert(intervalset.Merge(damaged)), offsets) {
		extent.offset, extent.SizeBytes = intact.Start, int(intact.End-intact.Start)
		parts = append(parts, extent)
	}
	return parts
}

// addExtent ignores an extent outside the lost streams and intervals.
func (l *lostStreams) addExtent(extent storedExtent) {
	if l.includesAll && l.byID[extent.Stream] == nil {
		described := cmp.Or(treeread.FindMetadata(l.metadata, extent.Stream), &series.Stream{ID: extent.Stream})
		l.byID[extent.Stream] = &lostStream{Stream: *described, intervals: []series.Interval{series.AllTime}}
	}
	if stream := l.byID[extent.Stream]; stream != nil && stream.overlaps(extent.First, extent.Last) {
		stream.extents = append(stream.extents, extent)
	}
}

// readBytes returns nil if the object has been collected as garbage since it was listed.
func (e *storedExtent) readBytes(ctx context.Context, objects objectstore.Store) ([]byte, error) {
	data, err := objects.ReadAt(ctx, e.object, e.offset, e.SizeBytes)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of object %q: %w", e.SizeBytes, e.offset, e.object, err)
	}
	return data, nil
}
