package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

func (a *api) handleDeletePoints(response http.ResponseWriter, request *http.Request) error {
	start, end := request.URL.Query().Get("start"), request.URL.Query().Get("end")
	if start == "" || end == "" {
		return series.Errorf(series.CodeInvalid, "a delete of points requires the parameters start and end")
	}
	interval, err := textformat.ParseInterval(start, end, time.Now())
	if err != nil {
		return err
	}
	return deleteEach(response, request, []string{"stream", "id", "start", "end"}, func(ctx context.Context, stream series.Stream) (*client.Ack, error) {
		return a.writer.DeleteInterval(ctx, stream, interval)
	})
}

func (a *api) handleDeleteStreams(response http.ResponseWriter, request *http.Request) error {
	return deleteEach(response, request, []string{"stream", "id"}, a.writer.DeleteStream)
}

// deleteEach returns when the deletion of every listed stream is durable.
func deleteEach(response http.ResponseWriter, request *http.Request, accepted []string, submit func(context.Context, series.Stream) (*client.Ack, error)) error {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return series.Errorf(series.CodeInvalid, "parse the parameters: %v", err)
	}
	if err := export.CheckParameters(parameters, accepted); err != nil {
		return err
	}
	streams, err := export.ParseStreams(parameters)
	if err != nil {
		return err
	}
	if len(streams) == 0 {
		return series.Errorf(series.CodeInvalid, "the parameter stream is missing")
	}
	ctx, cancel := context.WithTimeout(request.Context(), queueTimeout+writeTimeout)
	defer cancel()
	acks := make([]*client.Ack, len(streams))
	for index := 0; index < len(streams) && err == nil; index++ {
		acks[index], err = submit(ctx, streams[index])
	}
	for index := 0; index < len(streams) && err == nil; index++ {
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
