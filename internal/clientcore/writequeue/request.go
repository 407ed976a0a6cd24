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
	for sizeBytes := int64(0); sizeBytes < TargetRequestBytes && s.canSend(); {
		p := s.link.firstUnsent
		p.isSent = true
		s.link.firstUnsent = p.next
		s.link.sentCount++

		definesLayout := p.shard.dictionaryID != defined.id
		if definesLayout {
			defined.addShard(p.shard)
			sizeBytes += p.shard.sizeBytes
		}
		request.entries = append(request.entries, requestEntry{p.payload, p.shard, p.shard.layoutID, definesLayout})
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
	for index, entry := range r.entries {
		if entry.definesLayout {
			r.message.Layouts = append(r.message.Layouts, entry.shard.buildDefinition(entry.layoutID))
		}
		mutation := &r.mutations[index]
		mutation.Kind = entry.payload.kind
		mutation.Layout = entry.layoutID
		mutation.Interval = entry.payload.interval
		mutation.Points = entry.payload.selectColumns(entry.shard.columns)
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

// selectColumns returns the point block of a subset of the columns of p.
func (p *payload) selectColumns(columns []int32) []byte {
	if len(columns) == len(p.shard.columns) {
		return p.block
	}
	var block batch.Block
	if err := block.Parse(p.block, len(p.shard.columns)); err != nil {
		panic("a queued point block cannot be parsed: " + err.Error())
	}
	blockColumns := make([]int, len(columns))
	for index, column := range columns {
		blockColumns[index], _ = slices.BinarySearch(p.shard.columns, column)
	}
	return batch.Encode(block.Frames(blockColumns...), listIndexes(len(columns)))
}
