package httpapi

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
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
	outcomes, err := selection.UpdateTags(request.Context(), body.Tags)
	if err != nil {
		return err
	}
	if err := series.SummarizeTagOutcomes(outcomes); err != nil {
		failure := httpreply.NewErrorDocument(err)
		failure.WriteExtended(response, tagFailureDocument{failure, describeTagOutcomes(outcomes)})
	} else {
		httpreply.WriteJSON(response, http.StatusOK, map[string]int{"stream_count": len(outcomes)})
	}
	return nil
}

// tagFailureDocument is the reply to an update that has failed for some of its streams.
type tagFailureDocument struct {
	httpreply.ErrorDocument
	Streams []tagOutcomeDocument `json:"streams"`
}

type tagOutcomeDocument struct {
	Name    string                   `json:"name"`
	Updated bool                     `json:"updated"`
	Error   *httpreply.ErrorDocument `json:"error,omitempty"`
}

func describeTagOutcomes(outcomes []series.TagOutcome) []tagOutcomeDocument {
	documents := make([]tagOutcomeDocument, len(outcomes))
	for index, outcome := range outcomes {
		documents[index] = tagOutcomeDocument{Name: outcome.Stream.Name, Updated: outcome.Failure == nil}
		if outcome.Failure != nil {
			documents[index].Error = new(httpreply.NewErrorDocument(outcome.Failure))
		}
	}
	return documents
}
