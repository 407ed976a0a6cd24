package restore

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// mergeRevocations returns the tokens of base without those that any known state has revoked. base need not descend from such a state.
func (r *restorer) mergeRevocations(base *cluster.State) cluster.TokenList {
	var digests []string
	for _, other := range append([]candidate{{state: r.replaced}}, r.candidates...) {
		if other.state != nil {
			digests = slices.AppendSeq(digests, maps.Keys(other.state.Tokens.IsRevoked))
		}
	}
	if len(digests) == 0 {
		return base.Tokens
	}
	return base.Tokens.Revoke(digests...)
}
