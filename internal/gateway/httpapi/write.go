package httpapi

import (
	"context"
	"mime"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/security"
)

const maxUnconfinedBytes = 128 << 10

func (a *api) handleWrite(response http.ResponseWriter, request *http.Request) error {
	if err := refuseURLParameters(request); err != nil {
		return err
	}
	parse := parseWriteRequest
	mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")) // Any other type, or none, means JSON.
	if mediaType == table.Formats["arrow"].MediaType {
		parse = parseArrowRequest
	}
	pointCount, err := a.writeBody(response, request, parse)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, map[string]int{"point_count": pointCount})
	}
	return err
}

// parseFunc converts a body to runs, and reports their memory to meter.
type parseFunc func(body []byte, meter *writeMeter) ([]client.Run, error)

// writeBody parses the whole body before it stores anything, and returns when
// every point is durable.
func (a *api) writeBody(response http.ResponseWriter, request *http.Request, parse parseFunc) (pointCount int, err error) {
	ctx, cancel := context.WithTimeout(request.Context(), receiveTimeout+queueTimeout+writeTimeout)
	defer cancel()
	lease := a.writePool.NewLease(func() { _ = http.NewResponseController(response).SetReadDeadline(time.Now()) })
	defer lease.Release()
	body, err := readBody(response, request, lease)
	if err != nil {
		return 0, err
	}
	meter := &writeMeter{lease: lease}
	var writer *client.Writer
	var recordOutcome func(error)
	var ack *client.Ack
	err = confineWork(ctx, len(body), func(ctx context.Context) error {
		meter.ctx = ctx
		runs, err := parse(body, meter)
		if err != nil {
			return err
		}
		// The writers are shared, so the owners do not learn the caller.
		prefixes := security.GetCaller(request.Context()).Prefixes
		for _, run := range runs {
			if err := prefixes.CheckWrite(run.Stream); err != nil {
				return security.RecordRefusal(request.Context(), err)
			}
			pointCount += len(run.Points.Times)
		}
		writer, recordOutcome = a.writers.selectWriter(ctx, lease.SizeBytes(), runs)
		ctx, cancel := context.WithTimeout(ctx, queueTimeout)
		defer cancel()
		ack, err = writer.Write(ctx, runs...)
		return err
	})
	if err != nil {
		return 0, err
	}
	lease.ShrinkTo(meter.streamBytes)
	if err = ack.Wait(ctx); err != nil {
		writer.Cancel(ack) // Otherwise the write could replace one that its client makes after the error.
	}
	recordOutcome(err)
	return pointCount, err
}

// confineWork calls work, which processes sizeBytes. Above maxUnconfinedBytes, it
// takes slots of the admission controller, so that the node still answers its journal group.
func confineWork(ctx context.Context, sizeBytes int, work func(context.Context) error) error {
	if sizeBytes <= maxUnconfinedBytes {
		return work(ctx)
	}
	return admission.RunParse(ctx, work)
}
