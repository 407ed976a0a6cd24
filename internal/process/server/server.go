// Package server contains what every server role needs: a listener with the
// operational endpoints, a dialer, and a connection to the config store.
package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/access"
	"github.com/phasordb/phasordb/internal/process/audit"
	"github.com/phasordb/phasordb/series"
)

// Options are the settings that all roles share.
type Options struct {
	Listen string
	// Advertise is the address at which other processes reach the server. The default is Listen.
	Advertise     string
	Location      cluster.Location
	EtcdEndpoints []string
	// EtcdTLS is nil for a config store without TLS.
	EtcdTLS *tls.Config
	Policy  access.Policy
	// ShutdownDelay is the time for which /healthz fails before the role is asked to stop.
	ShutdownDelay time.Duration
	// MemoryLimitBytes, if positive, is the resident memory that garbage must not make the process exceed.
	MemoryLimitBytes int64
}

// Environment is what a role runs in.
type Environment struct {
	Address  string
	Location cluster.Location
	Mux      *http.ServeMux
	Dialer   *transport.Dialer
	Policy   access.Policy
	// Config is connected but not loaded.
	Config *configstore.Store
	// Audit needs a sink, which the role sets.
	Audit *audit.Log

	listener     net.Listener
	metrics      *prometheus.Registry
	statusMux    atomic.Pointer[http.ServeMux]
	mirror       access.SwitchedMirror
	checkHealth  func(context.Context) error // It may be nil.
	isReady      atomic.Bool
	isStopping   atomic.Bool
	requestCount atomic.Int64 // The running requests of the HTTP API.
}

// SetReady declares that the role has registered all of its handlers. Until
// then, /healthz and unknown paths other than the status answer 503.
func (e *Environment) SetReady() {
	e.isReady.Store(true)
	slog.Info("ready", "address", e.Address)
}

// Run serves until role returns. ctx asks the role to stop; requests are still
// served while it does so.
func Run(ctx context.Context, options Options, role func(context.Context, *Environment) error) error {
	if err := options.Policy.CheckListenAddress("--listen", options.Listen); err != nil {
		return err
	}
	reserveDescriptors()
	listener, err := transport.ListenTCP(ctx, options.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	env := &Environment{Address: options.Advertise, Location: options.Location,
		Mux: http.NewServeMux(), Policy: options.Policy, listener: listener, metrics: prometheus.NewRegistry(),
		Dialer: transport.NewDialer(options.Policy.Identity.NewMutualConfig(), "")}
	if env.Address == "" {
		if listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
			return fmt.Errorf("--listen %s names no host, so --advertise is required", options.Listen)
		}
		env.Address = listener.Addr().String()
	}
	if err := options.Policy.CheckAdvertisedAddress(env.Address); err != nil {
		return err
	}
	env.Config, err = configstore.Open(task.System, etcdclient.NewConnector(options.EtcdEndpoints, options.EtcdTLS))
	if err != nil {
		return err
	}
	defer env.Config.Close()
	env.Config.SetMigration(env.migrateCluster)
	env.Dialer.BindCluster(env.Config.ClusterID)
	env.Audit = audit.NewLog(env.Address)
	env.registerOperationalHandlers()
	env.ServeStatusOf(env.Config)
	env.Policy.Cluster = &env.mirror

	serveContext, stopServing := context.WithCancel(context.Background())
	defer stopServing()
	go env.Audit.Run(serveContext)
	roleContext, stopRole := env.delayStop(ctx, options.ShutdownDelay)
	defer stopRole(nil)
	// A node can store entries only until its role returns.
	defer context.AfterFunc(ctx, env.Audit.Flush)()
	defer env.Audit.Flush()
	go holdHeapGoal(roleContext)
	go limitGarbage(roleContext, options.MemoryLimitBytes)
	router := transport.RequireCluster(env.Config.ClusterID, admitRequests(admission.Process, http.HandlerFunc(env.route)))
	handler := env.Policy.Guard(router, env.Audit.RecordRefusal, options.Listen, env.Address)
	go func() { stopRole(transport.Serve(serveContext, options.Policy.WrapListener(listener), handler)) }()
	go func() {
		select {
		case <-env.Config.Replaced():
			stopRole(configstore.ErrReplaced)
		case <-roleContext.Done():
		}
	}()
	err = role(admission.WithController(roleContext, admission.Process), env)
	switch {
	case ctx.Err() != nil:
		return nil
	case roleContext.Err() != nil:
		return context.Cause(roleContext)
	default:
		return err
	}
}

func (e *Environment) route(writer http.ResponseWriter, request *http.Request) {
	if e.serveOwnStatus(writer, request) {
		return
	}
	isHealthCheck := request.URL.Path == "/healthz" || request.URL.Path == influxHealthPath
	if !e.isReady.Load() {
		if _, pattern := e.Mux.Handler(request); pattern == "" || isHealthCheck {
			httpreply.WriteRequestError(writer, request, series.Errorf(series.CodeUnavailable, "the server is starting"))
			return
		}
	}
	if isAPIRequest(request) {
		e.requestCount.Add(1)
		defer e.requestCount.Add(-1)
		if e.isStopping.Load() {
			if writer.Header().Set("Connection", "close"); isHealthCheck {
				http.Error(writer, "the server is stopping", http.StatusServiceUnavailable)
				return
			}
		}
	}
	e.Mux.ServeHTTP(writer, request)
}

func (e *Environment) registerOperationalHandlers() {
	e.Mux.HandleFunc("GET /healthz", e.serveHealth)
	e.Mux.HandleFunc("GET "+influxHealthPath, e.serveHealth)
	if identity := e.Policy.Identity; identity != nil {
		promauto.NewGaugeFunc(prometheus.GaugeOpts{Name: "phasordb_certificate_expiry_timestamp_seconds", Help: "The time at which this server's certificate expires."},
			func() float64 { return float64(identity.Leaf().NotAfter.Unix()) })
	}
	if provider := e.Policy.Provider; provider != nil {
		provider.Register(e.Mux)
	}
	e.Mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, e.metrics}, promhttp.HandlerOpts{}))
	e.ExportMetrics(func(samples Samples) {
		samples.AddFlag("ready", "1 once the server has started its role.", e.isReady.Load())
		samples.AddGauge("audit_queued_entries", "Entries of the audit log that are not yet in the object store.",
			float64(e.Audit.CountQueuedEntries()))
		program := buildinfo.Describe()
		samples.AddGauge("build_info", "1, with the version and the commit of this server as labels.", 1,
			"version", program.Version, "commit", program.Commit)
		samples.AddGauge("max_format_version", "The highest format version that this server supports.",
			float64(program.MaxFormatVersion))
	})
	e.Mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	e.Mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	e.Mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}
