//go:build e2e

package securitytest

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/series"
)

func isUnauthorized(status int) bool { return status == http.StatusUnauthorized }
func isOK(status int) bool           { return status == http.StatusOK }

// createFileToken returns a secret that all servers accept.
func (c *securedCluster) createFileToken(t *testing.T, name string) string {
	secret, err := security.CreateToken(c.Credentials().TokensFile, name, []security.Scope{security.ScopeRead, security.ScopeWrite})
	require.NoError(t, err)
	c.waitForStatus(t, secret, isOK)
	return secret
}

// requireEnd opens subscriptions and a write stream with secret, calls end, and requires that all of them fail.
func (c *securedCluster) requireEnd(t *testing.T, secret string, end func()) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	s, run := c.openSession(t, secret), client.Run{Stream: series.Named("a/b"), Points: series.Points{Times: []int64{1}, Values: []float64{1}}}
	subscription, err := s.Subscribe(ctx, client.SubscribeOptions{})
	require.NoError(t, err)
	defer subscription.Close()
	events, err := s.openRequest(ctx, "GET /v1/subscribe?prefix=a/", "")
	require.NoError(t, err)
	defer events.Body.Close()
	writer := s.NewWriter(client.WriterOptions{})
	defer writer.Close()
	write := func() error {
		ack, err := writer.Write(ctx, run)
		require.NoError(t, err)
		return ack.Wait(ctx)
	}
	require.NoError(t, write())

	end()
	content, _ := io.ReadAll(events.Body) // The server may also close the connection.
	require.Contains(t, string(content), `"unauthorized"`)
	for err == nil {
		err = write()
	}
	requireCode(t, series.CodeUnauthorized, err)
	for err = nil; err == nil; {
		_, err = subscription.Next(ctx)
	}
	requireCode(t, series.CodeUnauthorized, err)
	c.waitForStatus(t, secret, isUnauthorized)
}

// testTakeover reads streams whose names are only in the journal of a failed node.
func (c *securedCluster) testTakeover(t *testing.T) {
	s := c.openSession(t, c.runTokenCommand(t, "create", "west", "--scope", "read", "--prefix", "west/a"))
	target := "GET /v1/latest?"
	for index := range 16 {
		for _, prefix := range []string{"west/a/", "west/b/"} {
			stream := series.Named(fmt.Sprint(prefix, index))
			require.NoError(t, c.admin.writePoint(t.Context(), stream, firstTime, 1))
			target += "&id=" + stream.ID.String()
		}
	}
	expected := s.requireStatus(t, 200, target, "")
	require.Equal(t, 16, strings.Count(expected, fmt.Sprint(firstTime)))
	failed := c.ListNames(localcluster.RoleNode)[1]
	c.Apply(c.Kill, failed)
	require.Equal(t, expected, s.requireStatus(t, 200, target, ""))
	c.Apply(c.Restart, failed)
	require.NoError(t, c.WaitUntilReady(t.Context()))
}

func (c *securedCluster) testEndOfTokens(t *testing.T) {
	t.Run("Expiry", func(t *testing.T) {
		c.requireEnd(t, c.runTokenCommand(t, "create", "expiring", "--scope", "read,write", "--expires", "6s"), func() {})
	})
	t.Run("Revocation", func(t *testing.T) {
		secret := c.runTokenCommand(t, "create", "revoked", "--scope", "read,write", "--prefix", "a/")
		c.requireEnd(t, secret, func() { c.runTokenCommand(t, "revoke", "revoked") })
		delayed := security.Token{Name: "revoked", Scopes: []security.Scope{security.ScopeRead}, SHA256: security.HashSecret(secret)}
		require.ErrorContains(t, c.admin.CreateToken(t.Context(), delayed), "has been revoked")
	})
	t.Run("File", func(t *testing.T) {
		c.requireEnd(t, c.createFileToken(t, "copied"), func() { c.runTokenCommand(t, "revoke", "copied") })
	})
	t.Run("List", func(t *testing.T) {
		list := c.runTokenCommand(t, "list")
		require.Regexp(t, `(?s)admin .* never +file +\(all\).*copied .* revoked +file.*expiring +read write .* expired +cluster`, list)
		for expected, arguments := range map[string][]string{
			"name=\"admin\" exists": {"create", "admin", "--scope", "read"}, "no token with name": {"revoke", "absent"},
			"takes no prefix": {"create", "a", "--scope", "admin", "--prefix", "a/"}, "--prefix": {"create", "a", "--scope", "read", "--prefix", ""},
			"--expires": {"create", "a", "--scope", "read", "--expires", "0"},
		} {
			_, err := c.runCommand(t, c.Credentials().AdminToken, append([]string{"token"}, arguments...)...)
			require.ErrorContains(t, err, expected)
		}
		require.Equal(t, list, c.runTokenCommand(t, "list"))
	})
}

