package producer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	modelRangeCount = 8
	modelStepCount  = 1500
)

// The node at releasedAddress neither continues a count, nor a connection after a refusal.
const releasedAddress = "c"

var modelAddresses = []string{"a", "b", releasedAddress}

// model runs a Queue against nodes that follow the write protocol, over connections
// that delay and lose messages. Write i has the base value i*modelRangeCount.
type model struct {
	*fixture
	random  *rand.Rand
	layouts []*Layout
	routing *Routing // For the next write. It can be outdated.

	writes         []*modelWrite
	sessions       []*nodeSession
	newestSessions map[string]*nodeSession // Of those that each node has accepted.
	// lastDurable has the highest index of a write to each range that was reported as durable.
	lastDurable [modelRangeCount]int
	trace       []string
}

type modelWrite struct {
	*Write
	isWritten, isStored [modelRangeCount]bool
}

// nodeSession is the node's end of a connection, and the messages in transit.
type nodeSession struct {
	*connection
	isAccepted, hasEnded bool
	isDiscarding         bool
	firstGeneration      uint64
	durableCount         uint64
	requests             []modelRequest
	responses            []*pb.WriteResponse
}

type modelRequest struct {
	points         []point
	mutationCount  int
	followsRefusal bool
}

func (m *model) submitRandomFrame() {
	layout := m.layouts[m.random.IntN(len(m.layouts))]
	write := &modelWrite{Write: encodeFrame(m.routing, layout, len(m.writes)*modelRangeCount)}
	for _, column := range layout.columns {
		write.isWritten[column.rangeID] = true
	}
	m.writes = append(m.writes, write)
	m.submitWrite(write.Write)
	m.routing = m.queue.GetRouting()
}

// listActiveSessions includes closed connections whose messages are still in transit.
func (m *model) listActiveSessions() (active []*nodeSession) {
	for _, c := range m.connections[len(m.sessions):] {
		m.sessions = append(m.sessions, &nodeSession{connection: c})
	}
	for _, s := range m.sessions {
		if !s.isClosed || len(s.requests) > 0 || len(s.responses) > 0 {
			active = append(active, s)
		}
	}
	return active
}

func (m *model) sendRequest(s *nodeSession) {
	message := m.takeMessage(s.connection)
	if message != nil {
		points := m.decodePoints(s.connection, message)
		s.requests = append(s.requests, modelRequest{points, len(message.Mutations), message.FollowsRefusal})
		m.trace = append(m.trace, fmt.Sprint(s.session.Address, s.session.Hello.Generation, s.requests))
	}
}

func (m *model) acceptSession(s *nodeSession) {
	address, hello := s.session.Address, s.session.Hello
	s.isAccepted, s.firstGeneration = true, hello.Generation
	handshakeResponse := &pb.WriteResponse{}
	previous := m.newestSessions[address]
	if previous != nil && previous.firstGeneration == hello.FirstGeneration && address != releasedAddress {
		s.firstGeneration, s.durableCount = previous.firstGeneration, previous.durableCount
		handshakeResponse.DurableCount, handshakeResponse.AcceptedCount = s.durableCount, new(s.durableCount)
	}
	m.newestSessions[address] = s
	s.responses = append(s.responses, handshakeResponse)
}

func (m *model) receiveRequest(s *nodeSession, refusal *series.Error) {
	address := s.session.Address
	if !s.isAccepted {
		m.acceptSession(s)
	}
	if len(s.requests) == 0 {
		return
	}
	request := s.requests[0]
	s.requests = s.requests[1:]
	if s.hasEnded || s != m.newestSessions[address] || (s.isDiscarding && !request.followsRefusal) {
		return
	}
	s.isDiscarding = false
	response := &pb.WriteResponse{}
	for _, p := range request.points {
		if route := m.routes[p.rangeID]; route.Epoch != p.epoch {
			refusal = errNotOwner
			response.RefusedRanges = append(response.RefusedRanges, p.rangeID)
		} else if route.Owner.Address != address {
			m.t.Fatalf("%q received %v, expected %q", address, p, route.Owner.Address)
		}
	}
	switch {
	case response.RefusedRanges != nil && address != releasedAddress:
		response, s.isDiscarding = makeRangeRefusal(s.durableCount, response.RefusedRanges...), true
	case refusal != nil:
		response.Refusal, s.hasEnded = pb.NewError(refusal), true
	default:
		m.storePoints(request.points)
		s.durableCount += uint64(request.mutationCount)
	}
	response.DurableCount = s.durableCount
	s.responses = append(s.responses, response)
}

