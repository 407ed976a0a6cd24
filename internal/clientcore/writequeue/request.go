package writequeue

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
)

const (
	// TargetRequestBytes is the size at which a request takes no further mutation.
	TargetRequestBytes    = 512 << 10
	mutationOverheadBytes = 16
	// maxJoinedPoints keeps a joined mutation within the size that a node admits without a wait.
	maxJoinedPoints = 4000
	// A Request keeps the memory of at most maxReusedMutations for its next use.
	maxReusedMutations = 1024
	// A node keeps at most 2^20 columns and 256 MiB of layouts for a connection.
	maxDictionaryColumns = 1 << 19
	maxDictionaryBytes   = 128 << 20
	// A layout counts as this many further columns, because many small layouts cost a node more memory than a large one.
	layoutOverheadColumns = 3
)

// dictionary is the set of shards that a session has defined as layouts.
type dictionary struct {
	id          uint64 // Unique in the Queue. It is 0 before the first request.
	layoutCount uint64
	columnCount int
	sizeBytes   int64
}

func (d *dictionary) addShard(s *shard) {
	d.layoutCount++
	d.columnCount += len(s.columns) + layoutOverheadColumns
	d.sizeBytes += s.sizeBytes
	s.dictionaryID, s.layoutID = d.id, d.layoutCount
}

// Request is the next message of a session. It refers only to immutable data of
// the Queue. The zero value is empty.
type Request struct {
	entries   []requestEntry
	mutations []pb.Mutation
	message   pb.WriteRequest
}

type requestEntry struct {
	payload       *payload
	shard         *shard
	layoutID      uint64
	definesLayout bool
	isJoined      bool // It belongs to the mutation of the previous entry.
}

// TakeRequest fills the empty request with the next unsent mutations of s, which
// then count as sent. It returns false if s can send nothing.
func (q *Queue) TakeRequest(s *Session, request *Request) bool {
	s.isSendScheduled = false
	if !s.canSend() {
		return false
	}
	defined := &s.dictionary
	if defined.id == 0 || defined.columnCount > maxDictionaryColumns || defined.sizeBytes > maxDictionaryBytes {
		q.lastDictionary++
		*defined = dictionary{id: q.lastDictionary}
		request.message.ResetLayouts = true
	}
	request.message.FollowsRefusal, s.followsRefusal = s.followsRefusal, false
	var joinedPointCount int64
	for sizeBytes := int64(0); sizeBytes < TargetRequestBytes && s.canSend(); {
		p := s.link.firstUnsent
		s.link.firstUnsent = p.next
		p.isSent = true
		// A takeover divides a backlog into many small parts, which then share mutations.
		if len(request.entries) > 0 && p.shard == p.previous.shard && p.isDivided() && p.previous.isDivided() {
			joinedPointCount += p.previous.countPoints()
			p.isJoined = joinedPointCount+p.countPoints() <= maxJoinedPoints
		}
		if !p.isJoined {
			s.link.sentCount++
			joinedPointCount = 0
		}

		definesLayout := p.shard.dictionaryID != defined.id
		if definesLayout {
			defined.addShard(p.shard)
			sizeBytes += p.shard.sizeBytes
		}
		request.entries = append(request.entries, requestEntry{p.payload, p.shard, p.shard.layoutID, definesLayout, p.isJoined})
		blockBytes := p.estimateBlockBytes()
		sizeBytes += blockBytes + mutationOverheadBytes
		s.windowBytes -= blockBytes + partOverheadBytes
	}
	q.scheduleRequest(s)
	return true
}

// BuildMessage returns the message of r, which is valid until Reset. Call it once after TakeRequest.
func (r *Request) BuildMessage() *pb.WriteRequest {
	r.mutations = slices.Grow(r.mutations, len(r.entries))[:len(r.entries)]
	for start, end := 0, 1; start < len(r.entries); start, end = end, end+1 {
		for end < len(r.entries) && r.entries[end].isJoined {
			end++
		}
		entry := r.entries[start]
		if entry.definesLayout {
			r.message.Layouts = append(r.message.Layouts, entry.shard.buildDefinition(entry.layoutID))
		}
		mutation := &r.mutations[start]
		mutation.Kind = entry.payload.kind
		mutation.Layout = entry.layoutID
		mutation.Interval = entry.payload.interval
		mutation.DeletionId = entry.payload.deletionID
		mutation.Points = buildBlock(r.entries[start:end])
		r.message.Mutations = append(r.message.Mutations, mutation)
	}
	return &r.message
}

// Reset makes r empty.
func (r *Request) Reset() {
	if len(r.entries) > maxReusedMutations {
		*r = Request{}
		return
	}
	clear(r.entries)
	clear(r.mutations)
	r.entries, r.mutations = r.entries[:0], r.mutations[:0]
	r.message = pb.WriteRequest{Mutations: r.message.Mutations[:0]}
}

// buildBlock returns the point block of the entries of one mutation.
func buildBlock(entries []requestEntry) []byte {
	first := entries[0]
	columnCount := len(first.shard.columns)
	if len(entries) == 1 && columnCount == len(first.payload.shard.columns) {
		return first.payload.block
	}
	joined := first.payload.decodeColumns(first.shard.columns)
	for _, entry := range entries[1:] {
		frames := entry.payload.decodeColumns(first.shard.columns)
		joined.Times = append(joined.Times, frames.Times...)
		joined.Values = append(joined.Values, frames.Values...)
	}
	return batch.Encode(joined, listIndexes(columnCount))
}

// decodeColumns returns a subset of the columns of p.
func (p *payload) decodeColumns(columns []int32) batch.Frames {
	var block batch.Block
	if err := block.Parse(p.block, len(p.shard.columns)); err != nil {
		panic("a queued point block cannot be parsed: " + err.Error())
	}
	blockColumns := make([]int, len(columns))
	for index, column := range columns {
		blockColumns[index], _ = slices.BinarySearch(p.shard.columns, column)
	}
	return block.Frames(blockColumns...)
}
