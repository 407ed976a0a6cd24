package roles

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/httpapi"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
)

// lazyAPI starts the HTTP API at its first request. Its client keeps
// a routing table and a stream of heartbeats, which a node that serves only the Go client does not need.
type lazyAPI struct {
	connect        func(context.Context) (*client.Client, error)
	organizations  httpapi.InfluxOrganizations
	getClusterTime func() time.Time

	mutex  sync.Mutex
	client *client.Client
	mux    *http.ServeMux
}

func (a *lazyAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := a.start(request.Context()); err != nil {
		httpreply.WriteRequestError(writer, request, err)
		return
	}
	a.mux.ServeHTTP(writer, request)
}

// start sets client and mux, which are then constant.
func (a *lazyAPI) start(ctx context.Context) (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.client == nil {
		a.client, err = a.connect(ctx)
		if err != nil {
			return err
		}
		a.mux = http.NewServeMux()
		httpapi.Register(a.mux, a.client, a.organizations, a.getClusterTime)
	}
	return nil
}

func (a *lazyAPI) close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.client != nil {
		a.client.Close()
	}
}
