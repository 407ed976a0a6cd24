package producer

import "slices"

// rangeIndex finds the parts of a link that have a column in a range. Only a
// route change adds parts to it, so it costs nothing while the routes are stable.
type rangeIndex struct {
	groupsByRange map[uint32][]*partGroup
	partCount     int // Including the parts that were released later.
}

// partGroup has parts of one link that have the same shard, and parts that were released.
type partGroup struct {
	shard *shard
	parts []*part
}

func (g *partGroup) removeReleasedParts() {
	g.parts = slices.DeleteFunc(g.parts, func(p *part) bool { return p.payload == nil })
}

// takeGroups returns the groups that have a column in ranges. The caller must
// remove those columns from l, because the index forgets ranges.
func (l *link) takeGroups(ranges []uint32) []*partGroup {
	if len(ranges) == 0 || l.parts.length == 0 {
		return nil
	}
	l.updateIndex()
	var groups []*partGroup
	isFound := map[*partGroup]bool{}
	for _, rangeID := range ranges {
		for _, group := range l.index.groupsByRange[rangeID] {
			if !isFound[group] {
				isFound[group] = true
				groups = append(groups, group)
			}
		}
		delete(l.index.groupsByRange, rangeID)
	}
	return groups
}

// updateIndex adds the parts that were appended since its last call.
func (l *link) updateIndex() {
	isNew := l.index == nil
	if isNew {
		l.index = &rangeIndex{groupsByRange: map[uint32][]*partGroup{}}
	}
	groups := map[*shard]*partGroup{}
	for p := l.parts.last; p != nil && (isNew || !p.isIndexed); p = p.previous {
		group := groups[p.shard]
		if group == nil {
			group = l.index.addGroup(p.shard)
			groups[p.shard] = group
		}
		group.parts = append(group.parts, p)
		p.isIndexed = true
		l.index.partCount++
	}
}

func (x *rangeIndex) addGroup(s *shard) *partGroup {
	group := &partGroup{shard: s}
	for index := range s.columns {
		rangeID := s.getColumn(index).rangeID
		if groups := x.groupsByRange[rangeID]; len(groups) == 0 || groups[len(groups)-1] != group {
			x.groupsByRange[rangeID] = append(groups, group)
		}
	}
	return group
}
