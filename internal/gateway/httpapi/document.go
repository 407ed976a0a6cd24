package httpapi

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// minDocumentRequestBytes is the memory of a request without parameters.
const minDocumentRequestBytes = 64 << 10

// bufferBody reads the body of a request that is no write or query, and reserves the memory of its parameters.
// It precedes any permit, so that a stalled client holds only what the pool can revoke.
func (a *api) bufferBody(handler handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request) error {
		lease := a.documentPool.NewLease(func() { interruptConnection(response) })
		defer lease.Release()
		body, err := readBody(response, request, lease)
		if err != nil {
			return err
		}
		if len(body) > maxFormBytes {
			return series.Errorf(series.CodeTooLarge, "the body exceeds the limit of %d bytes", maxFormBytes)
		}
		parameterBytes := int64(len(body) + len(request.URL.RawQuery))
		if err := lease.Grow(request.Context(), minDocumentRequestBytes+parameterBytes*parameterSizeFactor); err != nil {
			return err
		}
		request = request.WithContext(context.WithValue(request.Context(), documentLeaseKey{}, lease))
		request.Body = io.NopCloser(bytes.NewReader(body))
		return handler(response, request)
	}
}

type documentLeaseKey struct{}

// getDocumentMemory returns the memory of a request of bufferBody, to which it adds the streams that it selects.
func getDocumentMemory(request *http.Request) *query.Memory {
	return &query.Memory{Required: request.Context().Value(documentLeaseKey{}).(*budget.Lease)}
}

// readDocument decodes the JSON body of a request of bufferBody, and rejects unknown members.
func readDocument(request *http.Request, document any) error {
	if err := refuseURLParameters(request); err != nil {
		return err
	}
	return decodeDocument(request, document)
}

func refuseURLParameters(request *http.Request) error {
	if parameters, err := parseURLParameters(request); err != nil || len(parameters) > 0 {
		return series.Errorf(series.CodeInvalid, "this request takes a body, and no parameters in its URL")
	}
	return nil
}

// decodeDocument is readDocument for a request that also has parameters.
func decodeDocument(request *http.Request, document any) error {
	if err := json.UnmarshalRead(request.Body, document, json.RejectUnknownMembers(true)); err != nil {
		return series.Errorf(series.CodeInvalid, "parse the body: %v", err)
	}
	return nil
}

// leasedResponse lets the pool revoke lease if the client stops reading.
type leasedResponse struct {
	http.ResponseWriter
	lease *budget.Lease
}

func (r *leasedResponse) Write(data []byte) (int, error) {
	r.lease.BeginTransfer()
	defer r.lease.EndTransfer() //nolint:errcheck // A revocation makes a write fail.
	return r.ResponseWriter.Write(data)
}

// Unwrap is used by http.ResponseController.
func (r *leasedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
