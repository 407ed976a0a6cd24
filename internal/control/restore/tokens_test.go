package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/security"
)

func TestOlderBaseKeepsEveryKnownRevocation(t *testing.T) {
	base := &cluster.State{Tokens: cluster.TokenList{ByDigest: map[string]security.Token{"kept": {}, "a": {}, "b": {}}}}
	r := &restorer{
		replaced:   &cluster.State{Tokens: base.Tokens.Revoke("a")},
		candidates: []candidate{{state: base}, {state: &cluster.State{Tokens: base.Tokens.Revoke("b", "file")}}},
	}
	actual := r.mergeRevocations(base)
	require.Equal(t, map[string]security.Token{"kept": {}}, actual.ByDigest)
	require.Equal(t, map[string]bool{"a": true, "b": true, "file": true}, actual.IsRevoked)
}
