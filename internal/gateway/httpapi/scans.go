package httpapi

import (
	"net/http"
	"strconv"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/security"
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
	reportWarning := func(warning series.Warning) {
		response.Header().Add("Phasordb-Warning", strconv.QuoteToASCII(warning.Message))
		response.Header().Set("Phasordb-Warning-Count", strconv.Itoa(len(response.Header().Values("Phasordb-Warning"))))
	}
	scan, err := (&export.Request{Client: a.client, Parameters: request.Form, Memory: memory, ReportWarning: reportWarning}).CreateScan(request.Context())
	if err == nil {
		httpreply.WriteJSON(&leasedResponse{response, memory.Required}, http.StatusOK, scan)
	}
	return err
}

// handleDeleteScan needs only the scope read, so it deletes no other snapshot, and without the scope admin no scan of another caller.
func (a *api) handleDeleteScan(response http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	_, owner := series.ParseScanSnapshotName(name)
	if owner == "" {
		return series.Errorf(series.CodeNotFound, "%.64q is not the snapshot of a scan", name)
	}
	if origin := delegation.GetOrigin(request.Context()); origin.LacksAdminScope && owner != series.FormatScanOwner(origin.Actor) {
		return security.RecordRefusal(request.Context(), series.Errorf(series.CodeForbidden, "deleting the scan %q of another caller needs the scope admin", name))
	}
	err := a.client.DeleteSnapshot(request.Context(), name)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, struct{}{})
	}
	return err
}