func (m *model) storePoints(points []point) {
	for _, p := range points {
		index := int(p.value) / modelRangeCount
		if uint32(p.value)%modelRangeCount != p.rangeID {
			m.t.Fatalf("%v has the value of another column", p)
		}
		if index < m.lastDurable[p.rangeID] {
			m.t.Fatalf("write %d follows the durable write %d in range %d", index, m.lastDurable[p.rangeID], p.rangeID)
		}
		for earlierIndex, earlier := range m.writes[:index] {
			if earlier.isWritten[p.rangeID] && !earlier.isStored[p.rangeID] && earlier.failure == nil {
				m.t.Fatalf("write %d precedes write %d in range %d", index, earlierIndex, p.rangeID)
			}
		}
		m.writes[index].isStored[p.rangeID] = true
	}
}

func (m *model) receiveResponse(s *nodeSession) {
	if len(s.responses) > 0 {
		m.deliverResponse(s.connection, s.responses[0])
		s.responses = s.responses[1:]
		m.checkOutcomes()
	}
}

func (m *model) checkOutcomes() {
	for index, write := range m.writes {
		switch {
		case !m.isComplete[write.Write]:
		case write.failure != nil:
			if !write.mayBeStored && slices.Contains(write.isStored[:], true) {
				m.t.Fatalf("write %d is stored, but failed with %#v", index, write.Err())
			}
		case write.isStored != write.isWritten:
			m.t.Fatalf("the durable write %d has isStored=%v, expected %v", index, write.isStored, write.isWritten)
		default:
			for rangeID, isWritten := range write.isWritten {
				if isWritten {
					m.lastDurable[rangeID] = index
				}
			}
		}
	}
}

func (m *model) runRandomStep() {
	switch percentile := m.random.IntN(100); {
	case percentile < 12:
		m.submitRandomFrame()
	case percentile < 15:
		m.assignRange(m.random.IntN(modelRangeCount), modelAddresses[m.random.IntN(len(modelAddresses))])
	case percentile < 18:
		m.publishRoutes()
	case percentile < 23:
		m.advanceClock(TickInterval)
	default:
		if active := m.listActiveSessions(); len(active) > 0 {
			m.runSessionStep(active[m.random.IntN(len(active))])
		}
	}
}

func (m *model) runSessionStep(s *nodeSession) {
	switch percentile := m.random.IntN(100); {
	case percentile < 2:
		m.breakConnection(s.connection)
	case percentile < 4:
		m.receiveRequest(s, series.Errorf(series.CodeJournalFull, "full"))
	case percentile < 36:
		m.sendRequest(s)
	case percentile < 68:
		m.receiveRequest(s, nil)
	default:
		m.receiveResponse(s)
	}
}

// drainQueue runs without faults, and requires that all writes complete before a session can time out.
func (m *model) drainQueue() {
	m.publishRoutes()
	for range sessionTimeout / TickInterval / 2 {
		m.advanceClock(TickInterval)
		for _, s := range m.listActiveSessions() {
			m.sendRequest(s)
			m.receiveRequest(s, nil)
			m.receiveResponse(s)
		}
	}
	m.checkOutcomes()
	canFail := m.queue.config != Config{}
	for index, write := range m.writes {
		if !m.isComplete[write.Write] || (write.Err() != nil && !canFail) {
			m.t.Fatalf("write %d has isComplete=%v and err=%v", index, m.isComplete[write.Write], write.Err())
		}
	}
	if actual := m.queue.GetBufferedBytes(); actual != 0 {
		m.t.Fatalf("bufferedBytes=%d, expected 0", actual)
	}
}

// runModel returns a trace of the requests.
func runModel(t *testing.T, seed uint64) []string {
	config := []Config{{}, {RetryTimeout: 400 * time.Millisecond}, {FailWhenFull: true}}[seed%3]
	m := &model{
		fixture:        newFixture(t, config, modelRangeCount),
		random:         rand.New(rand.NewPCG(seed, 0)),
		newestSessions: map[string]*nodeSession{},
	}
	m.routing = m.queue.GetRouting()
	for _, columnCount := range []int{1, 1, 2, 4, modelRangeCount} {
		m.layouts = append(m.layouts, m.newLayout(m.random.Perm(modelRangeCount)[:columnCount]...))
	}
	for range modelStepCount {
		m.runRandomStep()
	}
	m.drainQueue()
	return m.trace
}

func TestRandomFaultsPreserveOrderAndOutcomesAndReplayExactly(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			expected := runModel(t, seed)
			actual := runModel(t, seed)
			if len(expected) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("two runs sent %d and %d requests, expected equal and non-empty traces", len(expected), len(actual))
			}
		})
	}
}
