package subscription

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// A backlog in the Log delays an offer by at most maxPagesPerOffer. A full cursor records only the
	// progress of the ranges that catch up, so a connection that served only the others would not advance it.
	maxPagesPerOffer = 8
)

// sender is the task of a session that sends. Live ranges get a larger share than those that catch up.
type sender struct {
	*session
	send func(*pb.SubscribeResponse) error
	// groups is a result of mergeGroups. The first one advances until it joins the second.
	groups  []*rangeGroup
	builder responseBuilder
	runs    runFilter
	// deferredRead, unless nil, is a read of undecided times for which the sender no longer waits.
	deferredRead   *undecidedRead
	buffer         []logEntry
	isHeartbeatDue bool
	// closedSequence is a result of GetClosedSequence that every group has passed.
	closedSequence uint64
	// progress and sequence are those of the last response. They do not advance while runs has undecided times.
	progress stamp.Stamp
	sequence uint64
	// isOfferPostponed is set while an offer waits for the result of deferredRead.
	isOfferPostponed bool
	// pageCount is the number of pages of the Log since the last offer.
	pageCount int
	// deletionListings holds the newest one of each range, by index.
	deletionListings map[uint32]*deletionListing
}

func newSender(s *session, send func(*pb.SubscribeResponse) error) *sender {
	return &sender{
		session: s, send: send, builder: newResponseBuilder(s.Limits.ResponseBytes), runs: newRunFilter(),
		buffer: make([]logEntry, s.Limits.PageEntries), isHeartbeatDue: true, deletionListings: map[uint32]*deletionListing{},
	}
}

func (s *sender) run(ctx context.Context) error {
	ticks := task.NewSignal()
	s.Scheduler.Go(func() { s.Scheduler.Repeat(ctx, heartbeatInterval, ticks.Notify) })
	for ctx.Err() == nil {
		// A session that waits for a slot then sends one response for many commits. A page is small, and
		// must not wait behind scans, because the subscriber takes a long silence for a failure.
		var changed <-chan struct{}
		err := admission.RunInClass(ctx, admission.Query, func(ctx context.Context) (err error) {
			changed, err = s.forwardPage(ctx)
			return err
		})
		if err == nil && s.runs.isReadDue(s.Scheduler.Now()) {
			err = s.sendUndecided(ctx)
		}
		if err == nil && s.isOfferPostponed {
			err = s.takeOffer(ctx)
			if !s.isOfferPostponed {
				changed = nil // The new groups are behind.
			}
		}
		if err != nil {
			return err
		}
		s.isHeartbeatDue = task.TryReceive(ticks) || s.isHeartbeatDue
		if err := s.sendIfDue(); err != nil {
			return err
		}
		s.pageCount++
		if changed == nil {
			if err := s.takeOverdueOffer(ctx); err != nil {
				return err
			}
			continue
		}
		const offered, ticked = 0, 1
		switch s.Scheduler.Select(task.Channels{offered: s.isOffered, ticked: ticks, changed, ctx.Done()}) {
		case offered:
			if err := s.takeOffer(ctx); err != nil {
				return err
			}
		case ticked:
			s.isHeartbeatDue = true
		}
	}
	return ctx.Err()
}

func (s *sender) sendIfDue() error {
	if !s.isHeartbeatDue && s.builder.isEmpty() {
		return nil
	}
	s.isHeartbeatDue = false
	selectedCount := 0
	for _, group := range s.groups {
		selectedCount += len(group.selected)
	}
	s.runs.limitHistories(selectedCount)
	response := s.builder.takeResponse(selectedCount)
	response.PermitsVersion3 = true // A client of 0.4.0 otherwise restarts an interrupted catch-up.
	if len(s.groups) > 0 {
		if !s.runs.hasUndecided() {
			s.progress, s.sequence = s.groups[0].position, s.closedSequence
		}
		response.Progress, response.Sequence = s.progress.ToMessage(), s.sequence
	}
	return s.send(response)
}

func (s *sender) takeOverdueOffer(ctx context.Context) error {
	if s.pageCount < maxPagesPerOffer || !task.TryReceive(s.isOffered) {
		return nil
	}
	return s.takeOffer(ctx)
}

