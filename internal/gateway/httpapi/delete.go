package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

func (a *api) handleDeletePoints(response http.ResponseWriter, request *http.Request) error {
	parameters, streams, err := a.parseDeletion(request, []string{"stream", "id", "start", "end", "time_unit"})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), queueTimeout+writeTimeout)
	defer cancel()
	selection := export.Request{Client: a.client, Parameters: parameters}
	interval, err := selection.ParseDeletedInterval(ctx, streams)
	if err != nil {
		return err
	}
	return a.deleteEach(ctx, response, streams, &interval)
}

func (a *api) handleDeleteStreams(response http.ResponseWriter, request *http.Request) error {
	_, streams, err := a.parseDeletion(request, []string{"stream", "id"})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), queueTimeout+writeTimeout)
	defer cancel()
	return a.deleteEach(ctx, response, streams, nil)
}

// parseURLParameters refuses a malformed parameter, which URL.Query would omit.
func parseURLParameters(request *http.Request) (url.Values, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, series.Errorf(series.CodeInvalid, "parse the parameters: %v", err)
	}
	return parameters, nil
}

// parseDeletion returns the parameters of request, whose names must be in accepted, and the streams that they list.
func (a *api) parseDeletion(request *http.Request, accepted []string) (url.Values, []series.Stream, error) {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(refuseUnreadBody(request), export.CheckParameters(parameters, accepted)); err != nil {
		return nil, nil, err
	}
	streams, err := export.ParseStreams(request.Context(), a.client, parameters)
	if err != nil {
		return nil, nil, err
	}
	if len(streams) == 0 {
		return nil, nil, series.Errorf(series.CodeInvalid, "the parameter stream is missing")
	}
	return parameters, streams, a.checkPrefixes(request.Context(), streams)
}

// checkPrefixes refuses a whole deletion of which the owners would refuse a part. It names the streams that are listed by ID.
func (a *api) checkPrefixes(ctx context.Context, streams []series.Stream) error {
	prefixes := security.GetCaller(ctx).Prefixes
	if len(prefixes) == 0 {
		return nil
	}
	stored, err := a.client.Describe(ctx, series.ListIDs(streams))
	for index := 0; index < len(streams) && err == nil; index++ {
		var misnamed error
		if stored[index] != nil { // The owner compares only the name that it receives.
			misnamed, streams[index].Name = ownids.CheckName(streams[index], stored[index].BaseName()), stored[index].Name
		}
		err = cmp.Or(security.RecordRefusal(ctx, prefixes.CheckChange(streams[index])), misnamed)
	}
	return err
}

// deleteEach deletes interval from each of streams, or the streams if it is nil. It returns when that is durable.
func (a *api) deleteEach(ctx context.Context, response http.ResponseWriter, streams []series.Stream, interval *series.Interval) (err error) {
	// Its own writer tells the owners who deletes, and keeps their wait for the audit log from delaying writes.
	writer := a.client.NewWriterWithContext(ctx, writerOptions)
	defer writer.Close()
	acks := make([]*client.Ack, len(streams))
	for index := 0; index < len(streams) && err == nil; index++ {
		if interval == nil {
			acks[index], err = writer.DeleteStream(ctx, streams[index])
		} else {
			acks[index], err = writer.DeleteInterval(ctx, streams[index], *interval)
		}
	}
	for index := 0; index < len(acks) && err == nil; index++ {
		err = acks[index].Wait(ctx)
	}
	if err != nil {
		failure := *series.AsError(err)
		failure.MayBeStored = failure.MayBeStored || len(streams) > 1
		return &failure
	}
	httpreply.WriteJSON(response, http.StatusOK, map[string]int{"stream_count": len(streams)})
	return nil
}
