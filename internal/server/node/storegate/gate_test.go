package storegate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

const listingTime = 9 * time.Second

// largeCluster is a config store whose listing takes listingTime.
type largeCluster struct {
	peer.Network
	state        *cluster.State
	other        lateNode
	listingError error
}

func (c *largeCluster) Snapshot() *cluster.State                 { return c.state }
func (c *largeCluster) Watch() (*cluster.State, <-chan struct{}) { return c.state, nil }
func (c *largeCluster) Node(string) peer.Node                    { return &c.other }

func (c *largeCluster) ReadState(ctx context.Context) (*cluster.State, error) {
	task.System.Sleep(ctx, listingTime)
	return c.state, errors.Join(ctx.Err(), c.listingError)
}

// lateNode is not confirmed, and fails its first call.
type lateNode struct {
	peer.Node
	callCount atomic.Int32
}

func (n *lateNode) FindProbe(context.Context, *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	if n.callCount.Add(1) == 1 {
		return nil, errors.New("connection refused")
	}
	return &pb.FindProbeResponse{}, nil
}

// newGate returns the gate of the older of two nodes.
func newGate(c *largeCluster) *Gate {
	c.state = cluster.NewState(1, 65536)
	c.state.IsPartial = true
	for id := cluster.JournalID(1); id <= 2; id++ {
		c.state.Journals[id] = &cluster.Journal{ID: id, CreateRevision: int64(id)}
	}
	stores := storeset.New(task.System, c, "", storeset.Config{Objects: memory.New()})
	return New(storeidentity.Dependencies{Scheduler: task.System, Network: c, ConfigStore: c, Stores: stores}, 1, nil)
}

func TestOldestNodeOfALargeClusterChecksTheContentsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGate(&largeCluster{})
		go func() { _ = gate.Confirm(t.Context(), func(error) {}, func() bool { return true }) }()

		time.Sleep(time.Second)
		require.Empty(t, gate.DescribePending().SilentJournals, "the coordinator seals the silent journals, which ends the check")
		time.Sleep(listingTime)
		require.Nil(t, gate.DescribePending())
	})
}

func TestOldestNodeIsIsolatedIfOnlyItCannotCheckTheContents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGate(&largeCluster{listingError: errors.New("connection refused")})
		go task.System.Repeat(t.Context(), 100*time.Millisecond, func() { _, _ = gate.AnswerProbe(t.Context(), &pb.FindProbeRequest{}) })
		require.ErrorIs(t, gate.Confirm(t.Context(), func(error) {}, func() bool { return true }), ErrIsolated)
	})
}
