package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/access"
)

// metricsFlags belongs to the long-running commands that are clients of a cluster.
type metricsFlags struct {
	MetricsListen string `placeholder:"HOST:PORT" help:"Serve Prometheus metrics at this address."`
	TokensFile    string `placeholder:"FILE" help:"Serve the metrics with the certificate of --tls-dir, to the read tokens in this file."`
	Insecure      bool   `help:"Permit a --metrics-listen other than loopback without TLS and tokens."`
	AllowedHosts  string `env:"PHASORDB_ALLOWED_HOSTS" placeholder:"NAME,..." help:"Without TLS, the further host names by which clients may call --metrics-listen."`
}

// serveMetrics serves in the background until ctx ends. It does nothing without --metrics-listen.
func (f *metricsFlags) serveMetrics(ctx context.Context, tlsDirectory string, logger *slog.Logger, metrics ...prometheus.Collector) error {
	if f.MetricsListen == "" {
		return nil
	}
	listener, policy, err := f.listenForMetrics(tlsDirectory)
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	prometheus.MustRegister(metrics...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	go func() {
		if err := transport.Serve(ctx, policy.WrapListener(listener), policy.Guard(mux, access.IgnoreRefusal, f.MetricsListen)); err != nil {
			logger.Error("cannot serve metrics", "error", err)
		}
	}()
	return nil
}

func (f *metricsFlags) listenForMetrics(tlsDirectory string) (listener net.Listener, policy access.Policy, err error) {
	policy.Insecure = f.Insecure
	if f.TokensFile != "" {
		policy, err = access.LoadPolicy(tlsDirectory, f.TokensFile, f.Insecure)
	}
	if err == nil {
		err = policy.CheckListenAddress("address", f.MetricsListen)
	}
	if err == nil {
		listener, err = net.Listen("tcp", f.MetricsListen)
	}
	policy.AllowedHosts = f.AllowedHosts
	return listener, policy, err
}
