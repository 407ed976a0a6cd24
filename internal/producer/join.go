package producer

// maxJoinedPoints keeps a joined mutation within the size that a node admits without a wait.
const maxJoinedPoints = 4000

// joiner decides which parts of one request share a mutation: those that waited for a round, and those into which a takeover
// divided a backlog. A part passes others on the way to the mutation of its shard only if they have none of its ranges.
type joiner struct {
	mutations []joinedMutation
	// newestByRange has, for each range, the index of the last of mutations[:indexedCount] with a column in it.
	newestByRange map[uint32]int
	indexedCount  int
}

type joinedMutation struct {
	last       *part
	pointCount int64
	isOpen     bool // Further parts may join.
}

// reset ends a request.
func (j *joiner) reset() {
	if len(j.newestByRange) > maxReusedMutations || len(j.mutations) > maxReusedMutations {
		*j = joiner{}
		return
	}
	clear(j.mutations)
	clear(j.newestByRange)
	j.mutations, j.indexedCount = j.mutations[:0], 0
}

// addPart returns the part that p follows in a mutation, or nil if p starts one.
func (j *joiner) addPart(p *part) (predecessor *part) {
	pointCount := p.countPoints()
	canJoin := p.payload.block != nil && p.write.attempt == nil && p.firstShard == nil && (pointCount < minRequestPoints || p.isDivided())
	if canJoin {
		if open := j.findOpenMutation(p.shard); open != nil && open.last.payload.run == p.payload.run && open.pointCount+pointCount <= maxJoinedPoints {
			predecessor, open.last = open.last, p
			open.pointCount += pointCount
			return predecessor
		}
	}
	p.shard.mutationIndex = len(j.mutations)
	j.mutations = append(j.mutations, joinedMutation{p, pointCount, canJoin})
	return nil
}

// findOpenMutation returns the mutation that a part of s may join, or nil.
func (j *joiner) findOpenMutation(s *shard) *joinedMutation {
	if s.mutationIndex >= len(j.mutations) || j.mutations[s.mutationIndex].last.shard != s {
		return nil
	}
	if s.mutationIndex < len(j.mutations)-1 {
		j.closeOverlappedMutations()
	}
	if found := &j.mutations[s.mutationIndex]; found.isOpen {
		return found
	}
	return nil
}

// closeOverlappedMutations closes each mutation that shares a range with a later one.
func (j *joiner) closeOverlappedMutations() {
	if j.newestByRange == nil {
		j.newestByRange = map[uint32]int{}
	}
	for ; j.indexedCount < len(j.mutations); j.indexedCount++ {
		s := j.mutations[j.indexedCount].last.shard
		for column := range s.columns {
			rangeID := s.getColumn(column).rangeID
			if earlier, isFound := j.newestByRange[rangeID]; isFound && earlier != j.indexedCount {
				j.mutations[earlier].isOpen = false
			}
			j.newestByRange[rangeID] = j.indexedCount
		}
	}
}
