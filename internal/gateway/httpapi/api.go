// Package httpapi serves the HTTP API. It is built only on package client, so
// any process can serve it, and any request reaches the owner of its streams.
package httpapi

import (
	"context"
	_ "embed"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// writeTimeout is the time for which a write waits out a takeover.
	writeTimeout        = 30 * time.Second
	maxWriteBufferBytes = 64 << 20
	// A request that gets no memory within queueTimeout is refused.
	queueTimeout = 10 * time.Second
)

// The memory of the requests in progress. See journal/decisions/request-memory.md.
var (
	writeMemory = budget.Config{
		Purpose: "HTTP writes", LimitBytes: 128 << 20, SmallBytes: 2 << 20, StallTimeout: time.Second, QueueTimeout: queueTimeout,
	}
	queryMemory = budget.Config{
		Purpose: "queries", LimitBytes: 320 << 20, SmallBytes: 16 << 20, StallTimeout: 5 * time.Second, QueueTimeout: queueTimeout,
	}
	documentMemory = budget.Config{
		Purpose: "deletions, updates of tags and administration", LimitBytes: 256 << 20, SmallBytes: 4 << 20,
		StallTimeout: 5 * time.Second, QueueTimeout: queueTimeout,
	}
	readAheadMemory = budget.Config{LimitBytes: 256 << 20, SmallBytes: 256 << 20}
)

var writerOptions = client.WriterOptions{MaxBufferedBytes: maxWriteBufferBytes, RetryTimeout: writeTimeout, FailWhenFull: true}

//go:embed openapi.yaml
var openAPIDocument []byte

type api struct {
	client         *client.Client
	writers        *sharedWriters
	organizations  InfluxOrganizations
	getClusterTime func() time.Time
	requestWriters *semaphore.Weighted

	writePool, queryPool, readAheadPool *budget.Pool
	subscriptionPool, documentPool      *budget.Pool
	subscriptionCount                   atomic.Int64
}

// Register adds the routes of the API to mux. They work until c is closed.
// getClusterTime is the clock from which clients derive the numbers of their requests.
func Register(mux *http.ServeMux, c *client.Client, organizations InfluxOrganizations, getClusterTime func() time.Time) {
	a := &api{
		client: c, organizations: organizations, getClusterTime: getClusterTime,
		writers:        newSharedWriters(func() *client.Writer { return c.NewWriter(writerOptions) }, c.DescribeDeclarations),
		requestWriters: semaphore.NewWeighted(maxRequestWriters),
		writePool:      budget.NewPool(task.System, writeMemory), queryPool: budget.NewPool(task.System, queryMemory),
		readAheadPool: budget.NewPool(task.System, readAheadMemory), subscriptionPool: budget.NewPool(task.System, subscriptionMemory),
		documentPool: budget.NewPool(task.System, documentMemory),
	}
	for pattern, handler := range a.listRoutes() {
		mux.Handle(pattern, handler)
	}
}

func (a *api) listRoutes() map[string]handlerFunc {
	routes := map[string]handlerFunc{
		"POST /v1/write":       a.deduplicate(a.handleWrite),
		"DELETE /v1/points":    a.deduplicate(a.bufferBody(addDigest(a.limitWriters(a.handleDeletePoints)))),
		"DELETE /v1/streams":   a.deduplicate(a.bufferBody(addDigest(a.limitWriters(a.handleDeleteStreams)))),
		"PATCH /v1/streams":    a.deduplicate(a.bufferBody(addDigest(a.limitWriters(a.handleUpdateTags)))),
		"GET /v1/audit":        a.handleReadAuditLog,
		"GET /v1/subscribe":    a.handleSubscribe,
		"POST /v1/subscribe":   a.handleSubscribe,
		"GET /v1/status":       a.handleStatus,
		"GET /v1/openapi.yaml": handleOpenAPI,
		"POST /api/v2/write":   a.handleLineProtocol,
		"POST /write":          a.handleLineProtocol,
		"GET /ping":            handlePing,

		"POST /v1/snapshots":          a.bufferBody(a.handleCreateSnapshot),
		"GET /v1/snapshots":           a.handleListSnapshots,
		"GET /v1/snapshots/{name}":    a.handleGetSnapshot,
		"DELETE /v1/snapshots/{name}": a.handleDeleteSnapshot,
		"POST /v1/scans":              a.handleCreateScan,
		"DELETE /v1/scans/{name}":     a.handleDeleteScan,
		"GET /v1/deletions":           a.bufferBody(a.newDeletionsHandler(export.ListDeletions)),
		"POST /v1/deletions/undo":     a.bufferBody(a.newDeletionsHandler(export.UndoDeletions)),
		"POST /v1/conflicts/prefer":   a.bufferBody(a.limitWriters(a.handlePreferRun)),
		"PUT /v1/deletions/period":    a.bufferBody(a.handleSetUndoPeriod),
		"GET /v1/devices":             a.handleListDevices,
		"DELETE /v1/collectors":       a.handleForgetCollector,
		"POST /v1/backups":            a.bufferBody(a.handleBackup),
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
	// A request can wait in the socket of a paused process, while its client makes later ones through another.
	if request.Method != http.MethodGet && transport.IsClientDisconnected(request.Context()) {
		httpreply.WriteRequestError(response, request, series.Errorf(series.CodeUnavailable, "the client has closed its connection"))
		return
	}
	err := f(response, request)
	if err == nil {
		return
	}
	if cause, ok := errors.AsType[*series.Error](context.Cause(request.Context())); ok {
		err = series.AsError(err).WithPrefix("%s", cause.Message)
	}
	httpreply.WriteRequestError(response, request, err)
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
