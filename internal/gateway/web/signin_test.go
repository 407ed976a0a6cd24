//go:build e2e

package web_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const groupsFile = `
user_claim = "preferred_username"
requested_scopes = ["profile"]

[[grant]]
group = "readers"
scopes = ["read"]
prefixes = ["grid/sub7", "grid/sub8"]

[[grant]]
group = "writers"
scopes = ["write"]
prefixes = ["grid/sub7"]
`

// startProvider runs npm's oidc-provider, which is unavailable until pageInput receives the URL of the page.
func startProvider(t *testing.T, clientSecret string) (issuer string, pageInput io.Writer) {
	if _, err := os.Stat("node_modules/oidc-provider"); err != nil {
		t.Skip("the test needs 'npm ci' in its directory")
	}
	command := exec.CommandContext(t.Context(), "node", "testdata/provider.js", clientSecret)
	pageInput, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan(), "the provider has printed no URL")
	return lines.Text(), pageInput
}

// signIn starts at the token dialog, and completes the provider's forms.
func (b *tab) signIn(login string) {
	b.Helper()
	b.click("#sign-in-button")
	b.waitForText("h1", "Sign-in")
	b.perform(chromedp.SendKeys(chromedp.CSS("[name=login]"), login))
	b.enterText("[name=password]", "any")
	b.waitForText("h1", "Authorize")
	b.click("[type=submit]")
}

func TestSignIn(t *testing.T) {
	findChromium(t)
	const clientSecret = "a secret + with / escapes"
	issuer, pageInput := startProvider(t, clientSecret)
	groupsPath, secretPath := filepath.Join(t.TempDir(), "groups.toml"), filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(groupsPath, []byte(groupsFile), 0o600))
	require.NoError(t, os.WriteFile(secretPath, []byte(clientSecret+"\n"), 0o600))
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2, Secure: true, ExtraArgs: map[localcluster.Role][]string{
		localcluster.RoleNode: {"--oidc-issuer", issuer, "--oidc-groups-file", groupsPath, "--oidc-client-secret-file", secretPath},
	}})
	nodes, tlsConfig := cluster.Processes(localcluster.RoleNode), cluster.Credentials().Identity.NewAnonymousConfig()
	admin := connectClient(t, cluster.URL(), client.Options{TLS: tlsConfig, Token: cluster.Credentials().AdminToken})
	for _, name := range []string{"grid/sub7/V", "grid/sub8/V", "grid/sub70/V"} {
		writePoints(t, admin, series.Named(name), []int64{firstTime}, []float64{7})
	}
	getStatus := func(secret, method, url string) int {
		dialer := transport.NewDialer(tlsConfig, secret)
		defer dialer.Close()
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(`{"tags": {"bay": "1"}}`))
		require.NoError(t, err)
		response, err := dialer.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	pageURL := nodes[0].HTTPURL + "/"
	require.Equal(t, http.StatusServiceUnavailable, getStatus("", "GET", pageURL+"v1/sign-in"))
	_, err := fmt.Fprintln(pageInput, pageURL)
	require.NoError(t, err)
	for _, node := range nodes {
		require.Eventually(t, func() bool { return getStatus("", "GET", node.HTTPURL+"/v1/sign-in") == http.StatusOK }, waitTimeout, pollInterval)
	}

	t.Run("Refusals", func(t *testing.T) {
		page := openTab(t, pageURL+"?state=forged&code=stolen", chromedp.IgnoreCertErrors)
		page.waitForText("#token-error", "has not started that sign-in")
		page.signIn("guest+visitors")
		page.waitForText("#token-error", `"guest" has no group with a grant: .*visitors`)
	})

	page := openTab(t, pageURL+"#explorer?stream=grid/sub7/V&stream=grid/sub70/V", chromedp.IgnoreCertErrors)
	page.signIn("ana+readers+writers")
	page.waitForText(".readout", "max 7 .* 1 point$")
	page.waitForText("#explorer-error", `"grid/sub70/V" is outside the prefixes`)
	page.waitForText("#search-summary", "^2 streams$")
	page.waitForValue(`[location.search, document.querySelector("dialog[open]"), document.querySelector("#cluster-tab").hidden].join()`, "^,,true$")
	page.waitForCSVExport(`\.000000001Z,7\n$`)
	secret := page.waitForValue(`sessionStorage.getItem("phasordb-token")`, `^ey`)

	// The same token works on another node, and each grant keeps its own prefixes.
	streamsURL := nodes[1].HTTPURL + "/v1/streams?stream="
	require.Equal(t, http.StatusOK, getStatus(secret, "PATCH", streamsURL+"grid/sub7/V"))
	require.Equal(t, http.StatusForbidden, getStatus(secret, "PATCH", streamsURL+"grid/sub8/V"))
	user := connectClient(t, cluster.URL(), client.Options{TLS: tlsConfig, Token: secret})
	writePoints(t, user, series.Named("grid/sub7/I"), []int64{firstTime}, []float64{1})
	err = user.UpdateTags(t.Context(), []series.StreamID{series.IDFromName("grid/sub8/V")}, map[string]string{"bay": "1"})
	require.True(t, series.HasCode(err, series.CodeForbidden), "the update returned %v", err)
	entries, err := admin.ReadAuditLog(t.Context(), series.AuditFilter{Actor: "oidc:ana", Action: series.AuditUpdateTags})
	require.NoError(t, err)
	require.Len(t, entries, 1)

	subscription, err := user.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer subscription.Close()
	require.NoError(t, os.WriteFile(groupsPath, []byte(strings.ReplaceAll(groupsFile, "readers", "others")), 0o600))
	require.Eventually(t, func() bool {
		_, err := subscription.Next(t.Context())
		return series.HasCode(err, series.CodeForbidden)
	}, waitTimeout, pollInterval, "the subscription outlives its grant")
}
