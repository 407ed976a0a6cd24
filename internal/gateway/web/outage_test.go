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

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/gateway/web"
)

// stalledNode answers the status, the list of all streams and a first list of devices, and holds every other query until its connection closes.
type stalledNode struct {
	url                      string
	servingCount, queryCount atomic.Int64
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
		readQueryCount := func() (string, error) { return strconv.FormatInt(node.queryCount.Load(), 10), nil }
		page.waitUntil("the number of queries", "^[4-9]$", readQueryCount)
		node.servingCount.Store(0)
		page.waitForText("#health", "^Outage$")
		page.click("#cluster-tab")
		page.waitForText("#summary", "0 / 64")
		page.waitForText("#cluster-error", "^$")
		page.waitUntil("the number of queries", "^0$", readQueryCount)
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
