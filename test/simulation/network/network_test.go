package network

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const (
	latency = time.Millisecond
	address = "server"
)

// fixture is a client, and a server that records what it receives.
type fixture struct {
	loop           *virtual.Loop
	client, server *Endpoint
	events         []string
}

func newFixture() *fixture {
	f := &fixture{loop: virtual.NewLoop(1)}
	network := New(f.loop, func() time.Duration { return latency })
	f.client = network.AddHost().NewEndpoint(f.loop.NewProcess("client"))
	f.server = network.AddHost().NewEndpoint(f.loop.NewProcess("server"))
	f.server.Host.AddAddress(address)
	f.server.Listen(address, f)
	return f
}

func (f *fixture) record(event any) {
	f.events = append(f.events, fmt.Sprint(f.loop.Now(), " ", event))
}

func (f *fixture) ServeAppends(stream transport.Stream) {
	f.record(transport.ReceiveEach(stream, func(request *pb.AppendRequest, mayBlock bool) error {
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		f.record(request.Round)
		return nil
	}))
}

func (f *fixture) OpenPresence(cluster.JournalID) func() {
	return func() { f.record("presence closed") }
}

func (f *fixture) refuseSeal(_ context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	return nil, series.Errorf(series.CodeNotFound, "journal %d", request.Journal)
}

func (f *fixture) requireEvents(t *testing.T, runClient func(), expected ...string) {
	t.Helper()
	f.client.Process.Go(runClient)
	if err := f.loop.Run(); err != nil || !slices.Equal(f.events, expected) {
		t.Errorf("Run returned %v after the events %q, expected %q", err, f.events, expected)
	}
}

func TestStreamDeliversInOrderThroughEachFault(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(*Link)
		expected []string
	}{
		"none":      {func(*Link) {}, []string{"3ms 1", "4ms 2", "4ms EOF"}},
		"partition": {func(l *Link) { l.Block(time.Second) }, []string{"1.003s 1", "1.003s 2", "1.003s EOF"}},
		"delay of the first message": {
			func(l *Link) { l.Degrade(Conditions{Delay: time.Second}, 1) }, []string{"1.003s 1", "1.003s 2", "1.003s EOF"}},
		"repeated loss of the first message": {
			func(l *Link) { l.Degrade(Conditions{LossProbability: 1}, 1) }, []string{"3.003s 1", "3.003s 2", "3.003s EOF"}},
		"low bandwidth": {
			func(l *Link) { l.Degrade(Conditions{BytesPerSecond: 1000}, time.Hour) }, []string{"69ms 1", "135ms 2", "199ms EOF"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.requireEvents(t, func() {
				stream, _ := f.client.DialAppends(context.Background(), address)
				f.server.Host.GetLink(f.client.Host).Block(time.Hour)
				test.inject(f.client.Host.GetLink(f.server.Host))
				stream.Send(&pb.AppendRequest{Round: 1})
				f.client.Process.Sleep(context.Background(), latency)
				stream.SendFrame(transport.EncodeFrame(&pb.AppendRequest{Round: 2}))
				stream.Close()
			}, test.expected...)
		})
	}
}

func TestCallReportsEachFailureAtItsTime(t *testing.T) {
	for expected, inject := range map[string]func(*fixture){
		"2ms not_found: journal 7":            func(*fixture) {},
		"2ms unavailable: connection refused": func(f *fixture) { f.server.Close() },
		"500ms unavailable: context deadline exceeded": func(f *fixture) {
			f.server.Host.SetPower(false)
			f.server.Close()
		},
		"2ms unavailable: the server belongs to another cluster": func(f *fixture) {
			f.client.GetClusterID = func() uint64 { return 1 }
			f.server.GetClusterID = func() uint64 { return 2 }
		},
	} {
		f := newFixture()
		inject(f)
		f.requireEvents(t, func() {
			ctx, cancel := f.client.Process.WithTimeout(context.Background(), 500*time.Millisecond)
			defer cancel()
			_, err := Call(ctx, f.client, address, (*fixture).refuseSeal, &pb.SealRequest{Journal: 7})
			f.record(err)
		}, expected)
	}
}

func TestPowerLossDropsUnsentMessagesAndClosesNothing(t *testing.T) {
	f := newFixture()
	f.requireEvents(t, func() {
		stream, _ := f.client.DialAppends(context.Background(), address)
		defer stream.Close()
		stream.Send(&pb.AppendRequest{Round: 1})
		f.client.Host.GetLink(f.server.Host).Block(time.Second)
		stream.Send(&pb.AppendRequest{Round: 2})
		f.client.Host.SetPower(false)
		f.client.Close()
	}, "3ms 1", "15.002s connection timed out")
}

func TestCrashClosesThePresenceConnectionFirst(t *testing.T) {
	f := newFixture()
	f.loop.Schedule(time.Second, f.client.Close)
	f.loop.Schedule(time.Second+latency+1, f.loop.Stop)
	f.requireEvents(t, func() {
		_, _ = f.client.DialAppends(context.Background(), address)
		f.record(f.client.HoldPresence(context.Background(), address, 1))
	}, "1.001s presence closed")
}

func TestSiteRoundTrip(t *testing.T) {
	f := newFixture()
	f.server.Host.Site = 1
	f.server.network.SetRoundTrip(0, 1, 40*time.Millisecond)
	f.client.Host.GetLink(f.server.Host).Transmit(0, func() {
		f.server.Host.GetLink(f.client.Host).Transmit(0, func() {
			f.record("response")
			f.loop.Stop()
		})
	})
	if err := f.loop.Run(); err != nil {
		t.Fatal(err)
	}
	if expected := []string{"42ms response"}; !slices.Equal(f.events, expected) {
		t.Errorf("events are %q, expected %q", f.events, expected)
	}
}
