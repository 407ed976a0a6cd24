package subscription

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

// rangeGroup is live ranges whose subscriber has the changes up to the same stamp.
type rangeGroup struct {
	position stamp.Stamp
	ranges   []cluster.RangeEpoch
	hasRange map[uint32]bool // By index.
	// checkedVersion is the Log's rangesVersion at which all of ranges were live.
	checkedVersion uint64
	// selected holds the streams whose mutations are forwarded. Of those in deleted, only that deletion is.
	selected, deleted map[series.StreamID]*pb.Stream
	// recreated holds those of selected that do not match. They remain in it up to
	// a stamp after their listing, so that the writes that the listing has seen follow their deletion.
	recreated map[series.StreamID]stamp.Stamp
}

func (s *session) newRangeGroup(position stamp.Stamp, listing *rangeListing) *rangeGroup {
	group := &rangeGroup{
		position: position, ranges: []cluster.RangeEpoch{listing.RangeEpoch}, hasRange: map[uint32]bool{listing.Range: true},
		selected: indexStreams(s.omitDeselectedStreams(listing.selected, position)), deleted: indexStreams(listing.deleted),
		recreated: map[series.StreamID]stamp.Stamp{},
	}
	for _, stream := range listing.recreated {
		group.selected[stream.ID], group.recreated[stream.ID] = newStreamMessage(stream), s.Log.takeStamp()
	}
	s.withholdPredecessors(group, slices.Concat(listing.selected, listing.recreated), position)
	return group
}

// withholdPredecessors deselects those of streams whose mutations after position can belong to a deleted stream outside the
// subscriber's prefixes, because a mutation has only an ID. It returns the others. The description of a successor selects that.
func (s *session) withholdPredecessors(group *rangeGroup, streams []series.Stream, position stamp.Stamp) []series.Stream {
	return slices.DeleteFunc(streams, func(stream series.Stream) bool {
		if !s.selection.mayShareHiddenID(stream) || !s.Log.hasStreamDeletion(stream.ID, position) {
			return false
		}
		if group.selected[stream.ID] != nil {
			group.deleted[stream.ID] = group.selected[stream.ID]
		}
		delete(group.selected, stream.ID)
		delete(group.recreated, stream.ID)
		return true
	})
}

// deselectRecreatedStreams removes those whose stamp is before position.
func (g *rangeGroup) deselectRecreatedStreams(position stamp.Stamp) (isChanged bool) {
	for id, end := range g.recreated {
		if end.Before(position) {
			delete(g.recreated, id)
			delete(g.selected, id)
			isChanged = true
		}
	}
	return isChanged
}

func indexStreams(streams []series.Stream) map[series.StreamID]*pb.Stream {
	byID := make(map[series.StreamID]*pb.Stream, len(streams))
	for _, stream := range streams {
		byID[stream.ID] = newStreamMessage(stream)
	}
	return byID
}

func newStreamMessage(stream series.Stream) *pb.Stream {
	return pb.NewStream(series.Stream{ID: stream.ID, Name: stream.Name})
}

// mergeGroups returns groups in the order of their positions, with one group for each position.
func mergeGroups(groups []*rangeGroup) (merged []*rangeGroup) {
	slices.SortStableFunc(groups, func(a, b *rangeGroup) int { return stamp.Compare(a.position, b.position) })
	for _, next := range groups {
		if len(merged) == 0 || merged[len(merged)-1].position != next.position {
			merged = append(merged, next)
			continue
		}
		larger, smaller := merged[len(merged)-1], next
		if len(larger.ranges) < len(smaller.ranges) {
			larger, smaller = smaller, larger
		}
		larger.ranges = append(larger.ranges, smaller.ranges...)
		larger.checkedVersion = min(larger.checkedVersion, smaller.checkedVersion)
		maps.Copy(larger.hasRange, smaller.hasRange)
		maps.Copy(larger.selected, smaller.selected)
		maps.Copy(larger.deleted, smaller.deleted)
		maps.Copy(larger.recreated, smaller.recreated)
		merged[len(merged)-1] = larger
	}
	return merged
}
