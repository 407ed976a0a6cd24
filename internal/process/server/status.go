package server

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// ServeStatusOf serves the status from store on a server that has no API for it: a replica, a coordinator,
// or a node that waits for the config store. The default is Config. The server also takes its tokens from store.
func (e *Environment) ServeStatusOf(store *configstore.Store) {
	service := clusterstatus.NewService(clusterstatus.Dependencies{
		Scheduler: task.System, Network: peer.NewNetwork(e.Dialer), ConfigStore: store, CheckHealth: e.Dialer.CheckHealth,
	}, e.Address)
	mux := http.NewServeMux()
	mux.Handle(pbconnect.NewStatusServiceHandler(service, transport.PublicHandlerOptions()))
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, request *http.Request) {
		status, err := clusterstatus.Fetch(request.Context(), service)
		if err != nil {
			httpreply.WriteError(writer, err)
			return
		}
		httpreply.WriteJSON(writer, http.StatusOK, status)
	})
	e.statusMux.Store(mux)
	e.mirror.SetStore(store)
}

// serveOwnStatus reports whether request is for the status, and the role has no handler for it.
func (e *Environment) serveOwnStatus(writer http.ResponseWriter, request *http.Request) (isServed bool) {
	if path := request.URL.Path; path != "/v1/status" && path != pbconnect.StatusServiceGetClusterStatusProcedure {
		return false
	}
	if _, pattern := e.Mux.Handler(request); pattern != "" {
		return false
	}
	e.statusMux.Load().ServeHTTP(writer, request)
	return true
}
