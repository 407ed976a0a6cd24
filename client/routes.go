package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

const (
	// One source in each of three racks still delivers a takeover while a rack and a further host have failed.
	routeSourceCount = 3
	// No takeover waits for the replacement of a silent source, so heartbeats are rare enough for a thousand clients.
	routeHeartbeatInterval = 500 * time.Millisecond
	// An overload delays the heartbeats of all clients, and their new connections would sustain it. A stalled call replaces sources earlier.
	routeSilenceTimeout = 5 * time.Second
	// While no source has sent anything for routeSearchTimeout, a new watch waits only that long for its first
	// update, and has no backoff. One in searchesPerFullWait waits for routeSilenceTimeout, which a slow network may need.
	routeSearchTimeout  = time.Second
	searchesPerFullWait = 8
	// Each attempt asks another node, and many can fail together, so the backoff counts rounds of attempts.
	routeAttemptsPerRound = 7
	maxSeparatedAttempts  = 3
)

var (
	routeBackoff = retry.Backoff{Initial: 5 * time.Millisecond, Max: 200 * time.Millisecond}
	// replacementBackoff separates the connections that a lasting delay causes, whether by suspicions or by timeouts.
	replacementBackoff = retry.Backoff{Initial: 500 * time.Millisecond, Max: 4 * time.Second}
)

// routeTable is an immutable map from range to owner.
type routeTable struct {
	clusterID   uint64
	routes      *producer.RouteTable
	formerNames formernames.Record
	// superseded is closed when a newer table exists.
	superseded chan struct{}
}

// addressOf returns the empty string for a range that has no owner.
func (t *routeTable) addressOf(rangeIndex uint32) string {
	return t.routes.GetRoute(rangeIndex).Owner.Address
}

func (t *routeTable) computeDigest() uint64 {
	return pb.ComputeRoutesDigest(t.routes.CountRanges(), func(index int) uint64 { return t.routes.GetRoute(uint32(index)).Epoch })
}

func makeOwner(owner *producer.Owner) Owner { return Owner{owner.Node, owner.Address} }

func (t *routeTable) listOwners() []Owner {
	var owners []Owner
	for _, owner := range t.routes.ListOwners() {
		owners = append(owners, makeOwner(owner))
	}
	return owners
}

// merge returns t if update contains no newer route. t is nil before the first update.
func (t *routeTable) merge(update *pb.RouteUpdate) (*routeTable, error) {
	merged := t
	if t == nil {
		if update.RangeCount == 0 {
			return nil, series.Errorf(series.CodeUnavailable, "routing table has no ranges")
		}
		unassigned := producer.NewUnassignedTable(int(update.RangeCount))
		merged = &routeTable{clusterID: update.ClusterId, routes: unassigned, superseded: make(chan struct{})}
	}
	if update.ClusterId != merged.clusterID {
		return nil, series.Errorf(series.CodeUnavailable, "server belongs to cluster %016x, expected %016x", update.ClusterId, merged.clusterID)
	}
	formerNames := merged.formerNames
	if received := formernames.Record(update.FormerNames); received.Supersedes(formerNames) {
		formerNames = received
	}
	routes, err := merged.routes.Merge(update)
	if err != nil || routes == merged.routes && formerNames == merged.formerNames {
		return merged, err
	}
	return &routeTable{merged.clusterID, routes, formerNames, make(chan struct{})}, nil
}

// routeWatcher keeps the routing table current by watching several nodes in different
// failure domains, so that the failure of one does not delay the routes of its takeover.
type routeWatcher struct {
	dialer  *transport.Dialer
	seeds   []string
	current atomic.Pointer[routeTable]
	// writtenBytes counts the write requests since the last pb.ProducerReport.
	writtenBytes atomic.Int64
	// hasSites is notified when siteNodes changes.
	hasSites task.Signal

	// mutex orders the updates of current, and guards the fields below.
	mutex   sync.Mutex
	sources [routeSourceCount]route.Node // The node that each follower has chosen last.
	// endWatches has the function that ends the watch of each follower, or nil.
	endWatches [routeSourceCount]context.CancelFunc
	// siteNodes is the last pb.RouteUpdate.SiteNodes.
	siteNodes []*pb.OwnerRoutes
	// receivedAt is the time of the last update or heartbeat of any source.
	receivedAt time.Time
	replacedAt time.Time
	// replacementCount counts the suspicions that have ended a watch, and recentCount those since the last interval without any.
	replacementCount, recentCount int
}

func newRouteWatcher(dialer *transport.Dialer, seeds []string) *routeWatcher {
	return &routeWatcher{dialer: dialer, seeds: seeds, hasSites: task.NewSignal()}
}

// getClusterID returns zero before the first table.
func (w *routeWatcher) getClusterID() uint64 {
	if table := w.getTable(); table != nil {
		return table.clusterID
	}
	return 0
}

func (w *routeWatcher) getTable() *routeTable { return w.current.Load() }

// suspect reports that the table may be stale. The followers move to other
// nodes in turn, because their sources may have lost the config store.
func (w *routeWatcher) suspect() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	age := time.Since(w.replacedAt)
	if age < replacementBackoff.ComputeLimit(max(w.recentCount-routeSourceCount+1, 1)) {
		return
	}
	if age > 2*replacementBackoff.Max {
		w.recentCount = 0
	}
	w.replacedAt = time.Now()
	w.replacementCount++
	w.recentCount++
	if endWatch := w.endWatches[w.replacementCount%routeSourceCount]; endWatch != nil {
		endWatch()
	}
}

