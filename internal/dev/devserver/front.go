package devserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/httpapi"
	"github.com/phasordb/phasordb/internal/gateway/web"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const probeTimeout = 10 * time.Second

// newFront returns the handler of the cluster's URL. It serves the HTTP API
// itself, so that no request fails with a node, and forwards every other path to a node.
// proxyTLS is nil for a cluster without TLS. Nodes check the caller's own token.
func newFront(c *client.Client, proxyTLS *tls.Config, organizations httpapi.InfluxOrganizations) http.Handler {
	dialer := transport.NewDialer(proxyTLS, "")
	mux := http.NewServeMux()
	httpapi.Register(mux, c, organizations, time.Now)
	web.Register(mux)
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		if _, err := findLiveOwner(request.Context(), c, dialer.CheckHealth); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	// An unhealthy node still supplies the routes and the status.
	checkReachable := func(ctx context.Context, address string) error {
		if err := dialer.CheckHealth(ctx, address); !errors.Is(err, transport.ErrUnhealthy) {
			return err
		}
		return nil
	}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", request.In.Host
			if proxyTLS != nil {
				request.Out.URL.Scheme = "https"
			}
		},
		// Each request has its own connection, to a node that is an owner at that time.
		Transport: &http.Transport{
			DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
				address, err := findLiveOwner(ctx, c, checkReachable)
				if err != nil {
					return nil, err
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			},
			DisableKeepAlives: true, DisableCompression: true, TLSClientConfig: proxyTLS,
		},
		FlushInterval: -1,
		ErrorLog:      slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		},
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, pattern := mux.Handler(request); pattern == "" {
			proxy.ServeHTTP(writer, request)
		} else {
			mux.ServeHTTP(writer, request)
		}
	})
}

// findLiveOwner returns the address of the first owner of ranges that passes
// probe. A connection is no proof: a paused or dying process accepts one too.
func findLiveOwner(ctx context.Context, c *client.Client, probe func(context.Context, string) error) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type probeResult struct {
		address string
		err     error
	}
	owners := c.Owners()
	results := make(chan probeResult, len(owners))
	for _, owner := range owners {
		go func() { results <- probeResult{owner.Address, probe(ctx, owner.Address)} }()
	}
	last := probeResult{err: errors.New("no range has an owner")}
	for range owners {
		if last = <-results; last.err == nil {
			return last.address, nil
		}
	}
	return "", fmt.Errorf("no node is usable: %w", last.err)
}
