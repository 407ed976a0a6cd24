// Package ingest is the write path of a node, from a producer's stream to the
// acknowledgement. A request passes these stages in order:
//
//  1. layout.go binds its new layouts to the owned ranges.
//  2. session.go validates its mutations, and authorization.go has them audited.
//     resend.go omits those that their range already has, according to marks.go and requests.go. tags.go checks updates of tags.
//  3. admission.go divides them into portions, and waits until each has space. An admission.Window
//     shares the journal among the producers, and reserve.go keeps space for light producers.
//  4. sequencer.go checks a portion's ownership, has names.go compare its names with the stored ones, and gives it its position in the journal.
//  5. Once that is committed, session.go makes it visible, and acknowledges it.
//
// Invariant: a mutation is acknowledged only after it is committed and visible, and
// none enters the journal after its range has stopped being served.
package ingest

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

var refusedWrites = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_node_refused_writes_total",
	Help: "Write requests that the node refused, by error code."}, []string{"code"})

// A series that starts at zero lets rate see its first increase.
func init() {
	for _, code := range []series.Code{series.CodeJournalFull, series.CodeOverloaded, series.CodeUnavailable} {
		refusedWrites.WithLabelValues(string(code))
	}
}

// Journal is the part of *writer.Writer that the write path uses.
type Journal interface {
	Admit(sizeBytes, reservedBytes int64) (progressed <-chan struct{}, err error)
	Append(entries []protocol.Entry, completion func())
	SendAppended()
	GetStall() (current, total time.Duration)
	GetUsage() *pb.JournalUsage
	GetPathDelay() time.Duration
}

// Dependencies connect a Server to the other components of its node. No function may block.
type Dependencies struct {
	Scheduler task.Scheduler
	Journal   Journal
	Buffers   *writebuffer.Set
	Sequencer *Sequencer
	// OnCommitted receives the encoded size of each committed portion.
	OnCommitted func(journalBytes int64)
	// OnRefused receives the cause of each refusal.
	OnRefused func(cause error)
}

// Server serves the write streams of one journal. It is safe for concurrent use.
type Server struct {
	dependencies Dependencies
	layoutMemory *layoutMemory
	activity     activityMeter
	// frozenSequence is the last argument of FreezeMarks.
	frozenSequence atomic.Uint64

	mutex sync.Mutex
	// sessions holds the running session of each producer.
	sessions    map[uint64]*session
	generations generationTable
	// nextOutdatedLogTime limits the warnings about outdated clients, which reconnect at once.
	nextOutdatedLogTime time.Time
}

// NewServer returns a server without sessions.
func NewServer(dependencies Dependencies) *Server {
	memory := &layoutMemory{limitBytes: max(dependencies.Buffers.LimitBytes()/2, minLayoutLimitBytes)}
	return &Server{dependencies: dependencies, layoutMemory: memory, sessions: map[uint64]*session{}}
}

// Serve handles the requests of one stream, until it fails, a request is refused, or ctx ends.
func (s *Server) Serve(ctx context.Context, stream transport.Stream, authorizer Authorizer) {
	cancelClose := s.dependencies.Scheduler.AfterDone(ctx, stream.Close)
	defer cancelClose()
	var hello pb.WriteHello
	if err := stream.Receive(&hello); err != nil {
		return
	}
	if !hello.NumbersMutations {
		s.refuseOutdatedClient(stream, authorizer)
		return
	}
	started := s.newSession(stream, &hello, authorizer)
	isNewest := s.registerSession(&hello, started)
	if !isNewest {
		return
	}
	defer s.unregisterSession(hello.Producer, started)
	started.run(ctx)
}

// refuseOutdatedClient also logs the client, which shows the refusal only if it has a timeout.
func (s *Server) refuseOutdatedClient(stream transport.Stream, authorizer Authorizer) {
	stream.Send(&pb.WriteResponse{Refusal: pb.NewError(series.ErrOutdatedClient.WithPrefix("WriteHello.numbers_mutations is false"))})
	defer stream.DiscardInput(refusalTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.dependencies.Scheduler.Now(); now.After(s.nextOutdatedLogTime) {
		s.nextOutdatedLogTime = now.Add(time.Minute)
		slog.Warn("refusing the writes of a client that is older than release 0.4.0; upgrade it", "client", authorizer)
	}
}

// registerSession ends the producer's older session, which a paused forwarder may still hold open, and answers the handshake of added.
func (s *Server) registerSession(hello *pb.WriteHello, added *session) (isNewest bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added.counter = s.generations.advanceGeneration(hello)
	previous := s.sessions[hello.Producer] // It can be older than all entries of the table.
	if added.counter == nil || (previous != nil && previous.generation >= added.generation) {
		return false
	}
	if previous != nil {
		previous.supersede()
	}
	s.sessions[hello.Producer] = added
	s.activity.recordActivity(s.dependencies.Scheduler.Now(), &added.activity)
	added.counter.attachStream(added.stream, added.generation, s.activity.intervalMs.Load(), s.frozenSequence.Load())
	return true
}

func (s *Server) unregisterSession(producer uint64, removed *session) {
	removed.counter.detachStream(removed.stream)
	s.activity.removeSession(&removed.activity)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[producer] == removed {
		delete(s.sessions, producer)
	}
}
