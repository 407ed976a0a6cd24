package roles

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"github.com/google/uuid"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// literalIDCheckInterval is the longest time for which a subscription misses a stream that was created after its start.
const literalIDCheckInterval = time.Minute

// literalIDGuard refuses a client that derives IDs as release 0.4.0 did, if the stream that it reads has another ID.
type literalIDGuard struct {
	pbconnect.QueryServiceHandler
	pbconnect.SubscriptionServiceHandler
	reader source.Reader
}

// Query does not check Describe, because the analyses of 0.4.0 then search by name, which finds the right stream.
func (g literalIDGuard) Query(ctx context.Context, request *pb.QueryRequest) (*pb.QueryResponse, error) {
	response, err := g.QueryServiceHandler.Query(ctx, request)
	if err != nil || request.GetDescribe() != nil || derivesKeyedIDs(ctx) {
		return response, err
	}
	var ids [][]byte
	for index, page := range response.Pages {
		if len(page.Chunks)+len(page.GetWindows().GetStart())+len(page.Excursions)+len(page.Changes) == 0 {
			ids = append(ids, request.Targets[index].Stream)
		}
	}
	if err := g.checkIDs(ctx, ids, series.SnapshotID(request.Snapshot)); err != nil {
		return nil, err
	}
	return response, nil
}

// Subscribe checks in the background, so that an unavailable range delays no subscriber of other ranges.
func (g literalIDGuard) Subscribe(ctx context.Context, request *pb.SubscribeRequest, stream *connect.ServerStream[pb.SubscribeResponse]) error {
	if len(request.Streams) == 0 || derivesKeyedIDs(ctx) {
		return g.SubscriptionServiceHandler.Subscribe(ctx, request, stream)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	checkStreams := func() {
		if err := g.checkIDs(ctx, request.Streams, 0); series.HasCode(err, series.CodeInvalid) {
			cancel(err)
		}
	}
	go func() {
		checkStreams()
		task.System.Repeat(ctx, literalIDCheckInterval, checkStreams)
	}()
	err := g.SubscriptionServiceHandler.Subscribe(ctx, request, stream)
	if cause := context.Cause(ctx); series.HasCode(cause, series.CodeInvalid) {
		return cause
	}
	return err
}

func (g literalIDGuard) checkIDs(ctx context.Context, encodedIDs [][]byte, snapshot series.SnapshotID) error {
	var ids []series.StreamID
	for _, encoded := range encodedIDs {
		if id, err := uuid.FromBytes(encoded); err == nil { // The service refuses any other.
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return g.reader.WithSnapshot(series.Snapshot{ID: snapshot, Interval: series.AllTime}).CheckLiteralIDs(ctx, ids)
}

func derivesKeyedIDs(ctx context.Context) bool {
	call, isRemote := connect.CallInfoForHandlerContext(ctx)
	return !isRemote || call.RequestHeader().Get(transport.KeyedIDsHeader) != ""
}
