package httpreply

import (
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
)

// EventStreamType is the media type of server-sent events.
const EventStreamType = "text/event-stream"

// isEventSource reports a client that never reconnects after a status other than 200.
func isEventSource(request *http.Request) bool {
	return request.Method == http.MethodGet && request.URL.Path == "/v1/subscribe" && request.Header.Get("Accept") == EventStreamType
}

// WriteErrorEvent writes the document of err as a server-sent event.
func WriteErrorEvent(writer io.Writer, err error) {
	document, _ := json.Marshal(NewErrorDocument(err))
	_, _ = fmt.Fprintf(writer, "event: error\ndata: %s\n\n", document) // It fails only if the receiver is gone.
}
