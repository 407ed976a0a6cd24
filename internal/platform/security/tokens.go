package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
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

const (
	// tokenPrefix lets secret scanners recognize a token.
	tokenPrefix       = "phasordb_"
	tokensFileVersion = 1
	// tokensGracePeriod is the time after the last successful read for which the tokens of an unusable file stay valid.
	tokensGracePeriod = 30 * time.Second
)

var (
	tokenNamePattern = regexp.MustCompile(`^[\pL\pN_.@/-]{1,64}$`)
	digestPattern    = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Token describes a token without its secret.
type Token struct {
	Name   string  `json:"name"`
	Scopes []Scope `json:"scopes"`
	// SHA256 is the digest of the secret. The secret has 130 random bits, so
	// neither a salt nor a slow hash would add protection.
	SHA256    string    `json:"sha256"`
	CreatedAt time.Time `json:"created_at"`
}

func (t Token) validate() error {
	isUnknown := func(scope Scope) bool {
		return !slices.Contains([]Scope{ScopeRead, ScopeWrite, ScopeDelete, ScopeAdmin}, scope)
	}
	switch {
	case !tokenNamePattern.MatchString(t.Name):
		return fmt.Errorf("token name=%q, expected 1 to 64 letters, digits or characters of _.@/-", t.Name)
	case len(t.Scopes) == 0 || slices.ContainsFunc(t.Scopes, isUnknown):
		return fmt.Errorf("token %q has scopes=%q, expected read, write, delete or admin", t.Name, t.Scopes)
	case !digestPattern.MatchString(t.SHA256):
		return fmt.Errorf("token %q has an invalid sha256, expected 64 hexadecimal digits", t.Name)
	}
	return nil
}

type tokensFile struct {
	Version int     `json:"version"`
	Tokens  []Token `json:"tokens"`
}

// ListTokens returns the tokens in the tokens file at path.
func ListTokens(path string) ([]Token, error) {
	var file tokensFile
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err == nil && file.Version != tokensFileVersion {
		err = fmt.Errorf("version=%d, expected %d", file.Version, tokensFileVersion)
	}
	for _, token := range file.Tokens {
		err = errors.Join(err, token.validate())
	}
	if err != nil {
		return nil, fmt.Errorf("read tokens file %s: %w", path, err)
	}
	return file.Tokens, nil
}

// CreateToken adds a token to the file at path, which it creates if necessary,
// and returns the secret. The file holds only a digest of it.
func CreateToken(path, name string, scopes []Scope) (secret string, err error) {
	secret = tokenPrefix + rand.Text()
	token := Token{Name: name, Scopes: scopes, SHA256: hashSecret(secret), CreatedAt: time.Now().UTC().Truncate(time.Second)}
	if err := token.validate(); err != nil {
		return "", err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock, err := lockTokens(path)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	tokens, err := ListTokens(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if findToken(tokens, name) >= 0 {
		return "", fmt.Errorf("%s already has a token with name=%q", path, name)
	}
	return secret, writeTokens(path, append(tokens, token))
}

// RevokeToken removes a token from the file at path.
func RevokeToken(path, name string) error {
	lock, err := lockTokens(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	tokens, err := ListTokens(path)
	if err != nil {
		return err
	}
	index := findToken(tokens, name)
	if index < 0 {
		return fmt.Errorf("%s has no token with name=%q", path, name)
	}
	return writeTokens(path, slices.Delete(tokens, index, index+1))
}

// lockTokens excludes other changes of the tokens file at path until the returned file
// is closed. That is not the tokens file, because each change replaces it.
func lockTokens(path string) (*os.File, error) {
	lock, err := openLockFile(path)
	if err == nil {
		if err = lockFile(lock); err == nil {
			return lock, nil
		}
		_ = lock.Close()
	}
	return nil, fmt.Errorf("lock tokens file %s: %w", path, err)
}

func findToken(tokens []Token, name string) int {
	return slices.IndexFunc(tokens, func(token Token) bool { return token.Name == name })
}

func writeTokens(path string, tokens []Token) error {
	content, err := json.MarshalIndent(tokensFile{tokensFileVersion, tokens}, "", "  ")
	if err == nil {
		err = replaceFile(path, append(content, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write tokens file %s: %w", path, err)
	}
	return nil
}

func hashSecret(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// TokenStore follows a tokens file. It is safe for concurrent use.
type TokenStore struct {
	byDigest   *reloader[map[string]Token]
	isChecking atomic.Bool
}

// OpenTokenStore reads the tokens file at path.
func OpenTokenStore(path string) (*TokenStore, error) {
	byDigest, err := newReloader(func() (*map[string]Token, error) {
		tokens, err := ListTokens(path)
		index := make(map[string]Token, len(tokens))
		for _, token := range tokens {
			index[token.SHA256] = token
		}
		return &index, err
	})
	if err != nil {
		return nil, err
	}
	return &TokenStore{byDigest: byDigest}, nil
}

// Lookup returns the token that has secret. Its duration depends on the digest,
// which reveals nothing about a valid secret.
func (s *TokenStore) Lookup(secret string) (token Token, found bool) {
	token, found = (*s.byDigest.get())[hashSecret(secret)]
	if s.IsOutdated() {
		return Token{}, false
	}
	return token, found
}

// IsOutdated reports whether the last read has found the file unusable beyond its grace period. Lookup then finds no token.
func (s *TokenStore) IsOutdated() bool {
	failure := s.byDigest.failure.Load()
	return failure != nil && failure.valueAge > tokensGracePeriod
}

// CheckFile returns the error of the last read of the file. It starts the next
// read if that is due, but does not wait for it, so a heartbeat may call it.
func (s *TokenStore) CheckFile() error {
	if !s.byDigest.isFresh.Load() && s.isChecking.CompareAndSwap(false, true) {
		go func() {
			s.byDigest.get()
			s.isChecking.Store(false)
		}()
	}
	if failure := s.byDigest.failure.Load(); failure != nil {
		return failure.err
	}
	return nil
}
