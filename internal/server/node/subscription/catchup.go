package subscription

import (
	"bytes"
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// rangeScan is the catch-up of one range to a stamp. It is in the order of stream
// IDs and then of times, so one key tells another session where to continue.
type rangeScan struct {
	*rangeListing
	stamp stamp.Stamp
	// streams holds those that are not yet offered completely.
	streams    []*streamScan
	hasOffered bool
}

// offerChanges offers the changed intervals of ranges, and each range as soon as it is complete.
// Each page has its own snapshot, so that a slow subscriber holds neither buffers nor objects.
func (s *session) offerChanges(ctx context.Context, scans []*rangeScan) error {
	for _, scan := range scans {
		scan.streams, scan.ownWrites = listStreamScans(scan.rangeListing), s.Log.findOwnWrites(scan.rangeStart)
	}
	for len(scans) > 0 {
		streams, sharePoints := s.planPage(scans)
		readStart := s.Scheduler.Now()
		if err := s.readPage(ctx, streams, sharePoints); err != nil {
			return err
		}
		readDuration := s.Scheduler.Since(readStart)
		err := s.saveRoots(ctx, streams)
		if err == nil {
			scans, err = s.offerReadChanges(ctx, scans)
		}
		if err != nil {
			return err
		}
		s.adjustPageScale(readDuration, s.Scheduler.Since(readStart)-readDuration)
	}
	return nil
}

// offerReadChanges offers the changes before the first unread key, and returns the incomplete scans.
// A scaled page takes several offers, so that the live ranges and the cursor advance in between.
func (s *session) offerReadChanges(ctx context.Context, scans []*rangeScan) ([]*rangeScan, error) {
	for {
		var page offer
		freePoints := 2 * s.Limits.PagePoints
		for len(scans) > 0 && scans[0].moveChanges(&page, &freePoints) {
			s.completeScan(scans[0], &page)
			scans = scans[1:]
		}
		if len(scans) > 0 && scans[0].hasOffered {
			page.catchUps = append(page.catchUps, scans[0].describeProgress())
		}
		s.offeredPageCount++
		if err := s.makeOffer(ctx, page); err != nil || len(scans) == 0 || !scans[0].streams[0].hasReadPart() {
			return scans, err
		}
	}
}

// listStreamScans omits what an interrupted catch-up has delivered.
func listStreamScans(listing *rangeListing) (scans []*streamScan) {
	for _, stream := range slices.Concat(listing.selected, listing.recreated, listing.deselected) {
		scans = append(scans, &streamScan{id: stream.ID, stream: newStreamMessage(stream), listing: listing, remaining: series.AllTime, offeredEnd: series.MinTime})
	}
	for _, stream := range listing.deleted {
		scans = append(scans, &streamScan{id: stream.ID, changes: []streamChange{newStreamDeletion(newStreamMessage(stream))}, offeredEnd: series.MinTime})
	}
	slices.SortFunc(scans, func(a, b *streamScan) int { return a.compareID(b.id) })
	if listing.interrupted == nil {
		return scans
	}
	first, isFound := slices.BinarySearchFunc(scans, listing.interrupted.id, (*streamScan).compareID)
	if isFound && !scans[first].isRead() {
		scans[first].remaining.Start, scans[first].offeredEnd = listing.interrupted.time, listing.interrupted.time
	}
	return scans[first:]
}

func (s *streamScan) compareID(id series.StreamID) int { return bytes.Compare(s.id[:], id[:]) }

// planPage returns the next streams that have no changes to offer yet, and the points to read of each but the first.
// A stream cannot be offered before the earlier ones end, so the share is large enough for streams like those of the last page.
func (s *session) planPage(scans []*rangeScan) (streams []*streamScan, sharePoints int) {
	for _, scan := range scans {
		streams = append(streams, scan.streams[:min(len(scan.streams), s.pageScale*s.Limits.PageStreams-len(streams))]...)
	}
	freePoints := s.pageScale * s.Limits.PagePoints
	for _, stream := range streams {
		freePoints -= stream.heldPoints
	}
	streams = slices.DeleteFunc(streams, (*streamScan).hasReadPart)
	sharePoints = max(s.expectedPoints+s.expectedPoints/4, s.Limits.PagePoints/s.Limits.PageStreams, 1)
	return streams[:min(len(streams), 1+max(freePoints, 0)/sharePoints)], sharePoints
}

func (s *session) readPage(ctx context.Context, streams []*streamScan, sharePoints int) error {
	if len(streams) == 0 {
		return nil
	}
	ids := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		ids[index] = stream.id
	}
	firstPoints := min(max(sharePoints, s.Limits.PagePoints), s.pageScale*s.Limits.PagePoints)
	var readers []*tree.Reader
	takeSnapshot := func(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
		states, release, err := s.Source.SnapshotStreams(ctx, ids)
		if err == nil {
			readers = s.prefetchReaders(ctx, streams, states, min(sharePoints, firstPoints))
		}
		return states, release, err
	}
	err := readSnapshot(ctx, s.Server, s.Log.catchUpSnapshots, takeSnapshot, ids, func(ctx context.Context, index int, state tree.RangeState) error {
		if index == 0 {
			return s.advanceScan(ctx, streams[index], state, readers[index], firstPoints)
		}
		return s.advanceScan(ctx, streams[index], state, readers[index], sharePoints)
	})
	s.recordChangeStarts(streams)
	s.expectedPoints = 0
	for _, stream := range streams {
		s.expectedPoints = max(s.expectedPoints, stream.pointCount)
	}
	return err
}

// saveRoots follows readPage. A catch-up after a restore then covers every change that the page has.
func (s *session) saveRoots(ctx context.Context, streams []*streamScan) error {
	for _, stream := range streams {
		if !stream.needsSavedRoot {
			continue
		}
		if err := s.SaveRoot(ctx, stream.listing.Range); err != nil {
			return err
		}
	}
	return nil
}

// moveChanges moves the changes before the first unread key to page, until they have used freePoints. It reports whether the range has no more.
func (r *rangeScan) moveChanges(page *offer, freePoints *int) (isComplete bool) {
	for ; len(r.streams) > 0; r.streams = r.streams[1:] {
		first := r.streams[0]
		if *freePoints <= 0 {
			return false
		}
		*freePoints -= first.heldPoints
		r.hasOffered = r.hasOffered || len(first.changes) > 0
		page.changes = append(page.changes, first.changes...)
		first.changes, first.heldPoints, first.offeredEnd = nil, 0, first.remaining.Start
		if !first.isRead() {
			return false
		}
	}
	return true
}

// describeProgress follows a call of moveChanges that has returned false.
func (r *rangeScan) describeProgress() *pb.CatchUp {
	first := r.streams[0]
	return &pb.CatchUp{Range: r.Range, Stamp: r.stamp.ToMessage(), Stream: first.id[:], Time: first.offeredEnd}
}

// completeScan does not join a range whose catch-up was interrupted, because its stamp can be from a former owner.
func (s *session) completeScan(scan *rangeScan, page *offer) {
	if scan.interrupted != nil {
		page.catchUps = append(page.catchUps, &pb.CatchUp{Range: scan.Range, Stamp: scan.stamp.ToMessage()})
	} else {
		page.groups = append(page.groups, s.newRangeGroup(scan.stamp, scan.rangeListing))
	}
}
