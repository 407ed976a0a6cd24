//go:build e2e

package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// auditedCluster is a secured cluster with named tokens.
type auditedCluster struct {
	*clustertest.Cluster
	t       *testing.T
	secrets map[string]string
}

func startAuditedCluster(t *testing.T) *auditedCluster {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2, Secure: true})
	secrets := map[string]string{"admin": cluster.Credentials().AdminToken, "unknown": "phasordb_UNKNOWN"}
	for name, scopes := range map[string][]security.Scope{
		"collector": {security.ScopeRead, security.ScopeWrite}, "deleter": {security.ScopeDelete}, "producer": {security.ScopeWrite},
	} {
		var err error
		secrets[name], err = security.CreateToken(cluster.Credentials().TokensFile, name, scopes)
		require.NoError(t, err)
	}
	time.Sleep(2 * security.ReloadInterval)
	return &auditedCluster{cluster, t, secrets}
}

func (c *auditedCluster) getNodeURL() string { return c.Processes(localcluster.RoleNode)[0].HTTPURL }

func (c *auditedCluster) tryCommand(token string, arguments ...string) (string, error) {
	c.t.Helper()
	c.t.Setenv("PHASORDB_URL", c.getNodeURL())
	authority := filepath.Join(c.Credentials().Identity.Directory, security.AuthorityFileName)
	return runBinary(c.t, append(arguments, "--tls-ca", authority, "--token", c.secrets[token])...)
}

func (c *auditedCluster) runCommand(token string, arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(token, arguments...)
	require.NoError(c.t, err, output)
	return output
}

// sendRequest also claims to act for another actor, which a server must ignore.
func (c *auditedCluster) sendRequest(token, method, url, body string, expectedStatus int) string {
	c.t.Helper()
	dialer := transport.NewDialer(c.Credentials().Identity.NewAnonymousConfig(), c.secrets[token])
	defer dialer.Close()
	ctx := security.WithCaller(c.t.Context(), security.Caller{Actor: "token:other"})
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := dialer.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s %s: %s", method, url, reply)
	return string(reply)
}

