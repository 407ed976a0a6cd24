//go:build e2e

package operationstest

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// delayingProxy is the only node that its client knows. It holds one attempt
// that is meant for the first node, and passes all later calls to the second.
type delayingProxy struct {
	t      *testing.T
	nodes  [2]http.Handler
	client *client.Client

	mutex            sync.Mutex
	delayedProcedure string
	delayedRequest   *http.Request
}

func (c *testCluster) startDelayingProxy() *delayingProxy {
	p := &delayingProxy{t: c.t}
	for index, process := range c.Processes(localcluster.RoleNode) {
		p.nodes[index] = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: process.Address()})
	}
	routes, mux := c.fetchRoutes(), http.NewServeMux()
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols) // Those of a node. Administrative calls use HTTP/2 for its keepalives.
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	c.t.Cleanup(server.Close)
	for _, owner := range routes.Owners {
		owner.Address = server.Listener.Addr().String()
	}
	mux.Handle("/", p)
	mux.Handle(pbconnect.NewRoutingServiceHandler(fixedRoutes{routes}, transport.HandlerOptions()))
	var err error
	p.client, err = client.Connect(c.t.Context(), server.URL, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(p.client.Close)
	return p
}

func (p *delayingProxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	request = request.Clone(p.t.Context())
	request.Body = io.NopCloser(bytes.NewReader(body))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.delayedRequest != nil:
		p.nodes[1].ServeHTTP(response, request)
	case request.URL.Path == p.delayedProcedure:
		p.delayedRequest = request
		response.WriteHeader(http.StatusServiceUnavailable)
	default:
		p.nodes[0].ServeHTTP(response, request)
	}
}

func (p *delayingProxy) delayNextAttempt(procedure string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delayedProcedure, p.delayedRequest = procedure, nil
}

func (p *delayingProxy) requireDelayedAttemptIsRefused() {
	p.t.Helper()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response := httptest.NewRecorder()
	p.nodes[0].ServeHTTP(response, p.delayedRequest)
	assert.Contains(p.t, response.Body.String(), cluster.ErrTicketOutdated.Error(), p.delayedProcedure)
}

func TestAbandonedAttemptOfACallThatSucceededIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	p, ctx := c.startDelayingProxy(), t.Context()

	p.delayNextAttempt(pbconnect.StorageServiceSetRetentionProcedure)
	require.NoError(t, p.client.SetRetention(ctx, time.Hour))
	require.NoError(t, p.client.SetRetention(ctx, 0))
	p.requireDelayedAttemptIsRefused()

	p.delayNextAttempt(pbconnect.StorageServiceSetUndoPeriodProcedure)
	require.NoError(t, p.client.SetUndoPeriod(ctx, 0))
	require.NoError(t, p.client.SetUndoPeriod(ctx, time.Hour))
	p.requireDelayedAttemptIsRefused()

	p.delayNextAttempt(pbconnect.SnapshotServiceCreateSnapshotProcedure)
	_, err := p.client.CreateSnapshot(ctx, "report", series.SnapshotSelection{})
	require.NoError(t, err)
	require.NoError(t, p.client.DeleteSnapshot(ctx, "report"))
	p.requireDelayedAttemptIsRefused()

	p.delayNextAttempt(pbconnect.StorageServiceBackUpDataProcedure)
	_, err = p.client.BackUpData(ctx, localcluster.FileURL(t.TempDir()))
	require.NoError(t, err)
	p.requireDelayedAttemptIsRefused()

	state := c.LoadConfigStore(ctx).Snapshot()
	require.Zero(t, state.Settings.Retention)
	require.Equal(t, time.Hour, state.GetUndoPeriod())
	require.Empty(t, state.Snapshots)
}
