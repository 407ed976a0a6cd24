package httpreply

import "net/http"

// influxErrorDocument adds the only field that InfluxDB 1 clients read.
type influxErrorDocument struct {
	ErrorDocument
	Error string `json:"error"`
}

// WriteRequestError is WriteError in the form that the clients of the request's path expect.
func WriteRequestError(response http.ResponseWriter, request *http.Request, err error) {
	if isEventSource(request) && NewErrorDocument(err).Retryable {
		response.Header().Set("Content-Type", EventStreamType)
		response.Header().Set("Cache-Control", "no-store")
		WriteErrorEvent(response, err)
		return
	}
	isVersion1, isVersion2 := request.URL.Path == "/write", request.URL.Path == "/api/v2/write"
	if !isVersion1 && !isVersion2 {
		WriteError(response, err)
		return
	}
	document := NewErrorDocument(err)
	status := document.getStatus()
	if isVersion1 && document.Retryable {
		// Telegraf's InfluxDB 1 output discards its batch after any 4xx status, including 429.
		status = http.StatusServiceUnavailable
	}
	document.setRetryHeader(response)
	WriteJSON(response, status, influxErrorDocument{document, document.Message})
}