// requireForbidden blocks the client's path to each node in turn, so it reaches the owner directly and through a tunnel.
func (c *auditedCluster) requireForbidden(token string, submit func(*client.Writer) (*client.Ack, error)) {
	c.t.Helper()
	nodes := c.Processes(localcluster.RoleNode)
	for index, blocked := range nodes {
		options := client.Options{TLS: c.Credentials().Identity.NewAnonymousConfig(), Token: c.secrets[token]}
		options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == blocked.Address() {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		connection, err := client.Connect(c.t.Context(), nodes[1-index].HTTPURL, options)
		require.NoError(c.t, err)
		ack, err := submit(connection.NewWriter(client.WriterOptions{RetryTimeout: time.Minute}))
		require.NoError(c.t, err)
		err = ack.Wait(c.t.Context())
		connection.Close()
		require.True(c.t, series.HasCode(err, series.CodeForbidden), "the mutation returned %v, expected forbidden", err)
	}
}

// listEntries returns the action and the actor of each entry, without those of retries.
func (c *auditedCluster) listEntries(query string) (descriptions []string) {
	c.t.Helper()
	var reply struct{ Entries []series.AuditEntry }
	require.NoError(c.t, json.Unmarshal([]byte(c.sendRequest("admin", "GET", c.getNodeURL()+"/v1/audit?"+query, "", 200)), &reply))
	for _, entry := range reply.Entries {
		descriptions = append(descriptions, string(entry.Action)+" "+entry.Actor)
	}
	return slices.Compact(descriptions)
}

func TestChangesNeedTheirScopesAndAreAuditedThroughARestore(t *testing.T) {
	c := startAuditedCluster(t)
	url, stream := c.getNodeURL(), series.Named("pmu/v")
	file := filepath.Join(t.TempDir(), "points.csv")
	require.NoError(t, os.WriteFile(file, []byte("time,v,i\n2024-01-01T00:00:00Z,1,2\n"), 0o600))
	c.runCommand("collector", "import", file, "--prefix", "pmu", "--tag", "unit=V", "--tag", "site=a", "--tag", "bay=1")
	require.Contains(t, c.runCommand("collector", "import", file, "--prefix", "pmu", "--tag", "unit=kV"), "tags of 2 existing streams")
	c.runCommand("admin", "tag", "--prefix", "pmu/", "--set", "phase=b", "--remove", "site")
	c.sendRequest("collector", "PATCH", url+"/v1/streams?stream=pmu/v", `{"tags": {"bay": null}}`, 200)
	c.sendRequest("collector", "PATCH", url+"/v1/streams?stream=absent", `{"tags": {"bay": "2"}}`, 404)
	c.sendRequest("collector", "PATCH", url+"/v1/streams?stream=pmu/v", `{"tags": {}}`, 400)

	c.sendRequest("collector", "DELETE", url+"/v1/streams?stream=pmu/v", "", 403)
	c.sendRequest("collector", "GET", url+"/v1/audit", "", 403)
	c.requireForbidden("collector", func(w *client.Writer) (*client.Ack, error) { return w.DeleteStream(t.Context(), stream) })
	c.requireForbidden("collector", func(w *client.Writer) (*client.Ack, error) {
		return w.DeleteInterval(t.Context(), stream, series.AllTime)
	})
	c.requireForbidden("deleter", func(w *client.Writer) (*client.Ack, error) {
		return w.Write(t.Context(), client.Run{Stream: stream, Points: series.Points{Times: []int64{1}, Values: []float64{1}}})
	})
	for _, role := range []localcluster.Role{localcluster.RoleCoordinator, localcluster.RoleJournal} {
		process := c.Processes(role)[0]
		c.sendRequest("unknown", "GET", process.HTTPURL+"/metrics", "", 401)
		for deadline := time.Now().Add(time.Minute); !strings.Contains(c.runCommand("admin", "audit"), process.Address()); {
			require.True(t, time.Now().Before(deadline), "the audit log lacks the refusal by %s", process.Name)
		}
	}

	c.sendRequest("collector", "POST", url+"/v1/snapshots", `{"name": "report"}`, 200)
	c.runCommand("admin", "snapshot", "delete", "report")
	destination := localcluster.FileURL(t.TempDir())
	c.runCommand("admin", "backup-data", destination)
	c.runCommand("admin", "retention", "36500d", "--yes")
	c.runCommand("admin", "attest", c.Processes(localcluster.RoleJournal)[0].Address())
	c.sendRequest("deleter", "DELETE", url+"/v1/points?stream=pmu/v&start=5&end=7", "", 200)
	output, err := c.tryCommand("deleter", "delete", "pmu/v", "--start", "1700000000000", "--end", "now")
	require.Error(t, err)
	require.Contains(t, output, "cannot be checked without the scope read")
	output, err = c.tryCommand("deleter", "delete", "pmu/mistyped", "--all")
	require.Error(t, err)
	require.Contains(t, output, "--skip-stream-check")
	c.runCommand("deleter", "delete", "pmu/i", "--all", "--skip-stream-check")
	c.sendRequest("admin", "POST", url+"/v1/deletions/undo?stream=pmu/i", "", 200)
	require.NoError(t, c.WipeAndRestoreConfigStore(t.Context()))

	url = c.getNodeURL()
	require.Contains(t, c.sendRequest("admin", "GET", url+"/v1/streams?stream=pmu/v", "", 200), `{"phase":"b","unit":"kV"}`)
	expected := []string{"update_tags token:collector", "update_tags token:admin", "update_tags token:collector", "delete_points token:deleter"}
	require.Equal(t, expected, c.listEntries("stream=pmu/v"))
	require.Contains(t, c.sendRequest("admin", "GET", url+"/v1/raw?stream=pmu/v", "", 200), `"times":[1704067200000000000]`)
	require.Contains(t, c.sendRequest("admin", "GET", url+"/v1/streams?stream=pmu/i", "", 200), `{"bay":"1","phase":"b","unit":"kV"}`)
	expected = []string{"update_tags token:collector", "update_tags token:admin", "delete_stream token:deleter", "undo_deletion token:admin"}
	require.Equal(t, expected, c.listEntries("stream=pmu/i"))
	require.Subset(t, c.listEntries(""), []string{"create_snapshot token:collector", "delete_snapshot token:admin",
		"set_retention token:admin", "attest token:admin", "refuse_credentials token:collector"})
	require.Len(t, c.listEntries("action=restore"), 1)
	require.Contains(t, c.runCommand("admin", "audit", "--action", "delete_snapshot"), `snapshot="report"`)
	require.Contains(t, c.runCommand("admin", "audit", "--action", "back_up_data"), destination)
	all := c.runCommand("admin", "audit", "--json")
	for name, secret := range c.secrets {
		require.NotContains(t, all, secret, name)
	}
}

func TestPartialSnapshotNeedsTheScopeReadInEachInterface(t *testing.T) {
	c := startAuditedCluster(t)
	url := c.getNodeURL()
	c.sendRequest("producer", "POST", url+"/v1/write", `{"streams":[{"name":"a","tags":{"site":"north"},"times":[1],"values":[1]}]}`, 200)
	for _, selection := range []string{`"tags":{"site":"north"}`, `"tags":{"site":"south"}`, `"streams":["absent"]`, `"end":2`} {
		c.sendRequest("producer", "POST", url+"/v1/snapshots", `{"name":"event",`+selection+`}`, 403)
	}
	output, err := c.tryCommand("producer", "snapshot", "create", "event", "--tag", "site=north")
	require.Error(t, err)
	require.Contains(t, output, "needs read")
	require.NotContains(t, c.sendRequest("producer", "POST", url+"/v1/snapshots", `{"name":"whole"}`, 200), "count")
	c.sendRequest("collector", "POST", url+"/v1/snapshots", `{"name":"event","tags":{"site":"north"}}`, 200)
	require.Contains(t, c.listEntries("action=refuse_credentials"), "refuse_credentials token:producer")
}
