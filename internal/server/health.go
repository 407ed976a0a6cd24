package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/internal/configstore"
)

const deregisterTimeout = 2 * time.Second

// SetHealthCheck makes /healthz fail while check does. It must precede SetReady.
func (e *Environment) SetHealthCheck(check func(context.Context) error) { e.checkHealth = check }

func (e *Environment) serveHealth(writer http.ResponseWriter, request *http.Request) {
	if e.checkHealth != nil {
		if err := e.checkHealth(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	_, _ = fmt.Fprintln(writer, "ok")
}

// DeregisterIfStopping deletes registration if the process was asked to stop. A
// server that exits for any other reason stays registered, and so is reported as down.
func (e *Environment) DeregisterIfStopping(registration configstore.Registration) {
	if !e.isStopping.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), deregisterTimeout)
	defer cancel()
	if err := e.Config.Deregister(ctx, registration); err != nil {
		slog.Warn("the status will report this server as down; see 'phasordb forget'", "error", err)
	}
}
