package httpapi

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
)

// handleUpdateTags decodes null as an empty value, so that both remove a tag.
func (a *api) handleUpdateTags(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
	}
	var body struct {
		Tags map[string]string `json:"tags"`
	}
	if err := decodeDocument(request, &body); err != nil {
		return err
	}
	selection := export.Request{Client: a.client, Parameters: parameters, Memory: getDocumentMemory(request)}
	streamCount, err := selection.UpdateTags(request.Context(), body.Tags)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, map[string]int{"stream_count": streamCount})
	}
	return err
}
