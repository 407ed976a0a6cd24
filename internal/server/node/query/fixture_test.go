package query_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// fixture is two query servers over one range, of which one is the owner.
type fixture struct {
	client    *client.Client
	store     *tree.Store
	state     tree.RangeState // Constant while queries run.
	addresses [2]string

	mutex sync.Mutex
	epoch uint64 // The owner is addresses[epoch%2].
	// intercept, if not nil, handles each call of the query service.
	intercept     func(response http.ResponseWriter, request *http.Request, next http.Handler)
	snapshotCount int // Taken and not released.
}

type fixtureNode struct {
	pbconnect.UnimplementedRoutingServiceHandler
	*fixture
	index uint64
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{store: tree.NewStore(memory.New(), 64<<20), epoch: 2, state: tree.RangeState{Deltas: map[series.StreamID][]memtable.Delta{}}}
	for index := range f.addresses {
		node, mux := &fixtureNode{fixture: f, index: uint64(index)}, http.NewServeMux()
		mux.Handle(pbconnect.NewRoutingServiceHandler(node, transport.HandlerOptions()))
		path, handler := pbconnect.NewQueryServiceHandler(query.NewService(node, nil, f.store, singleOwner{}), transport.HandlerOptions())
		mux.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) {
			f.mutex.Lock()
			intercept := f.intercept
			f.mutex.Unlock()
			request = request.WithContext(addCaller(request.Context()))
			if intercept != nil {
				intercept(response, request, handler)
			} else {
				handler.ServeHTTP(response, request)
			}
		})
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		f.addresses[index] = strings.TrimPrefix(server.URL, "http://")
	}
	var err error
	if f.client, err = client.Connect(t.Context(), "http://"+f.addresses[0], client.Options{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.client.Close)
	return f
}

// addCaller does what the guard of a server does for a caller with every right.
func addCaller(ctx context.Context) context.Context {
	return security.WithCaller(ctx, security.Caller{})
}

// singleOwner is a cluster whose one range belongs to the node that asks.
type singleOwner struct{ local source.Owner }

func (singleOwner) GetScheduler() task.Scheduler       { return task.System }
func (singleOwner) GetFormerNames() formernames.Record { return formernames.None }
func (singleOwner) RangeCount() int                    { return 1 }

func (singleOwner) NewRouter(local source.Owner) source.Router { return singleOwner{local} }

func (singleOwner) FindSnapshot(id series.SnapshotID) series.Snapshot { return series.Snapshot{ID: id} }

func (o singleOwner) CallOwners(ctx context.Context, call source.Call) error {
	if len(call.Ranges) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return call.Send(ctx, o.local, call.ListIndexes())
}

func (f *fixture) setIntercept(intercept func(http.ResponseWriter, *http.Request, http.Handler)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.intercept = intercept
}

// limitPages ends every page after its first element.
func limitPages(f *fixture) (callCount *atomic.Int64) {
	callCount = new(atomic.Int64)
	f.setIntercept(func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		callCount.Add(1)
		if request.URL.Path == pbconnect.QueryServiceListStreamsProcedure { // Its request is no QueryRequest.
			next.ServeHTTP(response, request)
			return
		}
		// In a concatenation of protobuf messages, the last value of a field wins.
		suffix, _ := (&pb.QueryRequest{PageBytes: 1}).MarshalVT()
		limited := request.Clone(request.Context())
		limited.Body, limited.ContentLength = io.NopCloser(io.MultiReader(request.Body, bytes.NewReader(suffix))), -1
		next.ServeHTTP(response, limited)
	})
	return callCount
}

func (f *fixture) moveRange() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.epoch++
}

func (f *fixture) write(stream series.Stream, points series.Points) series.StreamID {
	var buffer memtable.Buffer
	buffer.Describe(stream)
	buffer.Append(points.Times, points.Values)
	f.state.Deltas[stream.ID] = append(f.state.Deltas[stream.ID], buffer.Take())
	return stream.ID
}

func (f *fixture) flush(t testing.TB) {
	roots, err := f.store.Flush(t.Context(), "test/1", []tree.RangeUpdate{{RangeState: f.state, Epoch: 1, Sequence: 1}})
	if err != nil {
		t.Fatal(err)
	}
	f.state.Root = roots[0]
	clear(f.state.Deltas)
}

func (n *fixtureNode) WatchRoutes(ctx context.Context, _ *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) (err error) {
	for ; err == nil && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		n.mutex.Lock()
		owner := &pb.OwnerRoutes{Address: n.addresses[n.epoch%2], Ranges: []uint32{0}, Epochs: []uint64{n.epoch}}
		n.mutex.Unlock()
		err = stream.Send(&pb.RouteUpdate{RangeCount: 1, Owners: []*pb.OwnerRoutes{owner}})
	}
	return err
}

func (n *fixtureNode) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	return n.SnapshotRanges(ctx, make([]uint32, len(ids)))
}

func (n *fixtureNode) SnapshotRanges(_ context.Context, ranges []uint32) (states []tree.RangeState, release func(), err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.epoch%2 != n.index {
		return nil, nil, series.Errorf(series.CodeNotOwner, "the range has moved")
	}
	for range ranges {
		states = append(states, n.state)
	}
	n.snapshotCount++
	return states, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.snapshotCount--
	}, nil
}
