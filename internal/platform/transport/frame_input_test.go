package transport

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// newTestLimit admits one frame at a time.
func newTestLimit(decodedBytes int64, refusal error) *InputLimit {
	return &InputLimit{
		Pool:         budget.NewPool(task.System, budget.Config{StallTimeout: time.Second, QueueTimeout: time.Minute}),
		MeasureFrame: func([]byte) (int64, error) { return decodedBytes, refusal },
	}
}

func TestLengthPrefixAloneAllocatesLittle(t *testing.T) {
	sender, receiver := connectPair(t)
	receiver.LimitInput(t.Context(), newTestLimit(0, nil))
	sender.SendFrame(binary.LittleEndian.AppendUint32(nil, MaxFrameBytes))
	sender.Close()
	_, err := receiver.ReadFrame()
	require.ErrorIs(t, err, io.EOF)
	require.LessOrEqual(t, cap(receiver.input.received), budget.MinBufferBytes)
}

func TestStalledFrameYieldsItsMemory(t *testing.T) {
	limit := newTestLimit(0, nil)
	expected := make([]byte, 1<<20)
	frame := EncodeFrame(&pb.Record{Body: expected})
	stalledSender, stalled := connectPair(t)
	stalledSender.SendFrame(frame[:len(frame)-1])
	failure := make(chan error, 1)
	go func() {
		release := stalled.LimitInput(t.Context(), limit)
		defer release()
		failure <- stalled.Receive(new(pb.Record))
	}()
	sender, receiver := connectPair(t)
	receiver.LimitInput(t.Context(), limit)
	for len(failure) == 0 { // The stalled frame may not have its lease yet.
		sender.SendFrame(frame)
		var actual pb.Record
		require.NoError(t, receiver.Receive(&actual))
		require.Equal(t, expected, actual.Body)
	}
	require.Error(t, <-failure)
}

func TestRefusedFrameIsNotDecoded(t *testing.T) {
	sender, receiver := connectPair(t)
	refusal := series.Errorf(series.CodeTooLarge, "too many mutations")
	receiver.LimitInput(t.Context(), newTestLimit(0, refusal))
	sender.Send(&pb.Record{Sequence: 1})
	var actual pb.Record
	require.ErrorIs(t, receiver.Receive(&actual), refusal)
	require.Zero(t, actual.Sequence)
}

func TestFrameOfLargeDecodedSizeLeavesTheEventLoop(t *testing.T) {
	sender, receiver := connectPair(t)
	limit := newTestLimit(maxLoopFrameBytes, nil)
	limit.Pool = budget.NewPool(task.System, budget.Config{LimitBytes: 1 << 30})
	receiver.LimitInput(t.Context(), limit)
	time.AfterFunc(10*time.Millisecond, func() { sender.Send(&pb.Record{Sequence: 1}) })
	var mayHaveBlocked bool
	err := ReceiveEach(receiver, func(_ *pb.Record, mayBlock bool) error {
		mayHaveBlocked = mayBlock
		return errEnough
	})
	require.ErrorIs(t, err, errEnough)
	require.True(t, mayHaveBlocked)
}

func TestSlowMessagesLeaveTheEventLoop(t *testing.T) {
	sender, receiver := connectPair(t)
	var frames []byte
	for sequence := range uint64(3) {
		frames = append(frames, EncodeFrame(&pb.Record{Sequence: sequence, Body: make([]byte, readBufferBytes)})...)
	}
	time.AfterFunc(10*time.Millisecond, func() { sender.SendFrame(frames) })
	loopCallCount := 0
	err := ReceiveEach(receiver, func(record *pb.Record, mayBlock bool) error {
		if !mayBlock {
			loopCallCount++
		}
		time.Sleep(20 * time.Millisecond)
		if record.Sequence == 2 {
			return errEnough
		}
		return nil
	})
	require.ErrorIs(t, err, errEnough)
	require.LessOrEqual(t, loopCallCount, 1)
}

func TestSmallMutationDoesNotRetainALargeFrame(t *testing.T) {
	layout := &pb.Layout{Columns: []*pb.Column{{Stream: &pb.Stream{Id: make([]byte, 4096)}}}}
	frame := pb.Marshal(&pb.WriteRequest{Layouts: []*pb.Layout{layout}, Mutations: []*pb.Mutation{{Points: []byte{7}}}})
	var request pb.WriteRequest
	require.NoError(t, decodeFrame(frame, &request))
	clear(frame)
	require.Equal(t, []byte{7}, request.Mutations[0].Points)
}

func TestSlowFrameIsReportedWhileItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes = 10
		sender, receiver := net.Pipe()
		defer sender.Close()
		conn, err := newConn(receiver, bufio.NewReader(receiver))
		require.NoError(t, err)
		reportCount := 0
		ObserveSlowFrames(conn, func() { reportCount++ })
		go func() {
			_, _ = sender.Write([]byte{frameBytes, 0, 0, 0})
			for range frameBytes {
				time.Sleep(progressInterval / 2)
				_, _ = sender.Write([]byte{1})
			}
		}()
		_, err = conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, 4, reportCount)
	})
}