// takeOffer reports the position of the new groups before it reads the Log, which may already lack their next entry.
// That needs a progress, so it postpones the offer while any times are undecided.
func (s *sender) takeOffer(ctx context.Context) error {
	if err := s.sendUndecided(ctx); err != nil {
		return err
	}
	if s.isOfferPostponed = s.runs.hasUndecided(); s.isOfferPostponed {
		return nil
	}
	taken := s.offered
	s.offered = offer{}
	s.pageCount = 0
	s.isTaken.Notify()
	for _, change := range taken.changes {
		if s.builder.isFull() {
			if err := s.sendIfDue(); err != nil {
				return err
			}
		}
		s.builder.addChange(change)
	}
	s.builder.addCatchUps(taken.catchUps)
	for _, group := range taken.groups {
		s.builder.addJoinedRanges(group.ranges)
		s.closedSequence = 0
	}
	if len(taken.groups) > 0 {
		s.setGroups(append(s.groups, taken.groups...))
	}
	return s.sendIfDue()
}

func (s *sender) setGroups(groups []*rangeGroup) {
	s.groups = mergeGroups(groups)
	s.builder.invalidateProjections()
}

// forwardPage advances the first group. If no entry remains, it returns a channel that the next one closes.
func (s *sender) forwardPage(ctx context.Context) (changed <-chan struct{}, _ error) {
	if len(s.groups) == 0 {
		return ctx.Done(), nil
	}
	group, closedSequence := s.groups[0], s.GetClosedSequence()
	page, err := s.Log.readPage(group, s.buffer)
	if err != nil {
		return nil, err
	}
	defer clear(page.entries) // A blocked session must not keep them in memory.
	reachesNextGroup := len(s.groups) > 1 && !page.end.Before(s.groups[1].position)
	if reachesNextGroup {
		page.end = s.groups[1].position
	}
	for _, entry := range page.entries {
		if entry.countParts(page.end) == entry.countParts(group.position) {
			break
		}
		if s.builder.isFull() || s.mustReadBefore(entry) {
			return nil, nil
		}
		parts, hasFrames, err := s.takeParts(group, entry, page.end)
		if err == nil && hasFrames {
			err = s.forwardEntry(ctx, group, parts)
		}
		if err != nil {
			return nil, err
		}
		if group.position = parts.stamp; parts.stamp != entry.stamp {
			return nil, nil // A response has one cursor, so it ends here.
		}
	}
	group.position = page.end
	if reachesNextGroup {
		if !s.requestRead() {
			s.setGroups(s.groups)
		}
		return nil, nil
	}
	if page.changed != nil {
		s.closedSequence = closedSequence
	}
	return page.changed, nil
}

func (s *sender) forwardEntry(ctx context.Context, group *rangeGroup, entry logEntry) error {
	if group.deselectRecreatedStreams(entry.stamp) {
		s.builder.invalidateProjections()
	}
	switch entry.Kind {
	case pb.Mutation_KIND_RUN_POINTS:
		return s.forwardRun(group, entry.Mutation)
	case pb.Mutation_KIND_POINTS, pb.Mutation_KIND_DELETE_INTERVAL:
		s.runs.forgetStreams(group, entry.Columns)
		return s.builder.addProjection(entry.Mutation, group.selected)
	case pb.Mutation_KIND_DELETE_STREAM:
		s.runs.forgetStreams(group, entry.Columns)
		s.runs.discardUndecided(entry.Columns.ListIDs())
		s.removeStreams(group, entry.Columns.ListIDs())
	case pb.Mutation_KIND_DESCRIBE:
		return s.addStreams(ctx, group, entry)
	case pb.Mutation_KIND_UPDATE_TAGS:
		return s.reselectStreams(ctx, group, entry)
	}
	return nil
}

func (s *sender) removeStreams(group *rangeGroup, ids []series.StreamID) {
	for _, id := range ids {
		stream := group.deleted[id]
		if group.selected[id] != nil {
			stream = group.selected[id]
			s.builder.invalidateProjections()
		}
		if stream != nil {
			s.builder.addChange(newStreamDeletion(stream))
		}
		if group.recreated[id].IsZero() {
			delete(group.selected, id)
		}
		delete(group.deleted, id)
	}
}
