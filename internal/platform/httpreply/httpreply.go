// Package httpreply writes the JSON replies and errors of every HTTP endpoint.
package httpreply

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/series"
)

// SendTimeout ends a reply whose receiver has stopped reading.
const SendTimeout = time.Minute

var statusCodes = map[series.Code]int{
	series.CodeInvalid:      http.StatusBadRequest,
	series.CodeTooLarge:     http.StatusRequestEntityTooLarge,
	series.CodeNotFound:     http.StatusNotFound,
	series.CodeExists:       http.StatusConflict,
	series.CodeUnauthorized: http.StatusUnauthorized,
	series.CodeForbidden:    http.StatusForbidden,
	series.CodeJournalFull:  http.StatusTooManyRequests,
	series.CodeOverloaded:   http.StatusTooManyRequests,
	series.CodeNotOwner:     http.StatusServiceUnavailable,
	series.CodeUnavailable:  http.StatusServiceUnavailable,
}

// ErrorDocument is the JSON form of a series.Error.
type ErrorDocument struct {
	Code        series.Code `json:"code"`
	Message     string      `json:"message"`
	Retryable   bool        `json:"retryable"`
	MayBeStored bool        `json:"may_be_stored"`
}

// NewErrorDocument returns the document of err.
func NewErrorDocument(err error) ErrorDocument {
	failure := *series.AsError(err)
	if failure.Code == series.CodeClosed { // This server is stopping, so another one can accept the request.
		failure.Code = series.CodeUnavailable
	}
	return ErrorDocument{failure.Code, strings.ToValidUTF8(failure.Message, "?"), failure.Retryable(), failure.MayBeStored}
}

// WriteError replies with the status and the JSON document of err.
func WriteError(response http.ResponseWriter, err error) {
	document := NewErrorDocument(err)
	document.WriteExtended(response, document)
}

// WriteExtended replies with the status of d, and with a document that embeds d.
func (d ErrorDocument) WriteExtended(response http.ResponseWriter, document any) {
	d.setRetryHeader(response)
	WriteJSON(response, d.getStatus(), document)
}

func (d ErrorDocument) getStatus() int {
	return cmp.Or(statusCodes[d.Code], http.StatusInternalServerError)
}

func (d ErrorDocument) setRetryHeader(response http.ResponseWriter) {
	if d.Retryable {
		response.Header().Set("Retry-After", "1")
	}
}

// WriteJSON replies with status and the JSON encoding of document.
func WriteJSON(response http.ResponseWriter, status int, document any) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.MarshalWrite(timedWriter{response}, document, json.Deterministic(true)) // It fails only if the caller is gone.
	_, _ = response.Write([]byte("\n"))
}

// WriteEncodedJSON sends document with the status 200, and spends no time on validating it.
func WriteEncodedJSON(response http.ResponseWriter, document []byte) {
	response.Header().Set("Content-Type", "application/json")
	_, _ = timedWriter{response}.Write(document) // It fails only if the caller is gone.
	_, _ = response.Write([]byte("\n"))
}

// timedWriter applies SendTimeout to each write. The server clears the deadline at the end of the request.
type timedWriter struct{ response http.ResponseWriter }

func (w timedWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(SendTimeout)) // It fails only without a connection.
	return w.response.Write(data)
}
