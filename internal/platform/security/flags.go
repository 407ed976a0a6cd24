package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
)

// ClientFlags are the command-line flags, in kong's notation, that give a client its credentials.
type ClientFlags struct {
	Token     string `env:"PHASORDB_TOKEN" help:"The token. Other users can see a command line, so prefer the variable or --token-file."`
	TokenFile string `env:"PHASORDB_TOKEN_FILE" placeholder:"FILE" help:"A file that contains the token."`
	TLSCA     string `name:"tls-ca" env:"PHASORDB_TLS_CA" placeholder:"FILE" help:"The cluster's ca.crt, for https URLs. The default is the system's authorities."`
	TLSDir    string `name:"tls-dir" env:"PHASORDB_TLS_DIR" placeholder:"DIR" help:"A server's TLS directory. Its certificate permits everything, without a token."`
}

// Load returns the TLS configuration, which is nil if no flag names one, and the token.
func (f *ClientFlags) Load() (tlsConfig *tls.Config, token string, err error) {
	token = f.Token
	if f.TokenFile != "" {
		content, err := os.ReadFile(f.TokenFile)
		if err != nil {
			// The path is omitted because a common mistake is to pass the token in its place.
			return nil, "", fmt.Errorf("read --token-file: %w", errors.Unwrap(err))
		}
		token = string(content)
	}
	if token = strings.TrimSpace(token); strings.ContainsAny(token, " \r\n") {
		return nil, "", errors.New("the token contains a space or a line break, expected only the output of 'phasordb token create'")
	}
	identity, err := LoadIdentity(f.TLSDir)
	if err != nil || identity != nil || f.TLSCA == "" {
		return identity.NewMutualConfig(), token, err
	}
	authorities, err := loadAuthorities(f.TLSCA)
	return newConfig(authorities), token, err
}
