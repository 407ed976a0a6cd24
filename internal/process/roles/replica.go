package roles

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/cluster/presence"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/replica"
)

// RunReplica runs a journal replica on dataDirectory. It sets config.Address, config.Location and config.ProcessorCount.
func RunReplica(ctx context.Context, env *server.Environment, dataDirectory string, config replica.Config) error {
	directory, err := openReplicaDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	config.Address = env.Address
	config.Location = env.Location
	config.ProcessorCount = runtime.GOMAXPROCS(0)
	component := replica.New(replica.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(env.Dialer), ConfigStore: env.Config, Directory: directory,
	}, config)
	env.Mux.Handle(pbconnect.NewRestoreServiceHandler(component, transport.HandlerOptions()))
	// A seal is answered before the replica is ready, and has no entry in the audit log.
	_, journalHandler := pbconnect.NewJournalServiceHandler(journalService{component}, transport.HandlerOptions())
	env.Mux.Handle(pbconnect.JournalServiceSealProcedure, journalHandler)
	appends := transport.FramedHandler(func(_ context.Context, conn *transport.Conn) {
		conn.UseGate()
		conn.EnlargeReceiveWindow()
		component.ServeAppends(conn)
	})
	env.Mux.Handle(transport.AppendPath, delayUntilReady(component.Ready(), appends))
	env.Mux.Handle(presence.Pattern, delayUntilReady(component.Ready(), presence.NewHandler(component.OpenPresence)))
	go func() {
		if task.System.Wait(ctx, component.Ready()) {
			serveReplica(ctx, env, component, config.ID)
		}
	}()
	return fmt.Errorf("run the replica in %s: %w", dataDirectory, component.Run(ctx))
}

func openReplicaDirectory(path string) (vfs.FS, error) {
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := replica.SyncPublishedFiles(directory); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// delayUntilReady holds the requests of writers while the replica starts. After a refusal, each
// would return with another TLS handshake, and might be in its backoff when the replica is ready.
func delayUntilReady(ready <-chan struct{}, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !task.System.Wait(request.Context(), ready) {
			http.Error(response, "the replica is starting", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(response, request)
	})
}

func serveReplica(ctx context.Context, env *server.Environment, component *replica.Replica, id cluster.ReplicaID) {
	forwardAuditLog(env, env.Config)
	audited := env.Audit.NewHandlerOption(env.Config.Snapshot)
	env.Mux.Handle(pbconnect.NewJournalServiceHandler(journalService{component}, transport.HandlerOptions(), audited))
	env.ExportMetrics(func(samples server.Samples) {
		if status, err := component.GetReplicaStatus(ctx, &pb.GetReplicaStatusRequest{}); err == nil {
			addReplicaMetrics(samples, id, status, env.Config.Snapshot())
		}
		addLagMetrics(samples, component.ListWriterLags(), env.Config.Snapshot())
	})
	env.SetReady()
}

// journalService adapts the streaming methods of a replica to pbconnect.JournalServiceHandler.
type journalService struct{ peer.Replica }

func (s journalService) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, stream *connect.ServerStream[pb.ReadSliceResponse]) error {
	return s.Replica.ReadSlice(ctx, request, stream.Send)
}

func (s journalService) Fetch(ctx context.Context, request *pb.FetchRequest, stream *connect.ServerStream[pb.ReplicationEntry]) error {
	return s.Replica.Fetch(ctx, request, stream.Send)
}

func (s journalService) WatchWriters(ctx context.Context, request *pb.WatchWritersRequest, stream *connect.ServerStream[pb.WatchWritersResponse]) error {
	return s.Replica.WatchWriters(ctx, request, stream.Send)
}
