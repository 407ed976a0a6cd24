//go:build e2e

package securitytest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// testMisnamedDeletion uses two names within the prefixes of a token.
func (c *securedCluster) testMisnamedDeletion(t *testing.T) {
	s := c.openSession(t, c.runTokenCommand(t, "create", "misnamed", "--scope", "read,write,delete", "--prefix", "misnamed/"))
	stream := series.Named("misnamed/present")
	require.NoError(t, s.writePoint(t.Context(), stream, firstTime, 2))
	for _, route := range []string{"DELETE /v1/streams?", "DELETE /v1/points?start=1971-01-01&end=2100-01-01&"} {
		s.requireStatus(t, 400, route+"stream=misnamed/former@"+stream.ID.String(), "")
	}
	require.Contains(t, s.requireStatus(t, 200, "GET /v1/raw?stream="+stream.Name, ""), `"values":[2]`)
	s.requireStatus(t, 200, "DELETE /v1/streams?id="+stream.ID.String(), "")
}
