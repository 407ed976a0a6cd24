package httpapi

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
)

func (a *api) handlePreferRun(response http.ResponseWriter, request *http.Request) error {
	if err := parseForm(request); err != nil {
		return err
	}
	selection := export.Request{Client: a.client, Parameters: request.Form, Memory: getDocumentMemory(request)}
	pointCount, err := selection.PreferRun(request.Context())
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, map[string]uint64{"point_count": pointCount})
	}
	return err
}
