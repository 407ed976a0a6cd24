package httpapi

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
)

func (a *api) handleReadAuditLog(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
	}
	selection := export.Request{Client: a.client, Parameters: parameters}
	entries, err := selection.ReadAuditLog(request.Context())
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, map[string]any{"entries": entries})
	}
	return err
}
