package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// syncsPerRead is the most that a read waits for: the logs of two members and the database, also in the preceding read.
const syncsPerRead = 8

// startRead starts a linearizable read, and returns a context that ends with it. The read writes nothing, but
// it takes the connections of a commit, and waits for the leader's processor and for its running fdatasync.
func (m *leaderMonitor) startRead(ctx context.Context) context.Context {
	readContext, endRead := context.WithCancel(ctx)
	go func() {
		defer endRead()
		startTime := time.Now()
		if _, err := readRange(readContext, m.server, &etcdserverpb.RangeRequest{Key: []byte(addressKeyPrefix)}); err == nil {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.readTimes.Record(time.Now(), time.Since(startTime))
		}
	}()
	return readContext
}

func (m *leaderMonitor) resetReadTimes() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readTimes = cluster.RoundTripMeter{}
}

// getDistanceAllowance returns what the distances between sites can add to a read, which also waits for the preceding one.
func (m *leaderMonitor) getDistanceAllowance(leader types.ID) time.Duration {
	maxReadTime := 2 * m.voters.getTiming(leader).RoundTrip // To the leader, and to a majority.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return 2 * min(cmp.Or(m.readTimes.GetNormal(), maxReadTime), maxReadTime)
}

// isReadLate returns true once a read has taken timeout, and longer than this member's own disk explains.
// If all disks are slow, an election only adds syncs. It pings the voters after half of timeout, and returns that time.
func (m *leaderMonitor) isReadLate(readContext context.Context, timeout time.Duration) (pingedAt time.Time, isLate bool) {
	startTime := time.Now()
	if !task.System.Sleep(readContext, timeout/2) {
		return pingedAt, false
	}
	pingedAt = time.Now()
	go m.voters.reachMajority(readContext)
	timeout = max(timeout, syncsPerRead*m.meter.measureLatency())
	return pingedAt, task.System.Sleep(readContext, timeout-time.Since(startTime)) && readContext.Err() == nil
}

// waitForExit returns true when a listener that accepted a connection refuses the next, and false if ctx ends first.
func waitForExit(ctx context.Context, peerURL string) bool {
	peer, err := url.Parse(peerURL)
	for wasConnected := false; err == nil && ctx.Err() == nil; {
		startedAt := time.Now()
		conn, dialError := new(net.Dialer).DialContext(ctx, "tcp", peer.Host)
		if wasConnected && errors.Is(dialError, syscall.ECONNREFUSED) {
			return true
		}
		if dialError == nil {
			wasConnected = true
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _ = io.Copy(io.Discard, conn) // The peer sends nothing, and may close an idle connection.
			stop()
			_ = conn.Close()
		}
		task.System.Sleep(ctx, retryDelay-time.Since(startedAt))
	}
	return false
}
