package producer

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// suspendDuration is the time for which a range that its owner refused waits, unless its route changes.
const suspendDuration = 100 * time.Millisecond

// SetRoutes replaces the routes by newer ones of the same ranges.
func (q *Queue) SetRoutes(now time.Time, routes *RouteTable) {
	q.routesRenewedAt = now
	previous := q.routing.routes
	changedRanges := routes.listChangedRanges(previous)
	suspendedUntil := maps.Clone(q.routing.suspendedUntil)
	maps.DeleteFunc(suspendedUntil, func(rangeID uint32, _ time.Time) bool {
		_, isChanged := slices.BinarySearch(changedRanges, rangeID)
		return isChanged
	})
	q.applyRouting(now, &Routing{routes: routes, suspendedUntil: suspendedUntil}, changedRanges)
	if !routes.hasSameOwners(previous) {
		q.removeObsoleteLinks(now)
		q.paths.SetNodes(routes.ListNodes())
		q.selectAggregators(now)
	}
	if slices.ContainsFunc(q.links, func(l *link) bool { return l.isPostponed }) {
		for _, rangeID := range changedRanges {
			q.resumeLink(now, q.linksByAddress[routes.GetRoute(rangeID).Owner.Address])
		}
	}
}

// removeObsoleteLinks removes the links to the nodes that own no range, which have only detached parts.
func (q *Queue) removeObsoleteLinks(now time.Time) {
	var retained []*link
	for _, l := range q.links {
		if l.address == noAddress || q.routing.routes.HasOwner(l.address) {
			retained = append(retained, l)
		} else {
			q.endSession(now, l)
			delete(q.linksByAddress, l.address)
		}
	}
	q.links = retained
}

// suspendRanges holds back the ranges that the node at address refused, so that its other ranges continue.
func (q *Queue) suspendRanges(now time.Time, address string, refusedRanges []uint32) {
	validRanges := slices.DeleteFunc(slices.Clone(refusedRanges), func(rangeID uint32) bool {
		return !q.routing.hasOwner(rangeID, address)
	})
	if len(validRanges) == 0 {
		return
	}
	suspendedUntil := map[uint32]time.Time{}
	maps.Copy(suspendedUntil, q.routing.suspendedUntil)
	for _, rangeID := range validRanges {
		suspendedUntil[rangeID] = now.Add(suspendDuration)
	}
	q.applyRouting(now, &Routing{routes: q.routing.routes, suspendedUntil: suspendedUntil}, validRanges)
}

// resumeRanges ends the suspensions that are over, and reports whether there was one.
func (q *Queue) resumeRanges(now time.Time) bool {
	var resumedRanges []uint32
	for rangeID, deadline := range q.routing.suspendedUntil {
		if now.After(deadline) && !q.isOwnerReconnecting(rangeID) {
			resumedRanges = append(resumedRanges, rangeID)
		}
	}
	if len(resumedRanges) == 0 {
		return false
	}
	slices.Sort(resumedRanges)
	suspendedUntil := maps.Clone(q.routing.suspendedUntil)
	for _, rangeID := range resumedRanges {
		delete(suspendedUntil, rangeID)
	}
	q.applyRouting(now, &Routing{routes: q.routing.routes, suspendedUntil: suspendedUntil}, resumedRanges)
	return true
}

// isOwnerReconnecting reports whether the other ranges of the owner of rangeID still await the first
// request of a session. The refused range would otherwise precede them again, and end that session too.
func (q *Queue) isOwnerReconnecting(rangeID uint32) bool {
	l := q.linksByAddress[q.routing.routes.GetRoute(rangeID).Owner.Address]
	return l != nil && l.parts.length > 0 && (l.session == nil || !l.session.hasSentRequest())
}

// applyRouting moves the parts of changedRanges to their destinations in next.
// Its amortized cost depends on those parts and on the unsent ones that they pass, and not on the length of the queue.
func (q *Queue) applyRouting(now time.Time, next *Routing, changedRanges []uint32) {
	rangesByAddress := map[string][]uint32{}
	for _, rangeID := range changedRanges {
		address, epoch := q.routing.resolveRange(rangeID)
		if q.linksByAddress[address] == nil {
			continue // With placement keys, that holds for most of the thousands of ranges of a lost site.
		}
		if nextAddress, nextEpoch := next.resolveRange(rangeID); nextAddress != address || nextEpoch != epoch {
			rangesByAddress[address] = append(rangesByAddress[address], rangeID)
		}
	}
	next.version = q.routing.version + 1
	q.routing = next

	var moved []*part
	for _, l := range q.links {
		for _, group := range l.takeGroups(rangesByAddress[l.address]) {
			moved = append(moved, q.extractMovedColumns(l, group)...)
		}
	}
	// All parts of a stream move together, but they can be in several groups.
	slices.SortStableFunc(moved, func(a, b *part) int { return cmp.Compare(a.sequence, b.sequence) })
	addedParts := map[*link][]*part{}
	for _, p := range moved {
		l := q.enqueuePart(now, p)
		addedParts[l] = append(addedParts[l], p)
	}
	for _, l := range q.links {
		if added := addedParts[l]; added != nil {
			l.prioritizeParts(added)
		}
		q.scheduleLink(now, l)
	}
}

// prioritizeParts moves added, which are the last parts of l, before the unsent parts of newer writes.
// Those have none of their streams, because all parts of a stream move together.
func (l *link) prioritizeParts(added []*part) {
	l.expediteParts()
	predecessor := added[0].previous
	if added[0] == l.firstUnsent {
		return
	}
	for _, p := range slices.Backward(added) {
		for predecessor != nil && !predecessor.isSent && predecessor.sequence > p.sequence {
			predecessor = predecessor.previous
		}
		l.movePart(p, predecessor)
		if p.next == l.firstUnsent {
			l.firstUnsent = p
		}
	}
}

// extractMovedColumns returns new parts for the columns of group whose destination
// has changed. The parts of group keep their other columns, and their positions in l.
// The session continues: a node journals nothing at an epoch that has ended, or that it has refused.
func (q *Queue) extractMovedColumns(l *link, group *partGroup) (moved []*part) {
	source := group.shard
	remainder := &shard{layout: source.layout, address: source.address}
	var movedColumns []int32
	for index, column := range source.columns {
		if q.routing.isColumnCurrent(source, index) {
			remainder.addColumn(column, source.epochs[index])
		} else {
			movedColumns = append(movedColumns, column)
		}
	}
	destinations := q.routing.groupColumns(source.layout, movedColumns)
	group.shard = remainder
	group.removeReleasedParts()
	for _, p := range group.parts {
		if p.write == nil {
			continue
		}
		if p.isSent {
			p.markMayBeStored()
			p.markOutcomeUnknown()
		}
		for _, destination := range destinations {
			moved = append(moved, q.derivePart(p, destination))
		}
		if len(remainder.columns) == 0 {
			q.detachPart(l, p)
		} else {
			p.shard = remainder
		}
	}
	return moved
}
