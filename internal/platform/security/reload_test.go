package security

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerDuringAReloadReceivesTheNewValue(t *testing.T) {
	loadCount, isReloading := 0, make(chan struct{})
	r, err := newReloader(func() (*int, error) {
		loadCount++
		if loadCount == 2 {
			close(isReloading)
			time.Sleep(50 * time.Millisecond)
		}
		return new(loadCount), nil
	})
	require.NoError(t, err)
	go r.get()
	<-isReloading
	require.Greater(t, *r.get(), 1)
}

// copyAndReload copies the named files in order, with a reload after each.
func copyAndReload(t *testing.T, source, target *Identity, names ...string) {
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(source.Directory, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(target.Directory, name), content, 0o600))
		time.Sleep(2 * ReloadInterval)
		target.Leaf()
	}
}

func TestInvalidCertificateDoesNotReplaceAValidOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		server := issueIdentity(t, directory, 24*time.Hour, "db1")
		require.NoError(t, server.BindHost("db1"))
		client, err := LoadIdentity(server.Directory)
		require.NoError(t, err)
		expected := server.Leaf().SerialNumber
		otherHost := issueIdentity(t, directory, 24*time.Hour, "db2")
		expired := issueIdentity(t, directory, time.Hour, "db3", "db1")
		untrusted := issueIdentity(t, t.TempDir(), 24*time.Hour, "db1")
		time.Sleep(2 * time.Hour)
		for _, replacement := range []*Identity{otherHost, expired, untrusted} {
			copyAndReload(t, replacement, server, AuthorityFileName, CertificateFileName, KeyFileName)
			require.Equal(t, expected, server.Leaf().SerialNumber, replacement.Directory)
		}
		require.Equal(t, expected, client.Leaf().SerialNumber)
	})
}

func TestCertificateOfAnAppendedAuthorityIsAdoptedInAnyFileOrder(t *testing.T) {
	for _, names := range [][]string{{CertificateFileName, KeyFileName}, {KeyFileName, AuthorityFileName, CertificateFileName}} {
		synctest.Test(t, func(t *testing.T) {
			previous, next := issueIdentity(t, t.TempDir(), time.Hour, "db1"), issueIdentity(t, t.TempDir(), time.Hour, "db1")
			var authorities []byte
			for _, identity := range []*Identity{previous, next} {
				content, err := os.ReadFile(filepath.Join(identity.Directory, AuthorityFileName))
				require.NoError(t, err)
				authorities = append(authorities, content...)
			}
			require.NoError(t, os.WriteFile(filepath.Join(previous.Directory, AuthorityFileName), authorities, 0o600))
			server, err := LoadIdentity(previous.Directory)
			require.NoError(t, err)
			require.NoError(t, server.BindHost("db1"))
			copyAndReload(t, next, server, names...)
			require.Equal(t, next.Leaf().SerialNumber, server.Leaf().SerialNumber)
		})
	}
}

func TestClientCertificateForAnExternalEtcdCanChangeItsIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := issueIdentity(t, t.TempDir(), 24*time.Hour, "db1")
		external, err := LoadEtcdIdentity(original.Directory, "")
		require.NoError(t, err)
		embedded, err := LoadEtcdIdentity("", original.Directory)
		require.NoError(t, err)
		expected := original.Leaf().SerialNumber
		expired, renewed := issueIdentity(t, t.TempDir(), time.Hour, "db1"), issueIdentity(t, t.TempDir(), 24*time.Hour, "db1")
		time.Sleep(2 * time.Hour)
		copyAndReload(t, expired, external, CertificateFileName, KeyFileName)
		require.Equal(t, expected, external.Leaf().SerialNumber)
		copyAndReload(t, renewed, external, CertificateFileName, KeyFileName)
		require.Equal(t, renewed.Leaf().SerialNumber, external.Leaf().SerialNumber)
		require.Equal(t, expected, embedded.Leaf().SerialNumber)
	})
}
