package httpapi

import (
	"context"
	"net/http"

	"github.com/phasordb/phasordb/series"
)

const maxRequestWriters = 64

// limitWriters bounds the concurrent calls of the handlers that open a writer, and so connections, for each request.
func (a *api) limitWriters(handler handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		ctx, cancel := context.WithTimeout(request.Context(), queueTimeout)
		defer cancel()
		if a.requestWriters.Acquire(ctx, 1) != nil {
			return series.Errorf(series.CodeOverloaded, "%d deletions, updates of tags or preferences are in progress", maxRequestWriters)
		}
		defer a.requestWriters.Release(1)
		return handler(response, request)
	}
}
