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
	// refusalTimeout is the time for which a subscription waits while the other hosts refuse connections.
	refusalTimeout = 5 * time.Second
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
	probeError error
}

func (g *isolationGuard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/v1/status" { // The last node of a site that has lost the other must still report that.
		g.next.ServeHTTP(writer, request)
		return
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(isolationCheckInterval, func() {
		waitForIsolation(ctx, g.checkIsolation, request.URL.Path == "/v1/subscribe")
		cancel(errIsolated)
	})
	defer timer.Stop()
	g.next.ServeHTTP(writer, request.WithContext(ctx))
}

// waitForIsolation returns when a request must end, or ctx has ended. A refused connection is from a cluster that restarts,
// or from a firewall. Other requests then wait up to their own timeout, but a subscription has none.
func waitForIsolation(ctx context.Context, checkIsolation func() error, isSubscription bool) {
	for connectedAt := time.Now(); ctx.Err() == nil; task.System.Sleep(ctx, isolationCheckInterval) {
		switch err := checkIsolation(); {
		case err == nil:
			connectedAt = time.Now()
		case !errors.Is(err, syscall.ECONNREFUSED), isSubscription && time.Since(connectedAt) >= refusalTimeout:
			return
		}
	}
}

// checkIsolation returns the result of probeOtherHosts if this node reaches neither its journal nor the config store.
func (g *isolationGuard) checkIsolation() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.checkedAt) < isolationCheckInterval {
		return g.probeError
	}
	err := g.node.CheckConnectivity(context.Background())
	if err != nil {
		err = g.probeOtherHosts()
	}
	g.checkedAt, g.probeError = time.Now(), err
	return err
}

// probeOtherHosts fails if other hosts have nodes, and none of a sample of them is reachable.
// It returns a refusal in preference to other errors.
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
		result := <-results
		if result == nil {
			return nil
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			err = result
		}
	}
	return err
}
