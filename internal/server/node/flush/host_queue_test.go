package flush

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
)

// flushCluster has nodes whose flushes are all due from the start, and take flushTime.
type flushCluster struct {
	peer.Network
	usedPercent int64
	flushTime   time.Duration
	isSilent    bool
	nodes       map[string]*flushingNode

	mutex      sync.Mutex
	startTimes map[cluster.Location][]time.Time
}

type flushingNode struct {
	peer.Node
	cluster *flushCluster
	journal *cluster.Journal
	flusher *Flusher
}

func (c *flushCluster) Node(address string) peer.Node { return c.nodes[address] }

func (n *flushingNode) GetNodeStatus(ctx context.Context, _ *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	if n.cluster.isSilent {
		<-ctx.Done()
		return nil, errors.New("the node is paused")
	}
	task.System.Sleep(ctx, time.Microsecond) // Aligned timers give equal tickets, which must all exist before a real call could read them.
	return &pb.NodeStatus{Journal: uint64(n.journal.ID), FlushTicket: n.flusher.GetTicket()}, nil
}

func (n *flushingNode) GetUsage() *pb.JournalUsage {
	return &pb.JournalUsage{UsedBytes: n.cluster.usedPercent, QuotaBytes: 100}
}

func (n *flushingNode) CloseSegment(completion func(last uint64)) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startTimes[n.journal.Location] = append(c.startTimes[n.journal.Location], time.Now())
	time.AfterFunc(c.flushTime, func() { completion(1) })
}

// runFlushes returns, for each host, the times from the start until each flush began.
func (c *flushCluster) runFlushes(t *testing.T, nodeCounts map[cluster.Location]int) map[cluster.Location][]time.Duration {
	delays := map[cluster.Location][]time.Duration{}
	synctest.Test(t, func(t *testing.T) {
		c.nodes, c.startTimes = map[string]*flushingNode{}, map[cluster.Location][]time.Time{}
		state, startTime := cluster.NewState(1, 1), time.Now()
		for host, nodeCount := range nodeCounts {
			for range nodeCount {
				c.addNode(state, host)
			}
		}
		for _, n := range c.nodes {
			go n.flusher.Run(t.Context())
			time.Sleep(time.Microsecond) // Real clocks give no equal tickets.
		}
		time.Sleep(2 * maxQueueWait)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for host, times := range c.startTimes {
			for _, startedAt := range times {
				delays[host] = append(delays[host], startedAt.Sub(startTime).Truncate(time.Second))
			}
		}
	})
	return delays
}

func (c *flushCluster) addNode(state *cluster.State, host cluster.Location) {
	id := cluster.JournalID(len(c.nodes) + 1)
	n := &flushingNode{cluster: c, journal: &cluster.Journal{ID: id, Address: fmt.Sprint(id), Location: host}}
	n.flusher = NewFlusher(FlusherConfig{
		Scheduler: task.System, Health: NewHealth(task.System), Network: c, JournalID: id, Journal: n, Buffers: writebuffer.NewSet(task.System, 1<<20, 1),
		GetState: func() *cluster.State { return state }, Interval: time.Hour,
	})
	n.flusher.CountWrite(1)
	state.Journals[id], c.nodes[n.journal.Address] = n.journal, n
}

func TestOneOfFourNodesOfAHostFlushesAtATime(t *testing.T) {
	const flushTime = 5 * time.Second
	c := &flushCluster{usedPercent: 75, flushTime: flushTime}
	actual := c.runFlushes(t, map[cluster.Location]int{"a": 4, "b": 1, "c": 6})
	expected := map[cluster.Location][]time.Duration{
		"a": {0, flushTime, 2 * flushTime, 3 * flushTime},
		"b": {0},
		"c": {0, 0, flushTime, flushTime, 2 * flushTime, 3 * flushTime},
	}
	require.Equal(t, expected, actual)
}

func TestWaitForANeighborIsBounded(t *testing.T) {
	for name, testCase := range map[string]struct {
		cluster       *flushCluster
		expectedDelay time.Duration
	}{
		"stuck flush":         {&flushCluster{usedPercent: 75, flushTime: time.Hour}, maxQueueWait},
		"nearly full journal": {&flushCluster{usedPercent: 80, flushTime: time.Hour}, 0},
		"silent neighbor":     {&flushCluster{usedPercent: 75, flushTime: time.Hour, isSilent: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			actual := testCase.cluster.runFlushes(t, map[cluster.Location]int{"a": 2})
			require.Equal(t, []time.Duration{0, testCase.expectedDelay}, actual["a"])
		})
	}
}
