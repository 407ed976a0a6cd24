package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// snapshotRequest is the body of POST /v1/snapshots.
type snapshotRequest struct {
	Name     string            `json:"name"`
	Streams  []string          `json:"streams"`
	IDs      []string          `json:"ids"`
	Prefix   string            `json:"prefix"`
	Contains string            `json:"contains"`
	Tags     map[string]string `json:"tags"`
	// TagConditions have the form of the parameter tag of a query.
	TagConditions []string `json:"tag_conditions"`
	// Start and End are numbers or strings.
	Start jsontext.Value `json:"start"`
	End   jsontext.Value `json:"end"`
}

type snapshotDocument struct {
	Name        string  `json:"name"`
	Created     int64   `json:"created"`
	IsPartial   bool    `json:"partial"`
	Start       int64   `json:"start"`
	End         int64   `json:"end"`
	StreamCount *uint64 `json:"stream_count,omitzero"`
	PointCount  *uint64 `json:"point_count,omitzero"`
	SizeBytes   *uint64 `json:"size_bytes,omitzero"`
}

func newSnapshotDocument(snapshot series.Snapshot, isMeasured bool) snapshotDocument {
	document := snapshotDocument{Name: snapshot.Name, Created: snapshot.CreationTime, IsPartial: snapshot.IsPartial,
		Start: snapshot.Interval.Start, End: snapshot.Interval.End}
	if cost := snapshot.Cost; isMeasured || snapshot.IsPartial {
		document.StreamCount, document.PointCount, document.SizeBytes = &cost.StreamCount, &cost.PointCount, &cost.SizeBytes
	}
	return document
}

// buildParameters returns the selection as the parameters of a query.
func (r *snapshotRequest) buildParameters() url.Values {
	parameters := url.Values{}
	for name, values := range map[string][]string{"stream": r.Streams, "id": r.IDs, "tag": r.TagConditions} {
		if values != nil {
			parameters[name] = values
		}
	}
	for key, value := range r.Tags {
		parameters.Add("tag", key+"="+value)
	}
	texts := map[string]string{"prefix": r.Prefix, "contains": r.Contains, "start": formatTime(r.Start), "end": formatTime(r.End)}
	for name, text := range texts {
		if text != "" {
			parameters.Set(name, text)
		}
	}
	return parameters
}

// formatTime returns the text of a time that is a JSON number, a string or null.
func formatTime(value jsontext.Value) string {
	if value.Kind() == 'n' {
		return ""
	}
	return strings.Trim(string(value), `"`)
}

func (a *api) handleCreateSnapshot(response http.ResponseWriter, request *http.Request) error {
	var body snapshotRequest
	if err := readDocument(request, &body); err != nil {
		return err
	}
	selection := export.Request{Client: a.client, Parameters: body.buildParameters(), Memory: getDocumentMemory(request)}
	// The reply to a selection tells which streams exist, and how many points they have.
	if len(selection.Parameters) > 0 {
		if err := security.RequireScope(request.Context(), security.ScopeRead); err != nil {
			return err
		}
	}
	snapshot, err := selection.CreateSnapshot(request.Context(), body.Name)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, newSnapshotDocument(snapshot, false))
	}
	return err
}

func (a *api) handleListSnapshots(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
	}
	if err := export.CheckParameters(parameters, []string{"measure"}); err != nil {
		return err
	}
	isMeasured, err := strconv.ParseBool(cmp.Or(parameters.Get("measure"), "true"))
	if err != nil {
		return series.Errorf(series.CodeInvalid, "measure=%.32q, expected true or false", parameters.Get("measure"))
	}
	isMeasured = isMeasured && maySeeCounts(request)
	snapshots, err := a.client.ListSnapshots(request.Context())
	hasCounts := isMeasured
	if isMeasured = isMeasured && (parameters.Get("measure") != "" || export.IsQuickToMeasure(snapshots)); err == nil && isMeasured {
		snapshots, err = a.client.MeasureSnapshots(request.Context(), snapshots)
	}
	if err != nil {
		return err
	}
	documents := make([]snapshotDocument, len(snapshots))
	for index, snapshot := range snapshots {
		documents[index] = newSnapshotDocument(snapshot, isMeasured)
		if cost := snapshot.Cost; hasCounts && cost.StreamCount > 0 { // The record of an old snapshot has none.
			documents[index].StreamCount, documents[index].PointCount = &cost.StreamCount, &cost.PointCount
		}
	}
	httpreply.WriteJSON(response, http.StatusOK, map[string]any{"snapshots": documents})
	return nil
}

func (a *api) handleGetSnapshot(response http.ResponseWriter, request *http.Request) error {
	snapshot, err := a.client.GetSnapshot(request.Context(), request.PathValue("name"))
	if err != nil {
		return err
	}
	if maySeeCounts(request) {
		snapshot.Cost, err = a.client.MeasureSnapshot(request.Context(), snapshot)
	}
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, newSnapshotDocument(snapshot, maySeeCounts(request)))
	}
	return err
}

// maySeeCounts is false for a caller with prefixes, because the counts of a snapshot include all streams.
func maySeeCounts(request *http.Request) bool {
	return len(security.GetCaller(request.Context()).Prefixes) == 0
}

func (a *api) handleDeleteSnapshot(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
	}
	if err := export.CheckParameters(parameters, []string{"created"}); err != nil {
		return err
	}
	name := request.PathValue("name")
	snapshot, err := a.client.GetSnapshot(request.Context(), name)
	if err != nil {
		return err
	}
	if created := parameters.Get("created"); parameters.Has("created") && created != strconv.FormatInt(snapshot.CreationTime, 10) {
		return series.Errorf(series.CodeNotFound, "snapshot %q has created=%d, expected %.32q", name, snapshot.CreationTime, created)
	}
	err = a.client.DeleteSnapshotByID(request.Context(), snapshot.ID)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, map[string]string{"name": name})
	}
	return err
}
