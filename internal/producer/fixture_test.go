package producer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// fixture drives a Queue on a manual clock. The node "a" starts as the owner of all ranges, at epoch 1.
type fixture struct {
	t       testing.TB
	queue   *Queue
	now     time.Time
	routes  []Route
	streams []series.Stream // One for each range.

	connections  []*connection // In order of opening.
	isComplete   map[*Write]bool
	refreshCount int
	probes       []*route.Probe
}

// connection is the driver's state of a Session.
type connection struct {
	session      *Session
	isClosed     bool
	isRequestDue bool
	layouts      map[uint64][]*pb.Column
}

// point is one value of a sent mutation.
type point struct {
	rangeID uint32
	epoch   uint64
	value   float64
}

func newFixture(t testing.TB, config Config, rangeCount int) *fixture {
	f := &fixture{
		t:          t,
		now:        time.Unix(1, 0),
		routes:     slices.Repeat([]Route{{&Owner{Address: "a"}, 1}}, rangeCount),
		streams:    make([]series.Stream, rangeCount),
		isComplete: map[*Write]bool{},
	}
	f.queue = New(config, NewRouteTable(f.routes))
	for index, missingCount := 0, rangeCount; missingCount > 0; index++ {
		stream := series.Named(fmt.Sprint(index))
		if rangeID := series.RangeOf(stream.ID, rangeCount); f.streams[rangeID].Name == "" {
			f.streams[rangeID] = stream
			missingCount--
		}
	}
	return f
}

func (f *fixture) executeActions() {
	for _, action := range f.queue.TakeActions() {
		switch action.Kind {
		case OpenSession:
			f.connections = append(f.connections, &connection{session: action.Session})
		case SendRequest:
			f.findConnection(action.Session).isRequestDue = true
		case CloseSession:
			f.findConnection(action.Session).isClosed = true
		case CompleteWrite:
			if f.isComplete[action.Write] {
				f.t.Fatalf("write %v completed twice", action.Write.Token)
			}
			f.isComplete[action.Write] = true
		case RefreshRoutes:
			f.refreshCount++
		case StartProbe:
			f.probes = append(f.probes, action.Probe)
		}
	}
}

func (f *fixture) findConnection(session *Session) *connection {
	index := slices.IndexFunc(f.connections, func(c *connection) bool { return c.session == session })
	return f.connections[index]
}

func (f *fixture) newLayout(ranges ...int) *Layout {
	var streams []series.Stream
	for _, rangeID := range ranges {
		streams = append(streams, f.streams[rangeID])
	}
	return NewLayout(streams, len(f.routes))
}

// encodeFrame returns a write of one frame, in which each stream has baseValue plus the ID of its range.
func encodeFrame(routing *Routing, layout *Layout, baseValue int) *Write {
	frames := batch.Frames{Times: []int64{1}, ColumnCount: len(layout.columns)}
	for _, column := range layout.columns {
		frames.Values = append(frames.Values, float64(baseValue+int(column.rangeID)))
	}
	write := MakeWrite(routing, baseValue)
	write.AddFrames(layout, frames)
	return &write
}

func (f *fixture) submitWrite(write *Write) {
	f.queue.Submit(f.now, write)
	f.executeActions()
}

func (f *fixture) submitFrame(layout *Layout, baseValue int) *Write {
	write := encodeFrame(f.queue.GetRouting(), layout, baseValue)
	f.submitWrite(write)
	return write
}

// assignRange changes a route without telling the Queue.
func (f *fixture) assignRange(rangeID int, address string) {
	f.routes = slices.Clone(f.routes)
	f.routes[rangeID] = Route{&Owner{Address: address}, f.routes[rangeID].Epoch + 1}
}

func (f *fixture) publishRoutes() {
	f.queue.SetRoutes(f.now, NewRouteTable(f.routes))
	f.executeActions()
}

func (f *fixture) moveRange(rangeID int, address string) {
	f.assignRange(rangeID, address)
	f.publishRoutes()
}

func (f *fixture) advanceClock(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.queue.Tick(f.now)
	f.executeActions()
}

func (f *fixture) deliverResponse(c *connection, response *pb.WriteResponse) {
	f.queue.HandleResponse(f.now, c.session, response)
	f.executeActions()
}

func (f *fixture) breakConnection(c *connection) {
	f.queue.HandleDisconnect(f.now, c.session, series.Errorf(series.CodeUnavailable, "connection reset"))
	f.executeActions()
}

func (f *fixture) getConnection(address string) *connection {
	f.t.Helper()
	index := slices.IndexFunc(f.connections, func(c *connection) bool {
		return c.session.Address == address && !c.isClosed
	})
	if index < 0 {
		f.t.Fatalf("no session to %q is open", address)
	}
	return f.connections[index]
}

func (f *fixture) completeHandshake(address string) *connection {
	f.t.Helper()
	c := f.getConnection(address)
	f.deliverResponse(c, &pb.WriteResponse{})
	return c
}

// takeMessage returns nil unless the Queue has asked for a request on c, and has one.
func (f *fixture) takeMessage(c *connection) *pb.WriteRequest {
	if !c.isRequestDue {
		return nil
	}
	c.isRequestDue = false
	var request Request
	hasRequest := f.queue.TakeRequest(c.session, &request)
	f.executeActions()
	if !hasRequest {
		return nil
	}
	message := request.BuildMessage()
	if message.ResetLayouts {
		c.layouts = map[uint64][]*pb.Column{}
	}
	for _, layout := range message.Layouts {
		c.layouts[layout.Id] = layout.Columns
	}
	return message
}

func (f *fixture) decodePoints(c *connection, message *pb.WriteRequest) (points []point) {
	for _, mutation := range message.GetMutations() {
		columns := c.layouts[mutation.Layout]
		var block batch.Block
		if err := block.Parse(mutation.Points, len(columns)); err != nil {
			f.t.Fatal(err)
		}
		for index, value := range block.Frames().Values {
			column := columns[index%len(columns)]
			points = append(points, point{column.Range, column.Epoch, value})
		}
	}
	return points
}

func (f *fixture) requirePoints(c *connection, expected ...point) {
	f.t.Helper()
	message := f.takeMessage(c)
	if actual := f.decodePoints(c, message); !slices.Equal(actual, expected) {
		f.t.Fatalf("the request to %q has %v, expected %v", c.session.Address, actual, expected)
	}
}
