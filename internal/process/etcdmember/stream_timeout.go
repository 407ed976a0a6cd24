package etcdmember

import (
	"context"
	"log/slog"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	streamCheckInterval = time.Second
	abortInterval       = 100 * time.Millisecond
)

// enforceStreamTimeout ends the connections to peers that have been silent for etcd's read timeout, until ctx ends.
// etcd sends three heartbeats on a Raft stream in that time, and dials again when one ends. But it sets
// the timeout on a dialer that net/http ignores, so a broken stream would last until TCP gives up after minutes.
func enforceStreamTimeout(ctx context.Context, server *etcdserver.EtcdServer) {
	task.System.Repeat(ctx, streamCheckInterval, func() { shutDownPeerConnections(server, rafthttp.ConnReadTimeout) })
}

// stopWithoutPeers returns once server has closed its disk. A leader first finishes asking
// each peer in turn for its version, which takes 9 s for a silent one, unless the connection ends.
func stopWithoutPeers(server *etcdserver.EtcdServer) {
	ctx, cancel := context.WithCancel(context.Background())
	var aborting sync.WaitGroup
	aborting.Go(func() { task.System.Repeat(ctx, abortInterval, func() { shutDownPeerConnections(server, 0) }) })
	server.HardStop()
	cancel()
	aborting.Wait()
}

func shutDownPeerConnections(server *etcdserver.EtcdServer, minSilence time.Duration) {
	var peerURLs []string
	for _, member := range server.Cluster().Members() {
		peerURLs = append(peerURLs, member.PeerURLs...)
	}
	isPeer := func(remote netip.AddrPort) bool {
		return slices.ContainsFunc(peerURLs, func(peerURL string) bool { return matchesPeerURL(remote, peerURL) })
	}
	if err := shutDownSilentConnections(isPeer, minSilence); err != nil {
		slog.Warn("cannot check the connections to the other etcd members", "error", err)
	}
}

// matchesPeerURL compares only the port if peerURL has a host name, because DNS can fail together with the connection.
func matchesPeerURL(remote netip.AddrPort, peerURL string) bool {
	peer, err := url.Parse(peerURL)
	if err != nil || peer.Port() != strconv.Itoa(int(remote.Port())) {
		return false
	}
	address, err := netip.ParseAddr(peer.Hostname())
	return err != nil || address.WithZone("").Unmap() == remote.Addr().Unmap()
}
