package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func issueIdentity(t *testing.T, directory string, validity time.Duration, hosts ...string) *Identity {
	t.Helper()
	authority, err := OpenAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	tlsDirectory, err := authority.Issue(hosts, validity)
	if err != nil {
		t.Fatal(err)
	}
	identity, err := LoadIdentity(tlsDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

func TestCertificateIsValidForItsHostsAndLoopbackOnly(t *testing.T) {
	directory := t.TempDir()
	identity := issueIdentity(t, directory, time.Hour, "db1.example", "192.0.2.1")
	for host, expected := range map[string]bool{"db1.example": true, "192.0.2.1": true, "127.0.0.1": true, "db2.example": false} {
		if err := identity.Verify(host); (err == nil) != expected {
			t.Errorf("Verify(%q) returned %v, expected validity %v", host, err, expected)
		}
	}
	for _, path := range []string{filepath.Join(directory, AuthorityKeyFileName), filepath.Join(identity.Directory, KeyFileName)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("Stat(%s) returned %v and %v, expected mode 0600", path, info, err)
		}
	}
}

func TestIssueRefusesInvalidHosts(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"", "..", "../outside", "db1:8420", "https://db1"} {
		if _, err := authority.Issue([]string{host}, time.Hour); err == nil {
			t.Errorf("Issue(%q) succeeded, expected an error", host)
		}
	}
}

func TestRenewedCertificateReplacesExpiredOneWithoutRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		identity := issueIdentity(t, directory, time.Hour, "db1")
		time.Sleep(2 * time.Hour)
		if err := identity.Verify("db1"); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Fatalf("Verify returned %v, expected an expiry error", err)
		}
		issueIdentity(t, directory, time.Hour, "db1")
		time.Sleep(2 * ReloadInterval)
		if err := identity.Verify("db1"); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTokenStoreFollowsItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tokens.json")
		secret, err := CreateToken(path, "analyst", []Scope{ScopeRead})
		if err != nil {
			t.Fatal(err)
		}
		content, _ := os.ReadFile(path)
		if strings.Contains(string(content), strings.TrimPrefix(secret, tokenPrefix)) {
			t.Error("the tokens file contains the secret")
		}
		store, err := OpenTokenStore(path)
		if err != nil {
			t.Fatal(err)
		}
		checkAfter := func(change string, err error, expected bool) {
			t.Helper()
			time.Sleep(2 * ReloadInterval)
			if _, actual := store.Lookup(secret); err != nil || actual != expected {
				t.Errorf("after %s (error %v) Lookup returned %v, expected %v", change, err, actual, expected)
			}
		}
		checkAfter("creation", nil, true)
		checkAfter("a partial copy", os.WriteFile(path, content[:len(content)/2], 0o600), true)
		checkAfter("a complete copy", os.WriteFile(path, content, 0o600), true)
		checkAfter("revocation", RevokeToken(path, "analyst"), false)
	})
}

func TestTokenCommandsRefuseInvalidInput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.json")
	create := func(name string, scopes ...Scope) error {
		_, err := CreateToken(path, name, scopes)
		return err
	}
	if err := create("first", ScopeRead); err != nil {
		t.Fatal(err)
	}
	for description, err := range map[string]error{
		"duplicate name": create("first", ScopeWrite), "no scope": create("second"), "unknown scope": create("second", "root"),
		"line break in the name": create("a\nb", ScopeRead), "revocation of an unknown name": RevokeToken(path, "second"),
	} {
		if err == nil {
			t.Errorf("%s: expected an error", description)
		}
	}
	if tokens, err := ListTokens(path); err != nil || len(tokens) != 1 {
		t.Errorf("ListTokens returned %v and %v, expected one token", tokens, err)
	}
}

func TestClientFlagErrorsOmitTheToken(t *testing.T) {
	const secret = tokenPrefix + "SECRET"
	for _, flags := range []ClientFlags{{TokenFile: secret}, {Token: secret + "\nsecond line"}} {
		if _, _, err := flags.Load(); err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("Load returned %v, expected an error without the token", err)
		}
	}
}
