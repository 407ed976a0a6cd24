package transport

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

var errEnough = errors.New("all messages were received")

func TestReceiveEachDeliversEveryMessageOnceAndInOrder(t *testing.T) {
	started := make(chan struct{})
	close(started)
	for name, usesTLS := range map[string]bool{"tcp": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			const messageCount = 600
			createText := func(index int) string {
				return strings.Repeat(string(rune('a'+index%23)), []int{0, 1, 300, readBufferBytes, 40_000, 7, 600_000}[index%7])
			}
			conn := dialEcho(t, usesTLS, started)
			go func() {
				for index := range messageCount {
					conn.Send(&pb.Error{Message: createText(index)})
					// The receiver is sometimes idle, and sometimes behind.
					time.Sleep(time.Duration(rand.IntN(2)*rand.IntN(2000)) * time.Microsecond)
				}
			}()
			index := 0
			err := ReceiveEach(conn, func(actual *pb.Error, mayBlock bool) error {
				if index%5 == 0 && !mayBlock {
					return ErrWouldBlock
				}
				if expected := createText(index); actual.Message != expected {
					t.Errorf("message %d has %d bytes, expected %d", index, len(actual.Message), len(expected))
				}
				if index++; index == messageCount {
					return errEnough
				}
				return nil
			})
			if !errors.Is(err, errEnough) {
				t.Fatalf("err=%v after %d messages, expected %d messages", err, index, messageCount)
			}
		})
	}
}

func TestReceiveEachReportsTheEndThatArrivesWithTheLastMessage(t *testing.T) {
	for attempt := range 200 {
		sender, receiver := connectPair(t)
		go func() {
			time.Sleep(time.Duration(attempt) * 5 * time.Microsecond)
			sender.Send(&pb.Record{Sequence: 1})
			sender.Close()
		}()
		count := 0
		err := ReceiveEach(receiver, func(*pb.Record, bool) error { count++; return nil })
		if count != 1 || !errors.Is(err, io.EOF) {
			t.Fatalf("count=%d err=%v, expected one message and EOF", count, err)
		}
		receiver.Close()
	}
}

func TestBlockedHandlerDoesNotDelayOtherConnections(t *testing.T) {
	blockedSender, blocked := connectPair(t)
	otherSender, other := connectPair(t)
	isBlocked, mayContinue, result := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		result <- ReceiveEach(blocked, func(_ *pb.Record, mayBlock bool) error {
			if !mayBlock {
				return ErrWouldBlock
			}
			close(isBlocked)
			<-mayContinue
			return nil
		})
	}()
	time.Sleep(10 * time.Millisecond) // Both connections become idle.
	blockedSender.Send(&pb.Record{})
	<-isBlocked
	time.AfterFunc(10*time.Millisecond, func() { otherSender.Send(&pb.Record{}) })
	if err := ReceiveEach(other, func(*pb.Record, bool) error { return errEnough }); !errors.Is(err, errEnough) {
		t.Errorf("err=%v, expected a message", err)
	}
	close(mayContinue)
	blocked.Close()
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Errorf("err=%v, expected %v", err, net.ErrClosed)
	}
}
