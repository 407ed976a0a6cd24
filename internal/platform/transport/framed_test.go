package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func newReceiver(input []byte) *Conn { return &Conn{reader: bufio.NewReader(bytes.NewReader(input))} }

func connectPair(t testing.TB) (sender, receiver *Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return wrapConn(t, dialed), wrapConn(t, accepted)
}

func wrapConn(t testing.TB, raw net.Conn) *Conn {
	t.Helper()
	conn, err := newConn(raw, bufio.NewReader(raw))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn
}

func TestFramesKeepTheirOrderThroughTheBacklog(t *testing.T) {
	sender, receiver := connectPair(t)
	// Nothing reads yet, so the socket fills in the middle of a frame.
	sizes := slices.Concat(slices.Repeat([]int{0, 1, maxInlineWriteBytes - 100}, 200), slices.Repeat([]int{4 * maxInlineWriteBytes, 1}, 20))
	for index, size := range sizes {
		sender.Send(&pb.Record{Sequence: uint64(index), Body: make([]byte, size)})
	}
	for index, size := range sizes {
		var actual pb.Record
		if err := receiver.Receive(&actual); err != nil || actual.Sequence != uint64(index) || len(actual.Body) != size {
			t.Fatalf("sequence=%d size=%d err=%v, expected sequence=%d size=%d", actual.Sequence, len(actual.Body), err, index, size)
		}
	}
}

func TestOversizedFrameIsRefusedBeforeItsBody(t *testing.T) {
	if err := newReceiver(binary.LittleEndian.AppendUint32(nil, MaxFrameBytes+1)).Receive(&pb.Record{}); !series.HasCode(err, series.CodeTooLarge) {
		t.Fatalf("err=%v, expected code %s", err, series.CodeTooLarge)
	}
}

func FuzzReceive(f *testing.F) {
	write := EncodeFrame(&pb.WriteRequest{Layouts: []*pb.Layout{{Id: 1, Columns: []*pb.Column{{Stream: pb.NewStream(series.Named("a"))}}}},
		Mutations: []*pb.Mutation{{Layout: 1, Points: []byte{1, 2}}}})
	f.Add(slices.Concat(write, EncodeFrame(&pb.AppendRequest{Record: &pb.Record{Sequence: 1, Body: []byte{1}}})))
	f.Fuzz(func(t *testing.T, input []byte) {
		receiver := newReceiver(input)
		for _, pair := range [][2]pb.Message{{&pb.WriteRequest{}, &pb.WriteRequest{}}, {&pb.AppendRequest{}, &pb.AppendRequest{}}} {
			if receiver.Receive(pair[0]) != nil {
				return
			}
			if err := newReceiver(EncodeFrame(pair[0])).Receive(pair[1]); err != nil || pb.Size(pair[0]) != pb.Size(pair[1]) {
				t.Fatalf("message %v became %v with err=%v", pair[0], pair[1], err)
			}
		}
	})
}

func TestOnlyACompleteFrameCountsAsBuffered(t *testing.T) {
	frame := EncodeFrame(&pb.WriteResponse{DurableCount: 1})
	for extraBytes := range len(frame) {
		receiver := newReceiver(bytes.Repeat(frame, 3)[:2*len(frame)+extraBytes])
		for _, expected := range []bool{true, false} {
			_, err := receiver.ReadFrame()
			if actual := HasBufferedFrame(receiver); err != nil || actual != expected {
				t.Fatalf("HasBufferedFrame=%v and err=%v with extraBytes=%d, expected %v", actual, err, extraBytes, expected)
			}
		}
	}
}
