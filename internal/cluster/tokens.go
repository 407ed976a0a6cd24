package cluster

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxTokenListBytes keeps the record below the size of a request to etcd. A revocation never enlarges a stored token, so it is not limited.
	maxTokenListBytes = 768 << 10
	// tokenBytes and revocationBytes exceed the encoded sizes, apart from the name and the prefixes.
	tokenBytes      = 128
	revocationBytes = 66
)

// TokenList has the tokens that the config store holds. It is empty before format version 5.
//
// Invariant: a digest never leaves IsRevoked, and is then not in ByDigest. So a delayed creation cannot
// undo a revocation, and a restore can combine the revocations of all states that it finds.
type TokenList struct {
	Revision int64
	// ByDigest and IsRevoked have the keys security.Token.SHA256. IsRevoked also applies to the tokens files.
	ByDigest  map[string]security.Token
	IsRevoked map[string]bool
	Unknown   UnknownFields
}

// IsEmpty reports whether no token was ever stored or revoked.
func (l TokenList) IsEmpty() bool { return len(l.ByDigest)+len(l.IsRevoked) == 0 }

// Revoke returns a copy of l in which digests are revoked.
func (l TokenList) Revoke(digests ...string) TokenList {
	next := TokenList{Revision: l.Revision, ByDigest: map[string]security.Token{}, IsRevoked: map[string]bool{}, Unknown: l.Unknown}
	maps.Copy(next.ByDigest, l.ByDigest)
	maps.Copy(next.IsRevoked, l.IsRevoked)
	for _, digest := range digests {
		delete(next.ByDigest, digest)
		next.IsRevoked[digest] = true
	}
	return next
}

func (l TokenList) measureSize() int {
	sizeBytes := len(l.IsRevoked) * revocationBytes
	for _, token := range l.ByDigest {
		sizeBytes += tokenBytes + len(token.Name)
		for _, prefix := range token.Prefixes {
			sizeBytes += len(prefix) + 3
		}
	}
	return sizeBytes
}

var errTokensNeedVersion5 = series.Errorf(series.CodeUnavailable, "the config store holds tokens only from format version 5; finalize the upgrade of the cluster")

// CreateToken stores token, unless its name is that of another stored one, or of one of fileTokens that is not revoked.
func CreateToken(token security.Token, fileTokens []security.Token) Decision {
	return func(state *State) ([]Step, error) {
		list := state.Tokens
		if _, exists := list.ByDigest[token.SHA256]; exists {
			return nil, nil
		}
		hasName := func(other security.Token) bool { return other.Name == token.Name && !list.IsRevoked[other.SHA256] }
		switch {
		case !state.Permits(FormatVersion5):
			return nil, errTokensNeedVersion5
		case list.IsRevoked[token.SHA256]:
			return nil, series.Errorf(series.CodeInvalid, "token %q has been revoked", token.Name)
		case slices.ContainsFunc(slices.AppendSeq(slices.Clone(fileTokens), maps.Values(list.ByDigest)), hasName):
			return nil, series.Errorf(series.CodeExists, "a token with name=%q exists; revoke it first", token.Name)
		}
		next := list.Revoke()
		next.ByDigest[token.SHA256] = token
		if sizeBytes := next.measureSize(); sizeBytes > maxTokenListBytes {
			return nil, series.Errorf(series.CodeTooLarge, "%d tokens and %d revocations would have %d bytes, limit is %d",
				len(next.ByDigest), len(next.IsRevoked), sizeBytes, maxTokenListBytes)
		}
		return []Step{{Tokens: &next}}, nil
	}
}

// RevokeToken permanently ends the token with digest, wherever it is stored.
func RevokeToken(digest string) Decision {
	return func(state *State) ([]Step, error) {
		if !state.Permits(FormatVersion5) {
			return nil, errTokensNeedVersion5
		}
		if state.Tokens.IsRevoked[digest] {
			return nil, nil
		}
		return []Step{{Tokens: new(state.Tokens.Revoke(digest))}}, nil
	}
}
