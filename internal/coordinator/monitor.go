package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/placement"
	"github.com/phasordb/phasordb/internal/transport"
)

const (
	monitorInterval = 500 * time.Millisecond
	// The other coordinators need the measurements only to choose survivors.
	followerPollTicks = 6
	statusTimeout     = time.Second
	// The leader's actions of one round share this timeout.
	actionTimeout = 3 * time.Second
	// A range takes no writes until its handoff commits, so handoffs must not queue in etcd.
	maxConcurrentHandoffs = 4
	// Rebalancing waits until no node has joined for this long, so that nodes
	// which start together get their ranges in one move.
	joinSettleTime = time.Second
)

// runMonitor measures the nodes. Only the leader acts on the measurements.
func (c *controller) runMonitor(ctx context.Context) {
	var health placement.HealthMonitor
	var newestJoin int64
	var joinedAt time.Time
	var tick int
	clock.Repeat(ctx, monitorInterval, func() {
		if tick++; !c.isLeader.Load() && tick%followerPollTicks != 0 {
			return
		}
		state := c.Config.Snapshot()
		statuses := c.pollNodes(ctx, state)
		if !c.isLeader.Load() {
			// Only the leader's lease shows that the config store works, and so that a blocked node is at fault.
			for _, status := range statuses {
				status.ConfigStoreBlocked = false
			}
		}
		diagnosis := health.Observe(time.Now(), state, statuses)
		c.updatePlanner(state, statuses, diagnosis.Unhealthy)
		for _, journal := range state.Journals {
			if journal.CreateRevision > newestJoin {
				newestJoin, joinedAt = journal.CreateRevision, time.Now()
			}
		}
		if c.isLeader.Load() {
			c.act(ctx, diagnosis, statuses, time.Since(joinedAt) >= joinSettleTime)
		}
	})
}

func (c *controller) pollNodes(ctx context.Context, state *cluster.State) map[cluster.JournalID]*pb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := map[cluster.JournalID]*pb.NodeStatus{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for id, journal := range state.Journals {
		if journal.State != cluster.Open {
			continue
		}
		group.Go(func() {
			status, err := transport.NewClient(c.Dialer, journal.Address, pbconnect.NewNodeServiceClient).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
			if err == nil && cluster.JournalID(status.Journal) == id {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[id] = status
			}
		})
	}
	group.Wait()
	return statuses
}

// updatePlanner keeps the previous rate of a range whose owner reports none.
func (c *controller) updatePlanner(state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus, unhealthy map[cluster.JournalID]bool) {
	rates := make([]float32, len(state.Ranges))
	copy(rates, c.planner.Load().PointsPerSecond)
	hasStaleRates := false
	for _, status := range statuses {
		for position, rate := range status.PointsPerSecond {
			if rate >= 0 && !c.ignoresLoad {
				rates[status.Ranges[position]] = rate
			} else if rates[status.Ranges[position]] > 0 {
				hasStaleRates = true
			}
		}
	}
	c.planner.Store(&placement.Planner{PointsPerSecond: rates, HasStaleRates: hasStaleRates, Excluded: unhealthy})
}

func (c *controller) act(ctx context.Context, diagnosis placement.Diagnosis, statuses map[cluster.JournalID]*pb.NodeStatus, mayRebalance bool) {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	beginSeals(ctx, c.Environment, diagnosis.Failed)
	state, err := c.Config.Update(ctx, cluster.DeleteReleasedJournals)
	if err != nil {
		return
	}
	planner := c.getPlanner()
	handoffs := planner.PlanDrains(state)
	for source, ranges := range diagnosis.SlowReplays {
		handoffs[source] = planner.Evacuate(state, source, ranges)
	}
	// A takeover has priority, and changes the weights.
	if len(handoffs) == 0 && mayRebalance && state.IsReady() {
		if handoffs = planner.Rebalance(state); len(handoffs) == 0 {
			c.changeGroup(ctx, state, statuses)
		}
	}
	var group sync.WaitGroup
	if witness := state.Journals[diagnosis.Witness]; witness != nil {
		group.Go(func() { // The next status of the node has the outcome.
			_, _ = transport.NewClient(c.Dialer, witness.Address, pbconnect.NewNodeServiceClient).Flush(ctx, &pb.FlushRequest{})
		})
	}
	turns := semaphore.NewWeighted(maxConcurrentHandoffs)
	for source, moves := range handoffs {
		if state.IsOpen(source) && len(moves) > 0 && turns.Acquire(ctx, 1) == nil {
			group.Go(func() {
				defer turns.Release(1)
				c.requestHandOff(ctx, state.Journals[source], moves)
			})
		}
	}
	group.Wait()
}

// requestHandOff does not retry. A node that does not respond is sealed as unreachable.
func (c *controller) requestHandOff(ctx context.Context, source *cluster.Journal, moves []cluster.Move) {
	request := &pb.HandOffRequest{Source: uint64(source.ID)}
	for _, move := range moves {
		request.Moves = append(request.Moves, &pb.HandOffRequest_Move{Range: move.Range, Epoch: move.Epoch, Target: uint64(move.Target)})
	}
	_, err := transport.NewClient(c.Dialer, source.Address, pbconnect.NewNodeServiceClient).HandOff(ctx, request)
	slog.Info("requested a handoff", "node", source.Node, "ranges", len(moves), "error", err)
}
