package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

// deletionBytes is the memory of a listed deletion and its document, apart from the name of its stream.
const deletionBytes = 320

type deletionDocument struct {
	Deletion      string `json:"deletion"`
	Time          int64  `json:"time"`
	Name          string `json:"name"`
	ID            string `json:"id"`
	Start         int64  `json:"start"`
	End           int64  `json:"end"`
	DeletesStream bool   `json:"whole_stream"`
}

// newDeletionsHandler replies with the deletions that run returns.
func (a *api) newDeletionsHandler(run func(context.Context, *client.Client, url.Values) ([]series.Deletion, error)) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		if err := parseForm(request); err != nil {
			return err
		}
		deletions, err := run(request.Context(), a.client, request.Form)
		if err != nil {
			return err
		}
		lease := getDocumentMemory(request).Required
		if err := lease.Grow(request.Context(), measureDeletions(deletions)); err != nil && request.Method != http.MethodPost {
			return err // An undo has taken effect, so it must have its reply.
		}
		documents := make([]deletionDocument, len(deletions))
		for index, deletion := range deletions {
			documents[index] = deletionDocument{
				Deletion: deletion.ID.String(), Time: deletion.Time, Name: deletion.Stream.Name, ID: deletion.Stream.ID.String(),
				Start: deletion.Interval.Start, End: deletion.Interval.End, DeletesStream: deletion.DeletesStream,
			}
		}
		httpreply.WriteJSON(&leasedResponse{response, lease}, http.StatusOK, map[string]any{"deletions": documents})
		return nil
	}
}

func measureDeletions(deletions []series.Deletion) (sizeBytes int64) {
	for _, deletion := range deletions {
		sizeBytes += deletionBytes + int64(len(deletion.Stream.Name))
	}
	return sizeBytes
}

func (a *api) handleSetUndoPeriod(response http.ResponseWriter, request *http.Request) error {
	var body struct {
		Period string `json:"period"`
	}
	if err := readDocument(request, &body); err != nil {
		return err
	}
	period, err := textformat.ParseDuration(body.Period)
	if err != nil {
		return series.Errorf(series.CodeInvalid, "period: %v", err)
	}
	if err := a.client.SetUndoPeriod(request.Context(), period); err != nil {
		return err
	}
	httpreply.WriteJSON(response, http.StatusOK, map[string]int64{"undo_period": int64(period)})
	return nil
}
