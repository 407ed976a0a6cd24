//go:build e2e

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/gateway/web"
)

// stalledNode answers the status, the list of all streams and a first list of devices, and holds every other query until its connection closes.
type stalledNode struct {
	url                                   string
	servingCount, queryCount, exportCount atomic.Int64
}

func (n *stalledNode) readQueryCount() (string, error) {
	return strconv.FormatInt(n.queryCount.Load(), 10), nil
}

// openWindow opens url in another visible window of the same browser, which shares its connections.
func (b *tab) openWindow(url string) *tab {
	b.Helper()
	created, err := chromedp.CallBrowser(b.ctx, target.CreateTarget, target.CreateTargetParams{URL: "about:blank", NewWindow: new(true)})
	require.NoError(b, err)
	ctx, closeWindow := chromedp.NewContext(b.ctx, chromedp.WithTargetID(created.TargetID))
	b.Cleanup(closeWindow)
	require.NoError(b, chromedp.Do(ctx)) // The first call binds the window to ctx.
	window := &tab{b.T, ctx, b.downloadDirectory}
	window.perform(chromedp.Navigate(url))
	return window
}

func startStalledNode(t *testing.T) *stalledNode {
	node, mux := &stalledNode{}, http.NewServeMux()
	web.Register(mux)
	mux.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"ready": true, "ranges": {"total": 64, "serving": %d, "replaying": 0, "unowned": 0, "unavailable": 0}, "down_nodes": [], "nodes": [],
			"replicas": [], "pins": [], "coordinators": [], "quarantines": [], "advisories": [], "problems": [], "takeovers": []}`, node.servingCount.Load())
	})
	mux.HandleFunc("/v1/streams", func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("search") {
			fmt.Fprint(writer, `{"match_count": 1, "streams": [{"name": "a", "id": "1"}]}`)
			return
		}
		node.queryCount.Add(1)
		defer node.queryCount.Add(-1)
		<-request.Context().Done()
	})
	mux.HandleFunc("/v1/join", func(_ http.ResponseWriter, request *http.Request) {
		node.exportCount.Add(1)
		defer node.exportCount.Add(-1)
		<-request.Context().Done()
	})
	mux.HandleFunc("/v1/devices", func(writer http.ResponseWriter, request *http.Request) {
		if node.queryCount.Add(1) > 1 {
			<-request.Context().Done()
		}
		fmt.Fprint(writer, `{"devices": [], "collectors": []}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	node.url = server.URL
	return node
}

func TestPageDuringAnOutage(t *testing.T) {
	t.Run("StalledRefreshMarksTheResult", func(t *testing.T) {
		page := openTab(t, startStalledNode(t).url+"/#devices")
		page.waitForText("#devices .summary", "^0 devices")
		page.waitForText("#devices .error", `^Waiting for the cluster\. This result is from 20[-\d :]+ UTC\.$`)
	})
	t.Run("StalledQueriesDoNotBlockTheStatus", func(t *testing.T) {
		node := startStalledNode(t)
		node.servingCount.Store(64)
		page := openTab(t, node.url+"/#explorer?stream="+strings.Join(strings.Split("abcdefgh", ""), "&stream="))
		page.waitUntil("the number of queries", "^[4-9]$", node.readQueryCount)
		node.servingCount.Store(0)
		page.waitForText("#health", "^Outage$")
		page.click("#cluster-tab")
		page.waitForText("#summary", "0 / 64")
		page.waitForText("#cluster-error", "^$")
		page.waitUntil("the number of queries", "^0$", node.readQueryCount)
	})
	t.Run("TabsShareTheLimitOfQueries", func(t *testing.T) {
		node := startStalledNode(t)
		formatLink := func(names string) string {
			return node.url + "/#explorer?stream=" + strings.Join(strings.Split(names, ""), "&stream=")
		}
		first := openTab(t, formatLink("abcdef"))
		first.waitUntil("the number of queries", "^4$", node.readQueryCount)
		second := first.openWindow(formatLink("ghijkl"))
		second.waitForText("#health", "^Outage$")
		third := first.openWindow(node.url + "/#cluster")
		node.servingCount.Store(64)
		for _, page := range []*tab{first, second, third} {
			page.waitForText("#health", "^Healthy$")
		}
		first.click("#cluster-tab")
		second.waitForText("#search-summary", "^1 stream$") // It gets the connections that the first has released.
	})
	t.Run("ExportsDoNotAccumulate", func(t *testing.T) {
		node := startStalledNode(t)
		page := openTab(t, node.url)
		page.click("#search-results input")
		page.click("#export-button")
		page.click("#export-csv")
		readExportCount := func() (string, error) { return strconv.FormatInt(node.exportCount.Load(), 10), nil }
		page.waitUntil("the number of exports", "^1$", readExportCount)
		page.waitForText("#export-button", "^Cancel export$")
		page.click("#export-button")
		page.waitUntil("the number of exports", "^0$", readExportCount)
		page.waitForText("#export-button", "^Export$")
	})
	t.Run("ExplorerKeepsALinkThatItCouldNotOpen", func(t *testing.T) {
		page := openTab(t, startStalledNode(t).url+"/#explorer?stream=a&stream=b")
		page.waitForText("#health", "^Outage$")
		page.click("#health")
		page.waitForText("#summary", "0 / 64")
		page.click("#explorer-tab")
		page.waitForValue("location.hash", `^#explorer\?stream=a&stream=b$`)
	})
	t.Run("BadgeIsUpdatedEachSecond", func(t *testing.T) {
		page := openTab(t, startStalledNode(t).url)
		page.waitForText("#health", "^Outage$")
		actual, err := page.evaluate(`new Promise((resolve) => {
			const originalSetTimeout = setTimeout;
			setTimeout = (callback, delayMs) => (callback.name === "pollStatus" && resolve(delayMs), originalSetTimeout(callback, delayMs));
		})`)
		require.NoError(t, err)
		require.Equal(t, "1000", actual)
	})
}
