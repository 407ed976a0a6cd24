package producer

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/series"
)

// The bits of an epoch above generationShift are the generation of the cluster.
const generationShift = 32

// attempt is one attempt of an HTTP request, which its client may repeat through another producer.
type attempt struct {
	request requestid.Request
	message pb.WriteAttempt
	// These cover all point blocks of the Write.
	blockDigest uint64
	blockCount  uint32
}

// SetRequest makes w an attempt of request. Call it before any Add method.
func (w *Write) SetRequest(request requestid.Request, clusterID uint64) {
	// Without a stamp, an owner of release 0.4.0 refuses the write. It would confuse the requests of a producer.
	w.attempt = &attempt{request: request, message: pb.WriteAttempt{IsRepeated: true}}
	if released := request.Attempt; released != nil {
		// It looks up a repeated attempt in the marks of the previous owners, so no stamp needs to exclude those.
		message, generation := &w.attempt.message, w.routing.routes.GetRoute(0).Epoch>>generationShift
		message.Request, message.Number, message.IsRetry = request.Producer, released.Number, released.IsRetry
		message.Stamp = &pb.OwnershipStamp{ClusterId: clusterID, Generation: generation, Revision: math.MaxInt64}
	}
}

// addBlock returns the index of the next point block, which has the columns of s.
func (a *attempt) addBlock(s *shard, block []byte) (index uint32) {
	a.blockDigest = s.hashStream(a.blockDigest, xxhash.Sum64(block))
	a.blockCount++
	return a.blockCount
}

// hashStream returns a hash of its arguments and of the first stream of s.
func (s *shard) hashStream(first, second uint64) uint64 {
	var hashed [32]byte
	binary.LittleEndian.PutUint64(hashed[:], first)
	binary.LittleEndian.PutUint64(hashed[8:], second)
	copy(hashed[16:], s.getColumn(0).stream.Id)
	return xxhash.Sum64(hashed[:])
}

// makeRequestMark returns the identity of p in all attempts of its request. That of points depends on all blocks, so an owner never
// skips other content with the same index. Each other mutation has its own producer, because attempts can select different streams.
func (p *part) makeRequestMark() *pb.RequestMark {
	a := p.write.attempt
	mark := &pb.RequestMark{Producer: a.request.Producer, Number: a.request.Number, Index: p.payload.requestIndex}
	hasSingleRequest := a.request.Attempt != nil
	switch {
	case p.payload.kind == pb.Mutation_KIND_CLOSE_REQUEST:
		mark.Producer, mark.Index = a.getClosingProducer(), 1
		if !hasSingleRequest {
			mark.Digest = uint32(a.request.Digest) | 1
		}
	case p.payload.block == nil && hasSingleRequest:
		mark.Producer, mark.Index = p.shard.hashStream(mark.Producer, uint64(p.payload.kind)), 1
	case p.payload.block == nil:
		mark.Producer, mark.Index = p.shard.hashStream(p.shard.hashStream(mark.Producer, mark.Number), uint64(p.payload.kind)), 1
		mark.Digest = uint32(a.request.Digest) | 1
	case hasSingleRequest:
		mark.Producer ^= a.blockDigest
	default:
		mark.Digest = uint32(a.blockDigest) | 1
	}
	return mark
}

// getClosingProducer returns the producer of the marks with which the requests of the client of a end their updates of tags.
// Every range stores one, so each request replaces the mark of the previous one.
func (a *attempt) getClosingProducer() uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, a.request.Producer)) | 1
}

// failRefusedAttempts fails the unsent attempts of l to which a refusal by an owner of release 0.4.0 applies.
func (q *Queue) failRefusedAttempts(l *link, refusal *pb.AttemptRefusal) {
	failure := series.Errorf(series.CodeUnavailable, "%w", &requestid.AttemptRefusedError{MinAttemptNumber: refusal.MinNumber})
	for p := l.firstUnsent; p != nil; p = p.next {
		if a := p.write.attempt; a != nil && a.message.Request == refusal.Attempt.GetRequest() && a.message.Number == refusal.Attempt.GetNumber() {
			p.write.failure = failure
		}
	}
	q.discardCanceledParts(l)
}

// addToAttemptSpan assigns the next mutation of the message of r to attempt.
func (r *Request) addToAttemptSpan(attempt *pb.WriteAttempt) {
	index, spans := uint32(len(r.message.Mutations)), r.message.Attempts
	if last := len(spans) - 1; last >= 0 && spans[last].Attempt == attempt && spans[last].End == index {
		spans[last].End++
	} else {
		r.message.Attempts = append(spans, &pb.AttemptSpan{Attempt: attempt, Start: index, End: index + 1})
	}
}
