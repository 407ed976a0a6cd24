package transport

import (
	"net/http"
	"strings"
)

// FullPacketBytes is the size of the largest jumbo frame. A message of this size fills at
// least one packet, so it reveals a link that drops only the packets above its MTU.
const FullPacketBytes = 9216

const paddingHeader = "Phasordb-Padding"

var paddingValue = strings.Repeat("X", FullPacketBytes)

// EchoPadding pads the response to a request of ProbePathWithPadding.
func EchoPadding(writer http.ResponseWriter, request *http.Request) {
	if len(request.Header.Get(paddingHeader)) >= FullPacketBytes {
		writer.Header().Set(paddingHeader, paddingValue)
	}
}
