package configstore

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

// testProxy stands for one member. It forwards connections to etcd.
type testProxy struct {
	net.Listener
	isSilent      atomic.Bool
	receivedBytes atomic.Int64 // From etcd.
	close         context.CancelFunc
}

func startTestProxy(t *testing.T, target string) *testProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p := &testProxy{Listener: listener, close: cancel}
	go func() {
		for client, err := p.Accept(); err == nil; client, err = p.Accept() {
			context.AfterFunc(ctx, func() { _ = client.Close() })
			if server, err := net.Dial("tcp", target); err == nil {
				go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
				go p.forwardResponses(client, server)
			}
		}
	}()
	return p
}

func (p *testProxy) forwardResponses(client, server net.Conn) {
	buffer := make([]byte, 64<<10)
	for count, err := server.Read(buffer); err == nil; count, err = server.Read(buffer) {
		if p.receivedBytes.Add(int64(count)); !p.isSilent.Load() {
			_, _ = client.Write(buffer[:count])
		}
	}
}

func TestMirrorWatchesOneMemberAndReplacesItWhenItFails(t *testing.T) {
	for name, breakMember := range map[string]func(*testProxy){
		"silent": func(p *testProxy) { p.isSilent.Store(true) },
		"closed": func(p *testProxy) { p.close() },
	} {
		t.Run(name, func(t *testing.T) {
			const rootBytes, flushCount = 100 << 10, 40
			s := startTestStore(t, 1)
			target := s.pool.members[0].Endpoint()
			proxies := []*testProxy{startTestProxy(t, target), startTestProxy(t, target)}
			mirror := openStore(t, proxies[0].Addr().String(), proxies[1].Addr().String())
			require.NoError(t, mirror.Load(t.Context()))
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var sequence uint64
			flushAndWait := func() {
				sequence++
				s.update(cluster.CommitFlushes(1, []cluster.Flush{{Base: s.Snapshot().Ranges[0], Root: make([]byte, rootBytes), Sequence: sequence}}))
				_, err := mirror.WaitUntil(ctx, func(state *cluster.State) bool { return state.Ranges[0].Flushed.Sequence == sequence })
				require.NoError(t, err)
			}
			// etcd can delay the first events of a watch by 100 ms, and only an event shows that it is redundant.
			for proxies[0].receivedBytes.Load() < rootBytes || proxies[1].receivedBytes.Load() < rootBytes {
				flushAndWait()
				time.Sleep(50 * time.Millisecond)
			}
			for range flushCount {
				flushAndWait()
			}
			if actual, limit := proxies[0].receivedBytes.Load()+proxies[1].receivedBytes.Load(), int64(2*flushCount*rootBytes); actual >= limit {
				t.Errorf("the mirror received %d bytes, expected less than the %d of two watches", actual, limit)
			}
			mirror.snapshots.mutex.Lock()
			breakMember(proxies[mirror.snapshots.sourceMember])
			mirror.snapshots.mutex.Unlock()
			flushAndWait()
		})
	}
}

func TestRevisionsThatShareASnapshotAreAllPublished(t *testing.T) {
	s := startTestStore(t, 1)
	s.snapshots.limiter.SetBurst(1)
	s.snapshots.limiter.SetLimit(2)
	other, err := s.Redial()
	require.NoError(t, err)
	defer other.Close()
	require.NoError(t, other.Load(t.Context()))
	testStore{other, t}.update(cluster.BeginDrain(1), cluster.BeginDrain(2), cluster.BeginSeal(1), cluster.DecideEnd(1, 7))
	state, err := s.WaitUntil(t.Context(), func(state *cluster.State) bool { return state.Revision == other.Snapshot().Revision })
	require.NoError(t, err)
	if actual := state.Journals; actual[1].End != 7 || !actual[2].Draining {
		t.Errorf("the journals are %+v and %+v, expected the end 7 and a drain", actual[1], actual[2])
	}
}
