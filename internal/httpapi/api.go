// Package httpapi serves the HTTP API. It is built only on package client, so
// any process can serve it, and any request reaches the owner of its streams.
package httpapi

import (
	"context"
	_ "embed"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/export"
	"github.com/phasordb/phasordb/internal/httpreply"
	"github.com/phasordb/phasordb/series"
)

const (
	// writeTimeout is the time for which a write waits out a takeover.
	writeTimeout        = 30 * time.Second
	maxWriteBufferBytes = 128 << 20
	// maxConcurrentQueries bounds the memory of replies in progress.
	maxConcurrentQueries = 64
	// A request that gets no memory or no query slot within queueTimeout is refused.
	queueTimeout = 10 * time.Second
)

//go:embed openapi.yaml
var openAPIDocument []byte

type api struct {
	client     *client.Client
	writer     *client.Writer
	bodyBytes  *semaphore.Weighted
	querySlots *semaphore.Weighted
}

// Register adds the routes of the API to mux. They work until c is closed.
func Register(mux *http.ServeMux, c *client.Client) {
	a := &api{
		client:    c,
		writer:    c.NewWriter(client.WriterOptions{MaxBufferedBytes: maxWriteBufferBytes, RetryTimeout: writeTimeout, FailWhenFull: true}),
		bodyBytes: semaphore.NewWeighted(maxConcurrentBodyBytes), querySlots: semaphore.NewWeighted(maxConcurrentQueries),
	}
	for pattern, handler := range a.listRoutes() {
		mux.Handle(pattern, handler)
	}
}

func (a *api) listRoutes() map[string]handlerFunc {
	routes := map[string]handlerFunc{
		"POST /v1/write":       a.handleWrite,
		"DELETE /v1/points":    a.handleDeletePoints,
		"DELETE /v1/streams":   a.handleDeleteStreams,
		"GET /v1/status":       a.handleStatus,
		"GET /v1/openapi.yaml": handleOpenAPI,
		"POST /api/v2/write":   a.handleLineProtocol,
		"POST /write":          a.handleLineProtocol,
		"GET /ping":            handlePing,
	}
	for path, kind := range export.Kinds {
		routes["GET /v1/"+path], routes["POST /v1/"+path] = a.newQueryHandler(kind), a.newQueryHandler(kind)
	}
	return routes
}

// handlerFunc returns an error only if it has written nothing.
type handlerFunc func(http.ResponseWriter, *http.Request) error

func (f handlerFunc) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.Header().Set("Cache-Control", "no-store")
	err := f(response, request)
	if err == nil {
		return
	}
	if cause, ok := errors.AsType[*series.Error](context.Cause(request.Context())); ok {
		err = series.AsError(err).WithPrefix("%s", cause.Message)
	}
	httpreply.WriteRequestError(response, request, err)
}

// acquire waits at most queueTimeout for weight units of resource.
func acquire(ctx context.Context, resource *semaphore.Weighted, weight int64, description string) error {
	if resource.TryAcquire(weight) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if err := resource.Acquire(ctx, weight); err != nil {
		return series.Errorf(series.CodeOverloaded, "this server is at its limit of %s: %v", description, err)
	}
	return nil
}

func (a *api) handleStatus(response http.ResponseWriter, request *http.Request) error {
	status, err := a.client.Status(request.Context())
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, status)
	}
	return err
}

func handleOpenAPI(response http.ResponseWriter, _ *http.Request) error {
	response.Header().Set("Content-Type", "application/yaml")
	_, _ = response.Write(openAPIDocument)
	return nil
}
