package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const deregisterTimeout = 2 * time.Second

// influxHealthPath is /healthz for the clients of InfluxDB.
const influxHealthPath = "/health"

// SetHealthCheck makes /healthz fail while check does. It must precede SetReady.
func (e *Environment) SetHealthCheck(check func(context.Context) error) { e.checkHealth = check }

func (e *Environment) serveHealth(writer http.ResponseWriter, request *http.Request) {
	transport.EchoPadding(writer, request)
	if e.checkHealth != nil {
		if err := e.checkHealth(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	if request.URL.Path == influxHealthPath {
		httpreply.WriteJSON(writer, http.StatusOK, map[string]string{"name": "phasordb", "status": "pass"})
		return
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

// StartRegistration runs maintain in the background until ctx ends or stop is
// called, and then calls deregisterIfStopping. Only stop waits for the config store.
func (e *Environment) StartRegistration(
	ctx context.Context, registration configstore.Registration,
	maintain func(context.Context, *configstore.Store, configstore.Registration),
) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		maintain(ctx, e.Config, registration)
		e.deregisterIfStopping(registration)
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// deregisterIfStopping deletes registration if the process was asked to stop. A
// server that exits for any other reason stays registered, and so is reported as down.
func (e *Environment) deregisterIfStopping(registration configstore.Registration) {
	if !e.isStopping.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), deregisterTimeout)
	defer cancel()
	if err := e.Config.Deregister(ctx, registration); err != nil {
		slog.Warn("the status will report this server as down; see 'phasordb forget'", "error", err)
	}
}
