package producer

import (
	"slices"
	"sync"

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
	definitions   []layoutDefinition
	entries       []requestEntry
	mutationCount int
	sizeBytes     int64 // An estimate.
	mutations     []pb.Mutation
	message       pb.WriteRequest
}

type layoutDefinition struct {
	shard    *shard
	layoutID uint64
}

type requestEntry struct {
	payload  *payload
	shard    *shard
	layoutID uint64
	isJoined bool // It belongs to the mutation of the previous entry.
	attempt  *attempt
	number   uint64
	resend   *pb.Resend
	request  *pb.RequestMark
}

// TakeRequest fills the empty request with the next unsent mutations of s, which
// then count as sent. It returns false if s can send nothing.
func (q *Queue) TakeRequest(s *Session, request *Request) bool {
	s.isSendScheduled = false
	if s.link != nil {
		q.discardCanceledParts(s.link)
	}
	if !q.canSend(s) {
		return false
	}
	defined := &s.dictionary
	if defined.id == 0 || defined.columnCount > maxDictionaryColumns || defined.sizeBytes > maxDictionaryBytes {
		q.lastDictionary++
		*defined = dictionary{id: q.lastDictionary}
		request.message.ResetLayouts = true
	}
	request.message.FollowsRefusal, s.followsRefusal = s.followsRefusal, false
	l := s.link
	first := l.firstUnsent
	for request.sizeBytes = 0; request.sizeBytes < TargetRequestBytes && q.canSend(s); {
		p := q.takePart(l)
		if p.shard.dictionaryID != defined.id {
			defined.addShard(p.shard)
			request.definitions = append(request.definitions, layoutDefinition{p.shard, p.shard.layoutID})
			request.sizeBytes += p.shard.sizeBytes
			p.sentPoints += int32(p.shard.sizeBytes / maxPointBytes)
		}
		l.sentPoints += int64(p.sentPoints)
		blockBytes := p.estimateBlockBytes()
		request.sizeBytes += blockBytes + mutationOverheadBytes
		s.windowBytes -= blockBytes + partOverheadBytes
		q.discardCanceledParts(l)
	}
	request.mutationCount = len(q.joiner.mutations)
	q.joiner.reset()
	for p := first; p != l.firstUnsent; p = p.next {
		request.entries = append(request.entries, p.makeEntry())
	}
	s.maxRequestBytes = max(s.maxRequestBytes, request.sizeBytes)
	s.recordRequest()
	q.scheduleRequest(s)
	return true
}

// takePart marks the first unsent part of l as sent, and moves it to the mutation that it joins.
func (q *Queue) takePart(l *link) *part {
	p := l.firstUnsent
	l.firstUnsent = p.next
	p.isNumbered, p.committedSequence = l.session.acceptsNumbers, l.session.committedSequence
	predecessor := q.joiner.addPart(p)
	p.isSent, p.isJoined = true, predecessor != nil
	p.sentPoints = int32(p.countPoints()) + partOverheadPoints
	if p.isJoined {
		l.movePart(p, predecessor)
	} else {
		l.sentCount++
	}
	return p
}

// GetSizeBytes returns an estimate of the size of the message.
func (r *Request) GetSizeBytes() int64 { return r.sizeBytes }

// BuildMessage returns the message of r, which is valid until Reset. Call it once after TakeRequest.
func (r *Request) BuildMessage() *pb.WriteRequest {
	for _, definition := range r.definitions {
		r.message.Layouts = append(r.message.Layouts, definition.shard.buildDefinition(definition.layoutID))
	}
	r.mutations = slices.Grow(r.mutations, r.mutationCount)[:r.mutationCount]
	for start, end := 0, 1; start < len(r.entries); start, end = end, end+1 {
		for end < len(r.entries) && r.entries[end].isJoined {
			end++
		}
		entry := r.entries[start]
		mutation := &r.mutations[len(r.message.Mutations)]
		mutation.Kind = entry.payload.kind
		mutation.Layout = entry.layoutID
		mutation.Number, mutation.Resend, mutation.Request = r.entries[end-1].number, entry.resend, entry.request
		mutation.Interval = entry.payload.interval
		mutation.DeletionId = entry.payload.deletionID
		if mutation.Kind == pb.Mutation_KIND_RUN_POINTS {
			mutation.Run = entry.payload.run[:]
		}
		if mutation.Kind == pb.Mutation_KIND_UPDATE_TAGS && entry.request != nil {
			mutation.ClosingProducer = entry.attempt.getClosingProducer()
		}
		mutation.Points = buildBlock(r.entries[start:end])
		if entry.attempt != nil {
			r.addToAttemptSpan(&entry.attempt.message)
		}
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
	r.definitions = nil
	clear(r.entries)
	clear(r.mutations)
	r.entries, r.mutations = r.entries[:0], r.mutations[:0]
	r.message = pb.WriteRequest{Mutations: r.message.Mutations[:0]}
}

// blockBuilder has the memory in which blocks are divided and joined.
type blockBuilder struct {
	joiner  batch.Joiner
	columns []int
}

// blockBuilders are shared, because a process can have thousands of sessions.
var blockBuilders = sync.Pool{New: func() any { return new(blockBuilder) }}

// buildBlock returns the point block of the entries of one mutation.
func buildBlock(entries []requestEntry) []byte {
	first := entries[0]
	if len(entries) == 1 && len(first.shard.columns) == len(first.payload.shard.columns) {
		return first.payload.block
	}
	builder := blockBuilders.Get().(*blockBuilder)
	defer blockBuilders.Put(builder)
	for _, entry := range entries {
		builder.addColumns(entry.payload, first.shard.columns)
	}
	return builder.joiner.Encode()
}

// addColumns appends a subset of the columns of p.
func (b *blockBuilder) addColumns(p *payload, columns []int32) {
	b.columns = b.columns[:0]
	for index, column := range columns {
		if p.shard.columns[index] != column {
			index, _ = slices.BinarySearch(p.shard.columns, column)
		}
		b.columns = append(b.columns, index)
	}
	if err := b.joiner.Add(p.block, len(p.shard.columns), b.columns); err != nil {
		panic("a queued point block cannot be parsed: " + err.Error())
	}
}
