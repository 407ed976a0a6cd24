package httpapi

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/platform/httpreply"
)

func (a *api) handleBackup(response http.ResponseWriter, request *http.Request) error {
	var body struct {
		Destination string `json:"destination"`
	}
	if err := readDocument(request, &body); err != nil {
		return err
	}
	backup, err := a.client.BackUpData(request.Context(), body.Destination)
	if err != nil {
		return err
	}
	httpreply.WriteJSON(response, http.StatusOK, map[string]any{
		"snapshot_time": backup.SnapshotTime, "copied_object_count": backup.CopiedObjectCount,
		"copied_bytes": backup.CopiedBytes, "deleted_object_count": backup.DeletedObjectCount,
	})
	return nil
}
