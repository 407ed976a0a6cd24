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
	return a.deleteEach(response, request, []string{"stream", "id", "start", "end"}, &interval)
}

func (a *api) handleDeleteStreams(response http.ResponseWriter, request *http.Request) error {
	return a.deleteEach(response, request, []string{"stream", "id"}, nil)
}

// parseURLParameters refuses a malformed parameter, which URL.Query would omit.
func parseURLParameters(request *http.Request) (url.Values, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, series.Errorf(series.CodeInvalid, "parse the parameters: %v", err)
	}
	return parameters, nil
}

// deleteEach deletes interval from every listed stream, or the streams if it is nil. It returns when that is durable.
func (a *api) deleteEach(response http.ResponseWriter, request *http.Request, accepted []string, interval *series.Interval) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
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
