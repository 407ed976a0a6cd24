package transport

import (
	"net"
	"net/http"
	"time"
)

// BodyTimeout is the time in which a client must send the body of a request.
const BodyTimeout = time.Minute

// LimitBodyTime applies BodyTimeout. That includes the rest of a body, which the server reads after an early reply.
func LimitBodyTime(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength != 0 { // Without a body, the deadline would end the request's context.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(BodyTimeout)) // It fails only without a connection.
	}
}

// InterruptRequest makes the current and all later reads and writes of a request fail. Its handler must not have returned.
func InterruptRequest(writer http.ResponseWriter, request *http.Request) {
	// With HTTP/1, the handler could extend a deadline again. With HTTP/2, the connection has other requests.
	if conn, hasConn := request.Context().Value(connectionKey{}).(net.Conn); hasConn && request.ProtoMajor == 1 {
		_ = closeWithoutBlocking(conn)
		return
	}
	controller, expired := http.NewResponseController(writer), time.Now().Add(-time.Second)
	_ = controller.SetReadDeadline(expired)
	_ = controller.SetWriteDeadline(expired)
}
