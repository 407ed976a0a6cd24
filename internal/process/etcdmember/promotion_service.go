package etcdmember

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// waitingServiceDelay exceeds an ordinary join, during which the other servers should not connect to this member.
const waitingServiceDelay = time.Second

// registerService adds the service of promotion.proto to server. v may be nil.
func (v *supervisor) registerService(server *grpc.Server) {
	if v == nil {
		return
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: etcd.PromotionServiceName, Methods: []grpc.MethodDesc{
		describePromotionMethod(etcd.DescribeMethod, func(*pb.PromotionRequest) (*pb.CoordinatorReport, error) { return v.describe(), nil }),
		describePromotionMethod(etcd.FenceMethod, v.queueStep(v.fence)),
		describePromotionMethod(etcd.PromoteMethod, v.queuePromotion),
	}}, nil)
}

type promotionHandler func(*pb.PromotionRequest) (*pb.CoordinatorReport, error)

func describePromotionMethod(name string, handle promotionHandler) grpc.MethodDesc {
	handleCall := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(pb.PromotionRequest)
		if err := decode(request); err != nil {
			return nil, err
		}
		return handle(request)
	}
	return grpc.MethodDesc{MethodName: name, Handler: handleCall}
}

// queueStep returns a handler that does not wait for step, which ends the server of its call.
func (v *supervisor) queueStep(step func(*pb.PromotionRequest) error) promotionHandler {
	return func(request *pb.PromotionRequest) (*pb.CoordinatorReport, error) {
		if request.Promotion == 0 {
			return nil, status.Error(codes.InvalidArgument, "promotion is 0, expected a random ID")
		}
		select {
		case v.steps <- func() error { return step(request) }:
			return &pb.CoordinatorReport{}, nil
		default:
			return nil, status.Error(codes.Unavailable, "another step of a promotion is waiting")
		}
	}
}

// queuePromotion ignores a repeated call, whose first reply can end with the server. It would
// restart the only voter, which would then wait for the other members as after any restart.
func (v *supervisor) queuePromotion(request *pb.PromotionRequest) (*pb.CoordinatorReport, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if request.Promotion != 0 && request.Promotion == v.acceptedPromotion {
		return &pb.CoordinatorReport{}, nil
	}
	report, err := v.queueStep(v.promote)(request)
	if err == nil {
		v.acceptedPromotion = request.Promotion
	}
	return report, err
}

func (v *supervisor) describe() *pb.CoordinatorReport {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var report *pb.CoordinatorReport
	if v.server != nil {
		members := v.server.Cluster()
		report = &pb.CoordinatorReport{
			IsRunning: true, EtcdCluster: uint64(members.ID()), Member: uint64(v.server.MemberID()),
			Term: v.server.Term(), Index: v.server.AppliedIndex(), Memberships: []*pb.Membership{listVoters(members.Members())},
			History: v.running.histories.getHistory().ToMessage(),
		}
	} else {
		report = &pb.CoordinatorReport{}
		proto.Merge(report, v.storedReport)
	}
	report.Name, report.Address, report.Location = v.config.Name, v.identity.Address, string(v.identity.Location)
	report.HasVoted, report.Promotions = v.hasVoted, v.record.Promotions
	if !v.isPromoted {
		report.Fence = v.record.Fence
	}
	return report
}

// readStoredReport returns nil for an empty or damaged disk.
func readStoredReport(dataDirectory string) *pb.CoordinatorReport {
	disk := inspectDisk(dataDirectory)
	if disk.Index == 0 {
		return nil
	}
	log, err := readStoredLog(dataDirectory)
	if err != nil {
		slog.Error("cannot read the log of the etcd member", "directory", dataDirectory, "error", err)
		return nil
	}
	return &pb.CoordinatorReport{
		EtcdCluster: disk.ClusterID, Member: disk.MemberID, Term: disk.Term, Index: disk.Index, Memberships: log.memberships, History: disk.History.ToMessage(),
	}
}

// serveWhileWaiting serves the promotion service at the client address until stop has returned. v may be nil.
func (v *supervisor) serveWhileWaiting(ctx context.Context, address string) (stop func()) {
	if v == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	serving.Go(func() {
		delay := waitingServiceDelay
		if record, isPromoted := v.getRecord(); record.Fence != 0 && !isPromoted {
			delay = 0
		}
		for ; task.System.Sleep(ctx, delay); delay = retryDelay {
			// The listener of a stopped etcd can still be closing. A lasting conflict fails the start of the next one.
			if listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address); err == nil {
				v.serveWaiting(ctx, listener)
			}
		}
	})
	return func() {
		cancel()
		serving.Wait()
	}
}

func (v *supervisor) serveWaiting(ctx context.Context, listener net.Listener) {
	v.mutex.Lock()
	v.storedReport = readStoredReport(v.config.DataDirectory)
	v.mutex.Unlock()
	options := []grpc.ServerOption{grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Error(codes.Unavailable, "the etcd member waits for a quorum")
	})}
	if identity := v.policy.Identity; identity != nil {
		options = append(options, newCredentialsOption(identity))
	}
	server := grpc.NewServer(options...)
	v.registerService(server)
	defer context.AfterFunc(ctx, server.Stop)()
	_ = server.Serve(closingListener{listener, ctx}) // It closes the listener.
}

// closingListener closes its connections when its context ends. grpc.Server.Stop
// would wait for 2 minutes for one that sends nothing, such as that of a paused server.
type closingListener struct {
	net.Listener
	lifetime context.Context
}

func (l closingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return closingConnection{conn, context.AfterFunc(l.lifetime, func() { _ = conn.Close() })}, nil
}

type closingConnection struct {
	net.Conn
	cancelClose func() bool
}

func (c closingConnection) Close() error {
	c.cancelClose()
	return c.Conn.Close()
}
