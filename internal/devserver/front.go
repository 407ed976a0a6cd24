package devserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/httpapi"
	"github.com/phasordb/phasordb/internal/web"
)

const dialTimeout = time.Second

// newFront returns the handler of the cluster's URL. It serves the HTTP API
// itself, so that no request fails with a node, and forwards every other path to a node.
// proxyTLS is nil for a cluster without TLS. Nodes check the caller's own token.
func newFront(c *client.Client, proxyTLS *tls.Config) http.Handler {
	mux := http.NewServeMux()
	httpapi.Register(mux, c)
	web.Register(mux)
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		connection, err := dialOwner(request.Context(), c)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		connection.Close()
		fmt.Fprintln(writer, "ok")
	})
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", request.In.Host
			if proxyTLS != nil {
				request.Out.URL.Scheme = "https"
			}
		},
		// Each request has its own connection, to a node that is an owner at that time.
		Transport: &http.Transport{
			DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return dialOwner(ctx, c) },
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

// dialOwner connects to a random node that owns ranges and accepts the connection.
func dialOwner(ctx context.Context, c *client.Client) (connection net.Conn, err error) {
	owners := c.Owners()
	err = errors.New("no range has an owner")
	for _, index := range rand.Perm(len(owners)) {
		if connection, err = (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", owners[index].Address); err == nil {
			return connection, nil
		}
	}
	return nil, fmt.Errorf("no node is reachable: %w", err)
}
