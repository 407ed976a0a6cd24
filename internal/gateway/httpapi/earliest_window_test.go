package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestWindowsWithoutAStartOmitNoEarlyPoint(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 1})
	s.writeStream(t, "early", "", "-9223372036854775807,1", "1,2")
	require.Contains(t, s.requireStatus(t, "GET /v1/windows?stream=early&width=1h", "", http.StatusBadRequest), "pass start")
	s.requireStatus(t, "GET /v1/windows?stream=early&width=1h&start=0&time_unit=ns", "", http.StatusOK)
}
