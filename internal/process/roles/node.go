package roles

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/gateway/httpapi"
	"github.com/phasordb/phasordb/internal/gateway/web"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/internal/process/audit"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/server/devicehealth"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxApplyWorkers bounds node.Config.ApplyWorkerCount. See journal/decisions/deferred-apply.md.
const maxApplyWorkers = 4

// RunNode runs a storage node on stores. It sets config.Address, config.Location and config.ApplyWorkerCount.
// When ctx ends, it hands its ranges to other nodes and returns.
func RunNode(ctx context.Context, env *server.Environment, stores []storeset.Config, organizations httpapi.InfluxOrganizations, config node.Config) error {
	config.Address = env.Address
	config.Location = env.Location
	config.ApplyWorkerCount = min(runtime.GOMAXPROCS(0)/2, maxApplyWorkers)
	exports := &audit.ExportRecorder{Log: env.Audit, IsPermitted: func() bool { return access.IsFinalized(env.Policy.Cluster) }}
	defer context.AfterFunc(ctx, exports.Stop)()
	defer exports.Stop()
	component, err := node.Open(ctx, node.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(env.Dialer), ConfigStore: env.Config, Stores: stores,
		NewTreeStore: func(objects objectstore.Store, cacheBytes int64) node.TreeStore {
			return tree.NewStore(objects, cacheBytes)
		},
		NewPresenceCheck:    func(objects objectstore.Store) storeidentity.PresenceCheck { return tree.NewPresenceCheck(objects) },
		OpenBackupStore:     backends.Open,
		EncodeParquet:       table.EncodeParquet,
		IsAuditObjectIntact: audit.IsIntact,
		ReadFlags:           newPeers(env, "").ReadFlags,
		FinishRequests: func(ctx context.Context) {
			env.FinishRequests(ctx)
			exports.Stop() // The node can store entries only until this returns.
		},
	}, config)
	if err != nil {
		return err
	}
	api := &lazyAPI{
		organizations: organizations, getClusterTime: component.GetGroupTime,
		connect: func(ctx context.Context) (*client.Client, error) { return connectToSelf(ctx, env) },
	}
	defer api.close()
	devices := devicehealth.NewTracker(task.System, env.Config, config.Address)
	go devices.Run(ctx)
	serveNode(env, component, config, exports, devices)
	serveAuditLog(env, component, component.GetObjectStore())
	if err := checkAdvertisedAddress(ctx, env); err != nil {
		return fmt.Errorf("reach this node at its advertised address: %w", err)
	}
	env.Mux.Handle("/", &isolationGuard{env: env, node: component, next: exports.WrapAPI(api)})
	web.Register(env.Mux)
	env.SetHealthCheck(component.CheckHealth)
	env.SetReady()

	registration := configstore.Registration{Role: configstore.RoleNode, Name: config.Name, Address: config.Address}
	stopRegistration := env.StartRegistration(ctx, registration,
		func(ctx context.Context, _ *configstore.Store, registration configstore.Registration) {
			component.MaintainRegistration(ctx, registration)
		})
	defer stopRegistration()
	return component.Run(ctx)
}

// serveNode registers the write stream, the RPCs and the metrics.
func serveNode(env *server.Environment, component *node.Node, config node.Config, exports *audit.ExportRecorder, devices *devicehealth.Tracker) {
	trees := component.GetTreeStore().(*tree.Store)
	snapshots := component.GetSnapshotService()
	status := clusterstatus.NewService(clusterstatus.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(env.Dialer), ConfigStore: env.Config,
		CheckHealth: env.Dialer.CheckHealth,
	}, config.Name)
	options, publicOptions := transport.HandlerOptions(), transport.PublicHandlerOptions()
	ticketed, audited := access.RequireTickets(), env.Audit.NewHandlerOption(env.Config.Snapshot)
	limitCalls := transport.NewCallLimiter()
	peers := newPeers(env, config.Address)
	queries := query.NewService(component, snapshots, trees, peers)
	reads := exports.WrapServices(literalIDGuard{queries, streamingService{component}, source.NewReader(task.System, peers.NewRouter(queries))})
	serveForwarding(env, component)
	serveWrites(env, component)
	env.Mux.Handle(limitCalls(pbconnect.NewRoutingServiceHandler(streamingService{component}, publicOptions)))
	env.Mux.Handle(limitCalls(pbconnect.NewQueryServiceHandler(reads, publicOptions)))
	env.Mux.Handle(limitCalls(pbconnect.NewSnapshotServiceHandler(access.SnapshotGuard{SnapshotServiceHandler: snapshots}, publicOptions, ticketed, audited)))
	env.Mux.Handle(limitCalls(pbconnect.NewTicketServiceHandler(component, publicOptions)))
	env.Mux.Handle(limitCalls(pbconnect.NewSubscriptionServiceHandler(reads, publicOptions)))
	env.Mux.Handle(limitCalls(pbconnect.NewStatusServiceHandler(status, publicOptions)))
	tokens := &access.TokenService{ConfigStore: env.Config, File: env.Policy.Tokens, SaveCheckpoint: component.SaveCheckpoint}
	env.Mux.Handle(pbconnect.NewTokenServiceHandler(tokens, options, audited))
	env.Mux.Handle(limitCalls(pbconnect.NewDeviceServiceHandler(devices, publicOptions, audited)))
	env.Mux.Handle(pbconnect.NewNodeServiceHandler(nodeService{component, env.Policy.Tokens, devices}, options))
	env.Mux.Handle(pbconnect.NewStorageServiceHandler(component, options, ticketed, audited))
	env.ExportMetrics(func(samples server.Samples) { addNodeMetrics(samples, component, config, trees) })
}

// streamingService adapts a node to the handlers of its streaming RPCs.
type streamingService struct{ node *node.Node }

func (s streamingService) WatchRoutes(
	ctx context.Context, request *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate],
) error {
	return s.node.WatchRoutes(ctx, request, stream.Send)
}

func (s streamingService) Subscribe(
	ctx context.Context, request *pb.SubscribeRequest, stream *connect.ServerStream[pb.SubscribeResponse],
) error {
	return s.node.Subscribe(ctx, request, stream.Send)
}

// connectToSelf returns a client of the cluster.
func connectToSelf(ctx context.Context, env *server.Environment) (*client.Client, error) {
	return client.Connect(transport.WithGateway(ctx), env.Dialer.URL(env.Address), client.Options{TLS: env.Dialer.TLSConfig()})
}

// checkAdvertisedAddress waits for a network that is not up yet, as the connections to the other servers do.
func checkAdvertisedAddress(ctx context.Context, env *server.Environment) error {
	for {
		self, err := connectToSelf(ctx, env)
		if err == nil {
			self.Close()
		}
		if !series.HasCode(err, series.CodeUnavailable) {
			return err
		}
		slog.Error("cannot reach this node at its advertised address; retrying", "error", err)
		if !task.System.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// newPeers returns peers that call the node at ownAddress without the network.
func newPeers(env *server.Environment, ownAddress string) *query.Peers {
	return &query.Peers{
		Scheduler: task.System, ConfigStore: env.Config, Address: ownAddress,
		Connect: func(address string) source.Owner {
			return transport.NewFailFastClient(env.Dialer, address, pbconnect.NewQueryServiceClient)
		},
	}
}
