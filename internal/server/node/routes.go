package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	minRouteHeartbeatInterval = 100 * time.Millisecond

	// A rebalancing changes routes dozens of times a second. A watch gets routeUpdateBurst updates without a delay, which
	// covers a takeover. Later ones are joined for routeIntervalPerWatch for each of the node's watches beyond maxUnpacedWatches.
	routeUpdateBurst      = 8
	maxUnpacedWatches     = 8
	routeIntervalPerWatch = 3 * time.Millisecond
	maxRouteInterval      = 150 * time.Millisecond
)

// WatchRoutes passes the routes that the client lacks to send, and then their changes and heartbeats, until that fails or ctx ends.
func (n *Node) WatchRoutes(ctx context.Context, request *pb.WatchRoutesRequest, send func(*pb.RouteUpdate) error) error {
	if request.Producer != nil {
		if _, err := security.GetCaller(ctx).FindPrefixes(security.ScopeWrite); err == nil {
			n.RecordProducer(request.Producer, transport.GetClientRoundTrip(ctx))
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heartbeat := task.NewSignal()
	interval := max(time.Duration(request.HeartbeatIntervalMs)*time.Millisecond, minRouteHeartbeatInterval)
	n.scheduler.Go(func() { n.scheduleRouteHeartbeats(ctx, interval, heartbeat) })
	var sent *cluster.State
	if state := n.configStore.Snapshot(); request.KnownDigest != 0 && request.KnownDigest == n.getSharedRoutes(state).getDigest() {
		sent = state
	}
	n.routeWatchCount.Add(1)
	defer n.routeWatchCount.Add(-1)
	limiter := rate.NewLimiter(rate.Every(maxRouteInterval), routeUpdateBurst-1)
	isHeartbeatDue := true
	var sentFormerNames formernames.Record
	sentCheckedNames := false
	sites := siteNodeSelector{salt: cluster.JournalID(n.scheduler.Now().UnixNano()) * saltMultiplier}
	for ctx.Err() == nil {
		state, superseded := n.configStore.Watch()
		shared := n.getSharedRoutes(state)
		update := shared.makeUpdate(sent)
		if record, checksNames := state.GetFormerNames(), state.Permits(cluster.FormatVersion6); record != sentFormerNames || checksNames != sentCheckedNames {
			sentFormerNames, sentCheckedNames = record, checksNames
			if checksNames && record.GetPhase() >= formernames.Listed {
				record = record.WithFeatures(formernames.CheckedNames)
			}
			update.FormerNames = []byte(record)
		}
		if isHeartbeatDue {
			update.SiteNodes = sites.selectChanged(shared.getSites())
		}
		if isHeartbeatDue || len(update.Owners) > 0 || len(update.FormerNames) > 0 {
			if err := send(update); err != nil {
				return err
			}
		}
		if len(update.Owners) > 0 {
			n.delayNextRouteUpdate(ctx, limiter)
		}
		sent = state
		isHeartbeatDue = n.scheduler.Select(task.Channels{heartbeat, superseded, ctx.Done()}) == 0
	}
	return ctx.Err()
}

// RecordProducer adds a client to pb.NodeStatus.ProducerDistance, unless roundTrip is zero.
func (n *Node) RecordProducer(report *pb.ProducerReport, roundTrip time.Duration) {
	if inc, err := n.getIncarnation(); err == nil && roundTrip > 0 {
		inc.health.RecordProducer(report, roundTrip)
	}
}

func (n *Node) delayNextRouteUpdate(ctx context.Context, limiter *rate.Limiter) {
	interval := min(time.Duration(n.routeWatchCount.Load()-maxUnpacedWatches)*routeIntervalPerWatch, maxRouteInterval)
	if interval <= 0 {
		return
	}
	now := n.scheduler.Now()
	limiter.SetLimitAt(now, rate.Every(interval))
	if delay := limiter.ReserveN(now, 1).DelayFrom(now); delay > 0 {
		n.scheduler.Sleep(ctx, delay)
	}
}

// scheduleRouteHeartbeats gives the streams of all clients the same phase, so that they share one wake-up of the process.
func (n *Node) scheduleRouteHeartbeats(ctx context.Context, interval time.Duration, heartbeat task.Signal) {
	for ctx.Err() == nil {
		now := n.scheduler.Now()
		n.scheduler.Sleep(ctx, interval-now.Sub(now.Truncate(interval)))
		heartbeat.Notify()
	}
}

// sharedRoutes has what all watches derive from one state. Each result takes a pass over all ranges or journals.
type sharedRoutes struct {
	state     *cluster.State
	getDigest func() uint64
	getSites  func() [][]*cluster.Journal

	mutex sync.Mutex
	// changes has the result of listChangedRoutes for each earlier state.
	changes map[*cluster.State][]*pb.OwnerRoutes
}

func (n *Node) getSharedRoutes(state *cluster.State) *sharedRoutes {
	shared := n.sharedRoutes.Load()
	if shared == nil || shared.state != state {
		getDigest := sync.OnceValue(func() uint64 { return computeRoutesDigest(state) })
		getSites := sync.OnceValue(func() [][]*cluster.Journal { return groupOpenJournalsBySite(state) })
		shared = &sharedRoutes{state: state, getDigest: getDigest, getSites: getSites, changes: map[*cluster.State][]*pb.OwnerRoutes{}}
		n.sharedRoutes.Store(shared)
	}
	return shared
}

// makeUpdate returns the routes that differ from those of previous, which may be nil. The caller must not modify its Owners.
func (s *sharedRoutes) makeUpdate(previous *cluster.State) *pb.RouteUpdate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owners, isKnown := s.changes[previous]
	if !isKnown && previous != s.state {
		owners = listChangedRoutes(previous, s.state)
		s.changes[previous] = owners
	}
	return &pb.RouteUpdate{ClusterId: s.state.ClusterID, RangeCount: uint32(len(s.state.Ranges)), Owners: owners}
}

func computeRoutesDigest(state *cluster.State) uint64 {
	return pb.ComputeRoutesDigest(len(state.Ranges), func(index int) uint64 {
		if r := state.Ranges[index]; r.Owner != 0 {
			return r.Epoch
		}
		return 0
	})
}

func listChangedRoutes(previous, state *cluster.State) (changed []*pb.OwnerRoutes) {
	owners := map[cluster.JournalID]*pb.OwnerRoutes{}
	for _, r := range state.ListTransferredRanges(previous) {
		routes := owners[r.Owner]
		if routes == nil {
			owner := state.Journals[r.Owner]
			routes = &pb.OwnerRoutes{Address: owner.Address, Node: owner.Node, Location: string(owner.Location)}
			owners[r.Owner] = routes
			changed = append(changed, routes)
		}
		routes.Ranges = append(routes.Ranges, r.Index)
		routes.Epochs = append(routes.Epochs, r.Epoch)
	}
	return changed
}