// start loads the table from a seed, and then follows it until lifetime ends.
func (w *routeWatcher) start(ctx, lifetime context.Context) (err error) {
	for _, seed := range w.seeds {
		if err = w.watch(ctx, seed, func() bool { return false }); err == nil {
			for follower := range w.sources {
				go w.follow(lifetime, follower)
			}
			go w.reportWrites(lifetime)
			return nil
		}
		err = series.AsError(err).WithPrefix("connect to %s", w.dialer.URL(seed))
	}
	return err
}

// chooseSource returns a random node that no follower has chosen last. Without one, the follower keeps its
// node. With prefersSeparation, the node shares the fewest failure domains with those of the other followers.
func (w *routeWatcher) chooseSource(follower int, prefersSeparation bool) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	nodes := w.getTable().routes.ListNodes()
	for _, node := range w.siteNodes {
		if !containsAddress(nodes, node.Address) {
			nodes = append(nodes, route.Node{Address: node.Address, Host: node.Location})
		}
	}
	for _, seed := range w.seeds {
		if !containsAddress(nodes, seed) {
			nodes = append(nodes, route.Node{Address: seed})
		}
	}
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	if prefersSeparation {
		others := slices.Concat(w.sources[:follower], w.sources[follower+1:])
		countShared := func(candidate route.Node) (count int) {
			for _, other := range others {
				count += route.CountSharedDomains(candidate, other)
			}
			return count
		}
		slices.SortStableFunc(nodes, func(a, b route.Node) int { return countShared(a) - countShared(b) })
	}
	index := slices.IndexFunc(nodes, func(node route.Node) bool { return !containsAddress(w.sources[:], node.Address) })
	if index >= 0 {
		w.sources[follower] = nodes[index]
	} else if w.sources[follower].Address == "" {
		w.sources[follower] = nodes[0]
	}
	return w.sources[follower].Address
}

func containsAddress(nodes []route.Node, address string) bool {
	return slices.ContainsFunc(nodes, func(node route.Node) bool { return node.Address == address })
}

// isSearching reports whether all sources are silent. An overload that only delays them leaves that rare.
func (w *routeWatcher) isSearching() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.receivedAt) >= routeSearchTimeout
}

func (w *routeWatcher) follow(ctx context.Context, follower int) {
	for failureCount := 0; ; failureCount++ {
		// After repeated failures, only the failure domain of another follower may be reachable.
		source := w.chooseSource(follower, failureCount <= maxSeparatedAttempts)
		watchContext, endWatch := context.WithCancel(ctx)
		w.mutex.Lock()
		w.endWatches[follower] = endWatch
		w.mutex.Unlock()
		table, startedAt := w.getTable(), time.Now()
		wasOwner := table.routes.HasOwner(source)
		needsFullWait := (failureCount+routeSourceCount*follower+1)%searchesPerFullWait == 0 // The followers take turns.
		searchTimer := time.AfterFunc(routeSearchTimeout, func() {
			if !needsFullWait && w.isSearching() {
				endWatch()
			}
		})
		_ = w.watch(watchContext, source, func() bool {
			searchTimer.Stop()
			failureCount = 0
			previous := table
			table = w.getTable()
			// A node that has lost its ranges is degraded or stopping.
			return !wasOwner || table == previous || table.routes.HasOwner(source)
		})
		searchTimer.Stop()
		// A refused connection costs little. An attempt that has timed out may have added to an overload,
		// and the replacements of a crashed source would compete with the sessions of its takeover.
		if time.Since(startedAt) >= replacementBackoff.Initial && !w.isSearching() {
			replacementBackoff.Wait(watchContext, task.System, max(failureCount, 1))
		}
		endWatch()
		roundCount := (failureCount + routeAttemptsPerRound - 1) / routeAttemptsPerRound
		if !routeBackoff.Wait(ctx, task.System, roundCount) {
			return
		}
	}
}

func (w *routeWatcher) apply(update *pb.RouteUpdate) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	table := w.getTable()
	merged, err := table.merge(update)
	if err != nil {
		return err
	}
	w.receivedAt = time.Now()
	if len(update.SiteNodes) > 0 {
		w.siteNodes = update.SiteNodes
		w.hasSites.Notify()
	}
	if w.current.Store(merged); table != nil && merged != table {
		close(table.superseded)
	}
	return nil
}

// watch applies the updates of one node for as long as shouldContinue says so.
func (w *routeWatcher) watch(ctx context.Context, address string, shouldContinue func() bool) error {
	service := transport.NewClient(w.dialer, address, pbconnect.NewRoutingServiceClient)
	request := &pb.WatchRoutesRequest{HeartbeatIntervalMs: uint32(routeHeartbeatInterval.Milliseconds())}
	if table := w.getTable(); table != nil {
		request.KnownDigest = table.computeDigest()
	}
	err := transport.ReceiveStream(ctx, routeSilenceTimeout, service.WatchRoutes, request, func(update *pb.RouteUpdate) error {
		if err := w.apply(update); err != nil {
			return err
		}
		if !shouldContinue() {
			return transport.ErrStopStream
		}
		return nil
	})
	if err == nil && w.getTable() == nil {
		return series.Errorf(series.CodeUnavailable, "the route stream is empty")
	}
	return err
}
