package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// Scope names a set of operations that a token permits.
type Scope string

// The scopes. Only ScopeAdmin includes others.
const (
	ScopeRead   Scope = "read"
	ScopeWrite  Scope = "write"
	ScopeDelete Scope = "delete"
	ScopeAdmin  Scope = "admin"
)

// tokenPrefix lets secret scanners recognize a token.
const tokenPrefix = "phasordb_"

var (
	tokenNamePattern = regexp.MustCompile(`^[\pL\pN_.@/-]{1,64}$`)
	digestPattern    = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Token describes a token without its secret.
type Token struct {
	Name     string   `json:"name"`
	Scopes   []Scope  `json:"scopes"`
	Prefixes Prefixes `json:"prefixes,omitempty"`
	// SHA256 is the digest of the secret. The secret has 130 random bits, so
	// neither a salt nor a slow hash would add protection.
	SHA256    string    `json:"sha256"`
	CreatedAt time.Time `json:"created_at"`
	// ExpiresAt is zero for a token that never expires.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// NewToken returns a token and its secret. With a lifetime of 0, it never expires.
func NewToken(name string, grant Grant, lifetime time.Duration) (_ Token, secret string, _ error) {
	secret, now := tokenPrefix+rand.Text(), time.Now().UTC()
	token := Token{Name: name, Scopes: grant.Scopes, Prefixes: grant.Prefixes, SHA256: HashSecret(secret), CreatedAt: now.Truncate(time.Second)}
	if lifetime != 0 {
		token.ExpiresAt = now.Add(lifetime).Round(time.Second)
	}
	return token, secret, token.Validate()
}

// HashSecret returns the Token.SHA256 of secret.
func HashSecret(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// GetGrant returns what t permits.
func (t Token) GetGrant() Grant { return Grant{t.Scopes, t.Prefixes} }

// IsExpired reports whether t has expired at now.
func (t Token) IsExpired(now time.Time) bool {
	return !t.ExpiresAt.IsZero() && !now.Before(t.ExpiresAt)
}

// Validate returns an error that names an invalid field.
func (t Token) Validate() error {
	if !tokenNamePattern.MatchString(t.Name) {
		return fmt.Errorf("token name=%.128q, expected 1 to 64 letters, digits or characters of _.@/-", t.Name)
	}
	if !digestPattern.MatchString(t.SHA256) {
		return fmt.Errorf("token %q has an invalid sha256, expected 64 hexadecimal digits", t.Name)
	}
	if err := t.GetGrant().Validate(); err != nil {
		return fmt.Errorf("token %q: %w", t.Name, err)
	}
	return nil
}

// Validate returns an error that names an invalid field.
func (g Grant) Validate() error {
	isUnknown := func(scope Scope) bool {
		return !slices.Contains([]Scope{ScopeRead, ScopeWrite, ScopeDelete, ScopeAdmin}, scope)
	}
	switch {
	case len(g.Scopes) == 0 || slices.ContainsFunc(g.Scopes, isUnknown):
		return fmt.Errorf("scopes=%.64q, expected read, write, delete or admin", g.Scopes)
	case len(g.Prefixes) > 0 && slices.Contains(g.Scopes, ScopeAdmin):
		return fmt.Errorf("the scope %s applies to the whole cluster, so it takes no prefix", ScopeAdmin)
	default:
		return g.Prefixes.validate()
	}
}
