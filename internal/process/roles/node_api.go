package roles

import (
	"context"
	"net/http"
	"sync"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/httpapi"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
)

// lazyAPI starts the HTTP API at its first request. The API's client keeps a
// routing table and a stream of heartbeats, which a node that serves only the
// native protocol does not need.
type lazyAPI struct {
	connect func(context.Context) (*client.Client, error)

	mutex  sync.Mutex
	client *client.Client
	mux    *http.ServeMux
}

func (a *lazyAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	mux, err := a.getMux(request.Context())
	if err != nil {
		httpreply.WriteError(writer, err)
		return
	}
	mux.ServeHTTP(writer, request)
}

func (a *lazyAPI) getMux(ctx context.Context) (_ *http.ServeMux, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.client == nil {
		a.client, err = a.connect(ctx)
		if err != nil {
			return nil, err
		}
		a.mux = http.NewServeMux()
		httpapi.Register(a.mux, a.client)
	}
	return a.mux, nil
}

func (a *lazyAPI) close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.client != nil {
		a.client.Close()
	}
}
