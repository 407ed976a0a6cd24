package roles

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/series"
)

const (
	// isolationCheckInterval is the age of a request at its first check, and the lifetime of a result.
	isolationCheckInterval = 250 * time.Millisecond
	peerProbeTimeout       = 500 * time.Millisecond
	maxPeerProbes          = 4
)

var errIsolated = series.Errorf(series.CodeUnavailable, "this node reaches no other host, so retry on another node")

// isolationGuard ends the HTTP requests of a node that can neither serve nor
// forward them. They would otherwise wait for a takeover that this node cannot observe.
type isolationGuard struct {
	env  *server.Environment
	node *node.Node
	next http.Handler

	// mutex is held during a check, so that all requests share it.
	mutex      sync.Mutex
	checkedAt  time.Time
	isIsolated bool
}

func (g *isolationGuard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(isolationCheckInterval, func() {
		for ctx.Err() == nil {
			isIsolated := g.checkIsolation()
			if isIsolated {
				cancel(errIsolated)
			}
			task.System.Sleep(ctx, isolationCheckInterval)
		}
	})
	defer timer.Stop()
	g.next.ServeHTTP(writer, request.WithContext(ctx))
}

func (g *isolationGuard) checkIsolation() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.checkedAt) < isolationCheckInterval {
		return g.isIsolated
	}
	err := g.node.CheckConnectivity(context.Background())
	if err != nil {
		err = g.probeOtherHosts()
	}
	g.checkedAt, g.isIsolated = time.Now(), err != nil
	return g.isIsolated
}

// probeOtherHosts fails if other hosts have nodes, and none of a sample of them is reachable.
func (g *isolationGuard) probeOtherHosts() (err error) {
	peers := slices.DeleteFunc(slices.Clone(g.env.Config.Snapshot().ListOpenJournals()), func(journal *cluster.Journal) bool {
		return journal.Address == g.env.Address || journal.GetHost() == g.env.Location
	})
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	peers = peers[:min(len(peers), maxPeerProbes)]
	ctx, cancel := context.WithTimeout(context.Background(), peerProbeTimeout)
	defer cancel()
	results := make(chan error, len(peers))
	for _, peer := range peers {
		go func() { results <- g.env.Dialer.ProbePath(ctx, peer.Address) }()
	}
	for range peers {
		err = <-results
		// After a refusal, the network works, and the request should wait for the cluster to restart.
		if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
			return nil
		}
	}
	return err
}
