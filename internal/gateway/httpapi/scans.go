package httpapi

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// handleCreateScan takes its parameters as a query does.
func (a *api) handleCreateScan(response http.ResponseWriter, request *http.Request) error {
	memory := &query.Memory{Required: a.queryPool.NewLease(func() { interruptConnection(response) }), Optional: a.readAheadPool.NewLease(nil)}
	defer memory.Required.Release()
	defer memory.Optional.Release()
	if err := parseParameters(response, request, memory.Required); err != nil {
		return err
	}
	scan, err := (&export.Request{Client: a.client, Parameters: request.Form, Memory: memory}).CreateScan(request.Context())
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, scan)
	}
	return err
}

// handleDeleteScan needs only the scope read, so it deletes no other snapshot.
func (a *api) handleDeleteScan(response http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	if !series.IsScanSnapshotName(name) {
		return series.Errorf(series.CodeNotFound, "%.64q is not the snapshot of a scan", name)
	}
	err := a.client.DeleteSnapshot(request.Context(), name)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, struct{}{})
	}
	return err
}
