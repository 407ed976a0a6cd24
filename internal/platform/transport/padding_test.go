package transport

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPaddedProbeGetsAPaddedResponse(t *testing.T) {
	paddingSizes := make(chan int, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		EchoPadding(writer, request)
		paddingSizes <- len(writer.Header().Get(paddingHeader))
	}))
	defer server.Close()
	dialer, address := NewDialer(nil, ""), server.Listener.Addr().String()
	defer dialer.Close()
	require.NoError(t, dialer.ProbePath(t.Context(), address))
	require.Zero(t, <-paddingSizes)
	require.NoError(t, dialer.ProbePathWithPadding(t.Context(), address))
	require.Equal(t, FullPacketBytes, <-paddingSizes)
}
