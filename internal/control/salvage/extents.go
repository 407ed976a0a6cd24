package salvage

import (
	"context"
	"regexp"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const indexBatchSize = 4096

// flushObjectPattern matches the objects of flushes, with the journal and the number of the flush.
var flushObjectPattern = regexp.MustCompile(`^([0-9a-f]{16})/([0-9]{1,19})-[0-9]+$`)

// lostStream is a stream whose leaves a repair would give up.
type lostStream struct {
	series.Stream
	intervals []series.Interval
	extents   []leafExtent
}

// leafExtent locates consecutive leaves of one stream.
type leafExtent struct {
	treeformat.Extent
	object string
	offset int64
	// Only the flushes of one journal have a known order, because journal IDs are random.
	journal     string
	flushNumber uint64
}

// lostStreams holds the streams of one range.
type lostStreams struct {
	byID map[series.StreamID]*lostStream
	// includesAll is set if the range has lost its catalog and the list of its streams.
	includesAll bool
}

// listLostStreams returns the streams below the damaged catalogs and nodes of verified.
func listLostStreams(verified *tree.Verification) *lostStreams {
	lost := &lostStreams{byID: map[series.StreamID]*lostStream{}}
	for _, damage := range verified.Damages {
		switch id := damage.Stream.ID; {
		case damage.Kind != treewalk.DamagedCatalog && (damage.Kind != treewalk.DamagedTree || damage.Height == 0):
		case id == series.StreamID{}:
			lost.includesAll = true
		case lost.byID[id] == nil:
			lost.byID[id] = &lostStream{Stream: damage.Stream, intervals: []series.Interval{damage.Interval}}
		default:
			lost.byID[id].intervals = append(lost.byID[id].intervals, damage.Interval)
		}
	}
	return lost
}

// findExtents reads the index of every object, because only the damaged blobs say where the leaves are.
func (l *lostStreams) findExtents(ctx context.Context, storage Storage, rangeIndex uint32) error {
	var names []string
	readIndexes := func() error {
		defer func() { names = nil }()
		return storage.VisitObjectIndexes(ctx, names, func(indexes []*tree.ObjectIndex) error {
			for _, index := range indexes {
				l.addExtents(index, rangeIndex)
			}
			return nil
		})
	}
	for info, err := range storage.Objects.List(ctx, "") {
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
	return readIndexes()
}

// addExtents uses that the blobs of an object are in the order of its extents, and end at its index.
func (l *lostStreams) addExtents(index *tree.ObjectIndex, rangeIndex uint32) {
	offset := int64(index.Location.Offset) - treeformat.ExtentList(index.Extents).SumBytes()
	groups := flushObjectPattern.FindStringSubmatch(index.Name)
	flushNumber, _ := strconv.ParseUint(groups[2], 10, 64) // The pattern admits only valid numbers.
	for _, extent := range index.Extents {
		offset += int64(extent.SizeBytes)
		if extent.RangeIndex != rangeIndex || extent.Height != 0 {
			continue
		}
		if l.includesAll && l.byID[extent.Stream] == nil {
			l.byID[extent.Stream] = &lostStream{Stream: series.Stream{ID: extent.Stream}, intervals: []series.Interval{series.AllTime}}
		}
		overlaps := func(interval series.Interval) bool {
			return interval.Start <= extent.Last && interval.End > extent.First
		}
		if stream := l.byID[extent.Stream]; stream != nil && slices.ContainsFunc(stream.intervals, overlaps) {
			stream.extents = append(stream.extents, leafExtent{extent, index.Name, offset - int64(extent.SizeBytes), groups[1], flushNumber})
		}
	}
}
