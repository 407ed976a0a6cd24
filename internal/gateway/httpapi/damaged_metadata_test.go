//go:build e2e

package httpapi

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestRequestsByNameNeedNoIntactMetadataList(t *testing.T) {
	const name = "meter/voltage"
	objectDirectory := t.TempDir()
	s := startTestServer(t, localcluster.Config{NodeCount: 1, ObjectStoreURL: localcluster.FileURL(objectDirectory),
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--cache-size=1"}}})
	s.requireStatus(t, "POST /v1/write", `{"streams":[{"name":"`+name+`","times":[5],"values":[1.25]}]}`, http.StatusOK)
	s.requireStatus(t, "POST /v1/snapshots", `{"name":"flushed"}`, http.StatusOK)
	paths, err := filepath.Glob(filepath.Join(objectDirectory, "*", "*-0"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(name), make([]byte, len(name))), 0o600))
	}
	_, reply := s.send(t, "GET /v1/streams", "")
	require.Contains(t, reply, "data_loss")
	s.expectReply(t, "GET /v1/raw?stream=unknown", "", `{"times":[],"values":[]}`) // The catalog, which is intact, lacks its ID.

	require.Contains(t, s.requireStatus(t, "GET /v1/raw?stream="+name, "", http.StatusOK), "1.25")
	s.requireStatus(t, "DELETE /v1/streams?stream="+name, "", http.StatusOK)
}
