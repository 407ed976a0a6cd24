package pb

import (
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/platform/security"
)

// NewGrant converts grant.
func NewGrant(grant security.Grant) *Grant {
	message := &Grant{Prefixes: grant.Prefixes}
	for _, scope := range grant.Scopes {
		message.Scopes = append(message.Scopes, string(scope))
	}
	return message
}

// ToGrant converts g, which may be nil. The result does not alias the buffer of a decoder.
func (g *Grant) ToGrant() (grant security.Grant) {
	for _, scope := range g.GetScopes() {
		grant.Scopes = append(grant.Scopes, security.Scope(strings.Clone(scope)))
	}
	for _, prefix := range g.GetPrefixes() {
		grant.Prefixes = append(grant.Prefixes, strings.Clone(prefix))
	}
	return grant
}

// NewToken converts token.
func NewToken(token security.Token) *Token {
	message := &Token{Name: token.Name, Sha256: token.SHA256, Grant: NewGrant(token.GetGrant()), CreationTime: token.CreatedAt.Unix()}
	if !token.ExpiresAt.IsZero() {
		message.ExpiryTime = token.ExpiresAt.Unix()
	}
	return message
}

// ToToken converts t, which may be nil.
func (t *Token) ToToken() security.Token {
	grant := t.GetGrant().ToGrant()
	token := security.Token{
		Name: t.GetName(), SHA256: t.GetSha256(), Scopes: grant.Scopes, Prefixes: grant.Prefixes, CreatedAt: time.Unix(t.GetCreationTime(), 0).UTC(),
	}
	if t.GetExpiryTime() != 0 {
		token.ExpiresAt = time.Unix(t.ExpiryTime, 0).UTC()
	}
	return token
}
