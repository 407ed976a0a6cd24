//go:build e2e

package faulttest

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/probe"
)

type badFrame struct {
	name     string
	frame    []byte
	expected series.Code
}

func encodePoint(timestamp int64) []byte {
	return batch.Encode(batch.Frames{Times: []int64{timestamp}, Values: []float64{0.1}, ColumnCount: 1}, []int32{0})
}

// makeValidRequest has two mutations, so that a refusal of the second must also discard the first.
func makeValidRequest(column *pb.Column) *pb.WriteRequest {
	return &pb.WriteRequest{
		Layouts:   []*pb.Layout{{Id: 1, Columns: []*pb.Column{{Stream: column.Stream.Copy(), Range: column.Range, Epoch: column.Epoch}}}},
		Mutations: []*pb.Mutation{{Layout: 1, Points: encodePoint(1)}, {Layout: 1, Points: encodePoint(2)}},
	}
}

func listBadFrames(route *pb.Column) []badFrame {
	frames := []badFrame{
		{"not protobuf", []byte{3, 0, 0, 0, 0xff, 0xff, 0xff}, series.CodeInvalid},
		{"oversized frame", binary.LittleEndian.AppendUint32(nil, transport.MaxFrameBytes+1), series.CodeTooLarge},
	}
	add := func(name string, expected series.Code, change func(*pb.Layout, *pb.Column, *pb.Mutation)) {
		request := makeValidRequest(route)
		change(request.Layouts[0], request.Layouts[0].Columns[0], request.Mutations[1])
		frames = append(frames, badFrame{name, transport.EncodeFrame(request), expected})
	}
	for name, change := range map[string]func(*pb.Mutation){
		"undefined layout":   func(m *pb.Mutation) { m.Layout = 2 },
		"unknown kind":       func(m *pb.Mutation) { m.Kind = 99 },
		"empty block":        func(m *pb.Mutation) { m.Points = nil },
		"unknown flags":      func(m *pb.Mutation) { m.Points[0] = 0xff },
		"missing value byte": func(m *pb.Mutation) { m.Points = m.Points[:len(m.Points)-1] },
		"surplus value":      func(m *pb.Mutation) { m.Points = append(m.Points, make([]byte, 8)...) },
		"missing frame":      func(m *pb.Mutation) { m.Points[1] = 2 },
		"end of time":        func(m *pb.Mutation) { m.Points = encodePoint(series.EndOfTime) },
		"metadata mutation":  func(m *pb.Mutation) { m.Kind, m.Streams = pb.Mutation_KIND_DESCRIBE, []*pb.Stream{route.Stream} },
		"inverted interval": func(m *pb.Mutation) {
			m.Kind, m.Points, m.Interval = pb.Mutation_KIND_DELETE_INTERVAL, nil, &pb.Interval{Start: 2, End: 1}
		},
	} {
		add(name, series.CodeInvalid, func(_ *pb.Layout, _ *pb.Column, m *pb.Mutation) { change(m) })
	}
	for name, change := range map[string]func(*pb.Column){
		"no stream":         func(c *pb.Column) { c.Stream = nil },
		"short ID":          func(c *pb.Column) { c.Stream.Id = c.Stream.Id[:3] },
		"empty name":        func(c *pb.Column) { c.Stream.Name = "" },
		"long name":         func(c *pb.Column) { c.Stream.Name = strings.Repeat("x", series.MaxNameBytes+1) },
		"control character": func(c *pb.Column) { c.Stream.Name = "a\nb" },
		"nonexistent range": func(c *pb.Column) { c.Range = 1 << 30 },
	} {
		add(name, series.CodeInvalid, func(_ *pb.Layout, c *pb.Column, _ *pb.Mutation) { change(c) })
	}
	add("no columns", series.CodeInvalid, func(l *pb.Layout, _ *pb.Column, _ *pb.Mutation) { l.Columns = nil })
	add("too many columns", series.CodeTooLarge, func(l *pb.Layout, _ *pb.Column, _ *pb.Mutation) { l.Columns = slices.Repeat(l.Columns, 1<<14+1) })
	add("too many frames", series.CodeTooLarge, func(_ *pb.Layout, _ *pb.Column, m *pb.Mutation) {
		m.Points = append(binary.AppendUvarint([]byte{0}, 1<<40), make([]byte, 16)...)
	})
	add("past epoch", series.CodeNotOwner, func(_ *pb.Layout, c *pb.Column, _ *pb.Mutation) { c.Epoch-- })
	add("future epoch", series.CodeNotOwner, func(_ *pb.Layout, c *pb.Column, _ *pb.Mutation) { c.Epoch += 1000 })
	return frames
}

// sendFrames returns the response that acknowledges or refuses the first of frames.
func (s *scenario) sendFrames(address string, frames ...[]byte) *pb.WriteResponse {
	s.t.Helper()
	var response pb.WriteResponse
	s.runWithTimeout(func(ctx context.Context) error {
		conn, err := probe.Connect(ctx, s.dialer, address)
		if err != nil {
			return err
		}
		conn.SendFrame(slices.Concat(frames...))
		return conn.Receive(&response)
	})
	return &response
}

func TestBadInputIsRefusedAndNeverJournaled(t *testing.T) {
	s := startCluster(t, makeConfig(noFlushes))
	// A handoff of the first rebalancing journals a record, and changes the route.
	s.waitForState(func(state *cluster.State) bool { return len(placement.Planner{}.Rebalance(state)) == 0 })
	s.waitUntil(reclaimTimeout, s.checkJournalsEmpty)
	stream := series.Named("bad-input")
	owner := s.connection.OwnerOf(stream.ID)
	route, err := probe.ReadRoute(t.Context(), s.dialer, owner.Address, stream)
	s.require(err)
	valid := transport.EncodeFrame(makeValidRequest(route))
	sendBadFrames := func() {
		for _, bad := range listBadFrames(route) {
			// A refusal also ends the connection for the valid request that follows.
			response := s.sendFrames(owner.Address, bad.frame, valid)
			refusal := response.Refusal
			if response.DurableCount != 0 || refusal == nil || refusal.ToSeries().Code != bad.expected || refusal.MayBeStored || refusal.Message == "" {
				t.Errorf("%s: the node replied %v, expected a refusal with the code %s", bad.name, response, bad.expected)
			}
		}
	}
	sendBadFrames()
	s.require(s.checkJournalsEmpty(t.Context()))

	// The same layout is accepted with valid mutations.
	if response := s.sendFrames(owner.Address, valid); response.DurableCount != 2 {
		t.Fatalf("the node replied %v to a valid request, expected 2 durable mutations", response)
	}
	s.startLoad()
	sendBadFrames()
	s.killOwner(owner.Node)
	s.runWithTimeout(func(ctx context.Context) error {
		points, err := s.connection.Raw(ctx, stream.ID, series.AllTime)
		if expected := []int64{1, 2}; err == nil && !slices.Equal(points.Times, expected) {
			err = fmt.Errorf("stream %s has the times %v, expected %v", stream.Name, points.Times, expected)
		}
		return err
	})
	s.finish()
}
