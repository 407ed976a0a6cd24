package security

import (
	"path/filepath"
	"time"
)

const localValidity = 365 * 24 * time.Hour

// LocalCredentials secure a cluster that runs on one machine.
type LocalCredentials struct {
	Identity   *Identity
	Tokens     *TokenStore
	TokensFile string
	// AdminTokenFile contains AdminToken, and only its owner can read it.
	AdminTokenFile string
	AdminToken     string
}

// OpenLocalCredentials renews the certificate in directory. The first call also
// creates the authority and an admin token.
func OpenLocalCredentials(directory string) (local LocalCredentials, err error) {
	authority, err := OpenAuthority(directory)
	if err != nil {
		return local, err
	}
	tlsDirectory, err := authority.Issue(loopbackHosts, localValidity)
	if err != nil {
		return local, err
	}
	if local.Identity, err = LoadIdentity(tlsDirectory); err != nil {
		return local, err
	}
	local.TokensFile, local.AdminTokenFile = filepath.Join(directory, "tokens.json"), filepath.Join(directory, "admin.token")
	if isAbsent(local.TokensFile) {
		var secret string
		if secret, err = CreateToken(local.TokensFile, "admin", []Scope{ScopeAdmin}); err == nil {
			err = replaceFile(local.AdminTokenFile, []byte(secret+"\n"), 0o600)
		}
	}
	if err == nil {
		_, local.AdminToken, err = (&ClientFlags{TokenFile: local.AdminTokenFile}).Load()
	}
	if err == nil {
		local.Tokens, err = OpenTokenStore(local.TokensFile)
	}
	return local, err
}
