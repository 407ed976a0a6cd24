package security

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
)

const tokensFileVersion = 1

type tokensFile struct {
	Version int     `json:"version"`
	Tokens  []Token `json:"tokens"`
	// LimitedTokens has those with prefixes or an expiry. Release 0.4.0 would ignore those fields, so it must not find them in Tokens.
	LimitedTokens []Token `json:"limited_tokens,omitempty"`
}

func (t Token) isLimited() bool { return len(t.Prefixes) > 0 || !t.ExpiresAt.IsZero() }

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
	if index := slices.IndexFunc(file.Tokens, Token.isLimited); index >= 0 {
		err = errors.Join(err, fmt.Errorf("token %q has prefixes or an expiry, expected it in limited_tokens", file.Tokens[index].Name))
	}
	tokens := slices.Concat(file.Tokens, file.LimitedTokens)
	for _, token := range tokens {
		err = errors.Join(err, token.Validate())
	}
	if err != nil {
		return nil, fmt.Errorf("read tokens file %s: %w", path, err)
	}
	return tokens, nil
}

// CreateToken adds a token for all streams to the file at path, and returns its secret.
func CreateToken(path, name string, scopes []Scope) (secret string, _ error) {
	token, secret, err := NewToken(name, Grant{Scopes: scopes}, 0)
	if err != nil {
		return "", err
	}
	return secret, AddToken(path, token)
}

// AddToken adds a result of NewToken to the file at path, which it creates if necessary.
func AddToken(path string, token Token) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	lock, err := lockTokens(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	tokens, err := ListTokens(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if findToken(tokens, token.Name) >= 0 {
		return fmt.Errorf("%s already has a token with name=%q", path, token.Name)
	}
	return writeTokens(path, append(tokens, token))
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
	file := tokensFile{Version: tokensFileVersion, Tokens: []Token{}}
	for _, token := range tokens {
		if token.isLimited() {
			file.LimitedTokens = append(file.LimitedTokens, token)
		} else {
			file.Tokens = append(file.Tokens, token)
		}
	}
	content, err := json.MarshalIndent(file, "", "  ")
	if err == nil {
		err = replaceFile(path, append(content, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write tokens file %s: %w", path, err)
	}
	return nil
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
	token, found = (*s.byDigest.get())[HashSecret(secret)]
	if s.IsOutdated() {
		return Token{}, false
	}
	return token, found
}

// ListTokens returns the tokens of the last successful read.
func (s *TokenStore) ListTokens() []Token { return slices.Collect(maps.Values(*s.byDigest.get())) }

// IsOutdated reports whether the last read has found the file unusable beyond its grace period. Lookup then finds no token.
func (s *TokenStore) IsOutdated() bool { return s.byDigest.checkAge() != nil }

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
