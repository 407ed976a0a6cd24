//go:build e2e

package securitytest

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

func (s *session) createScan(t *testing.T) (name string) {
	var scan struct{ Snapshot string }
	response, err := s.openRequest(t.Context(), "POST /v1/scans?prefix=", "")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 200, response.StatusCode)
	require.NoError(t, json.NewDecoder(response.Body).Decode(&scan))
	return scan.Snapshot
}

// testScans checks that a token can neither use up nor delete the scans of another.
func (c *securedCluster) testScans(t *testing.T) {
	greedy := c.openSession(t, c.runTokenCommand(t, "create", "greedy", "--scope", "read,write"))
	analyst := c.openSession(t, c.runTokenCommand(t, "create", "analyst", "--scope", "read"))
	require.NoError(t, greedy.writePoint(t.Context(), series.Named("scanned"), firstTime, 1))
	var names []string
	for range cluster.MaxOwnedScans {
		names = append(names, greedy.createScan(t))
	}
	require.Contains(t, greedy.requireStatus(t, 413, "POST /v1/scans?prefix=", ""), "the caller has its limit")
	_, err := greedy.CreateSnapshot(t.Context(), series.FormatScanSnapshotName(time.Now().Add(time.Hour), 1, "token:analyst"), series.SnapshotSelection{})
	require.True(t, series.HasCode(err, series.CodeForbidden), "%v", err)

	name := analyst.createScan(t)
	greedy.requireStatus(t, 403, "DELETE /v1/scans/"+name, "")
	analyst.requireStatus(t, 200, "DELETE /v1/scans/"+name, "")
	for _, name := range names {
		c.admin.requireStatus(t, 200, "DELETE /v1/scans/"+name, "")
	}
}