func (c *securedCluster) testExports(t *testing.T) {
	secret := c.runTokenCommand(t, "create", "exporter", "--scope", "read", "--prefix", "export/")
	s, stream := c.openSession(t, secret), series.Named("export/V")
	require.NoError(t, c.admin.writePoint(t.Context(), stream, firstTime, 1))
	s.requireStatus(t, 200, "GET /v1/streams", "")
	s.requireStatus(t, 403, "GET /v1/raw?stream=other", "")
	s.requireStatus(t, 200, "GET /v1/batch/windows?prefix=export/&width=1h&format=parquet", "")
	s.requireStatus(t, 200, "GET /v1/latest?prefix=export/", "")
	s.requireStatus(t, 200, "GET /v1/windows?stream=export/V&width=1h", "")
	_, err := c.runCommand(t, secret, "export", "--prefix", "export/", "-o", filepath.Join(t.TempDir(), "points.csv"))
	require.NoError(t, err)

	// A node records its delayed entries before it stops.
	for _, name := range c.ListNames(localcluster.RoleNode) {
		c.Apply(c.Terminate, name)
		c.Apply(c.Restart, name)
		c.waitForStatus(t, secret, func(status int) bool { return status == http.StatusForbidden })
	}
	entries, err := c.admin.ReadAuditLog(t.Context(), series.AuditFilter{Actor: "token:exporter", Action: series.AuditExport})
	require.NoError(t, err)
	byRequest := map[string]map[string]string{}
	for _, entry := range entries {
		byRequest[entry.Details["request"]] = entry.Details
	}
	require.ElementsMatch(t, []string{"/v1/batch/windows", "/v1/latest", "/v1/windows", "Query raw"}, slices.Collect(maps.Keys(byRequest)))
	require.Subset(t, byRequest["/v1/batch/windows"], map[string]string{"prefix": "export/", "format": "parquet"})
	require.Subset(t, byRequest["Query raw"], map[string]string{"stream_id": stream.ID.String(), "stream_count": "1"})
	selected, err := c.admin.ReadAuditLog(t.Context(), series.AuditFilter{Actor: "token:exporter", Action: series.AuditExport, Stream: stream.ID})
	require.NoError(t, err)
	require.Equal(t, entries, selected)
	for _, entry := range selected {
		require.Equal(t, stream.ID.String(), entry.Details["stream_id"], entry.Details["request"])
	}
}

func (c *securedCluster) testOutageAndRestore(t *testing.T) {
	kept := c.runTokenCommand(t, "create", "kept", "--scope", "read,write")
	revoked, revokedInFile := c.runTokenCommand(t, "create", "lost", "--scope", "read"), c.createFileToken(t, "lost-file")
	c.runTokenCommand(t, "revoke", "lost")
	c.runTokenCommand(t, "revoke", "lost-file")
	requireTokens := func(roles ...localcluster.Role) {
		c.waitForStatus(t, kept, isOK, roles...)
		c.waitForStatus(t, revoked, isUnauthorized, roles...)
		c.waitForStatus(t, revokedInFile, isUnauthorized, roles...)
		require.NoError(t, c.openSession(t, kept).writePoint(t.Context(), series.Named("a/c"), 1, 1))
	}
	requireTokens()

	coordinators := c.ListNames(localcluster.RoleCoordinator)
	c.Apply(c.Pause, coordinators...)
	requireTokens(localcluster.RoleNode, localcluster.RoleJournal)
	c.Apply(c.Resume, coordinators...)

	require.NoError(t, c.WipeAndRestoreConfigStore(t.Context()))
	requireTokens()

	destination := localcluster.FileURL(t.TempDir())
	_, err := c.admin.BackUpData(t.Context(), destination)
	require.NoError(t, err)
	objects, err := backends.Open(t.Context(), destination)
	require.NoError(t, err)
	checkpoints, err := checkpoint.List(t.Context(), objects)
	require.NoError(t, err)
	newest, _ := checkpoint.FindNewest(checkpoints)
	backup, err := checkpoint.Read(t.Context(), objects, newest)
	require.NoError(t, err)
	require.True(t, backup.Tokens.IsRevoked[security.HashSecret(revokedInFile)], "a data backup has the revocations")
	require.Empty(t, backup.Tokens.ByDigest)
}
