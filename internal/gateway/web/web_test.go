//go:build e2e

package web_test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/devserver"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/gateway/web"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// firstTime is 2020-09-13 12:26:40.000000001, which a float64 cannot represent.
const firstTime = 1_600_000_000_000_000_001

func connectClient(t *testing.T, clusterURL string, options client.Options) *client.Client {
	t.Helper()
	connection, err := client.Connect(t.Context(), clusterURL, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	return connection
}

func writePoints(t *testing.T, connection *client.Client, stream series.Stream, times []int64, values []float64) {
	t.Helper()
	writer := connection.NewWriter(client.WriterOptions{RetryTimeout: waitTimeout})
	defer writer.Close()
	ack, err := writer.Write(t.Context(), client.Run{Stream: stream, Points: series.Points{Times: times, Values: values}})
	if err == nil {
		err = ack.Wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestPageOfANode(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	connection := connectClient(t, cluster.URL(), client.Options{})
	nodes := cluster.Processes(localcluster.RoleNode)
	pageURL := nodes[0].HTTPURL

	t.Run("ZoomsFromYearsToPointsAndShowsGaps", func(t *testing.T) {
		stream := series.Named(`site/<img src=x onerror="alert(1)">`)
		stream.Tags = map[string]string{"unit": "<b>V</b>"}
		var times []int64
		var values []float64
		for hour := range int64(30_000) {
			if (hour < 12_000 || hour >= 18_000) && hour != 6 {
				times, values = append(times, firstTime+hour*int64(time.Hour)), append(values, float64(hour%100)+0.25)
			}
		}
		values[2] = math.NaN()
		writePoints(t, connection, stream, times, values)
		writePoints(t, connection, series.Named("site/other"), times[:1], values[:1])
		// This stream has samples within the gaps of the first, in the same plot.
		neighbor := series.Named("site/neighbor")
		neighbor.Tags = stream.Tags
		writePoints(t, connection, neighbor, []int64{firstTime + 13_000*int64(time.Hour), firstTime + 17_000*int64(time.Hour)}, []float64{1, 2})

		page := openTab(t, pageURL)
		page.waitForText("#search-summary", "^3 streams$")
		page.enterText("#search", "IMG tag:unit=<b>V</b>")
		page.waitForText("#search-summary", "^1 stream$")
		page.click("#search-results input")
		page.waitForText(".legend .name", "^"+regexp.QuoteMeta(stream.Name)+"$")
		page.waitForValue(`document.querySelectorAll("main img, main b").length`, "^0$")
		page.waitForText("#resolution", `^3\.49 y .* windows$`)
		page.waitForText(".readout", `min 0\.25 .* max 99\.25 .* 23,999 points`)
		page.waitForLine(0.25, true)
		page.waitForLine(0.5, false)
		page.enterText("#search", "neighbor")
		page.waitForText("#search-results .name", "^neighbor$")
		page.click("#search-results input")
		page.waitForText(".readout", `\n.* 2 points$`)
		page.waitForLine(0.47, false)
		page.click(".legend + .legend .remove")

		fromX, y := page.locateInPlot(0.45)
		toX, _ := page.locateInPlot(0.55)
		page.perform(chromedp.DragAndDropXY(fromX, y, toX, y))
		page.waitForText("#no-points", "No points")
		page.click("#next-point")
		page.waitForLine(0.75, true)
		page.waitForLine(0.25, false)

		page.enterText("#start", "2020-09-13 12:26:40")
		page.enterText("#end", "2020-09-13T23:26:40+01:00")
		page.waitForText("#resolution", "^10 h · single points$")
		for fraction, expected := range map[float64]bool{0.05: true, 0.15: false, 0.25: false, 0.45: true, 0.55: false, 0.65: false, 0.75: true} {
			page.waitForLine(fraction, expected)
		}

		// A pan changes the time axis, even if the span and the values stay the same.
		page.click("#pan-left")
		page.click("#pan-left")
		page.click("#pan-left")
		page.waitForText("#no-points", "No points")
		const readAxis = `canvas = document.querySelector("canvas"), canvas.getContext("2d").getImageData(0, canvas.height - 16, canvas.width, 1).data.join()`
		page.waitForValue("previousAxis = ("+readAxis+")", "[1-9]")
		page.click("#pan-left")
		page.waitForValue("previousAxis !== ("+readAxis+")", "true")
		page.enterText("#start", "2020-09-13 12:26:40")

		// A permalink restores a view of 10 ns in another tab.
		page.enterText("#end", "2020-09-13 12:26:40.000000010")
		page = openTab(t, page.waitForValue("location.href", "start=1600000000000000000&end=1600000000000000010$"))
		page.waitForText(".readout", "1 point$")
		x, y := page.locateInPlot(0.1)
		page.perform(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y))
		page.waitForText(".readout", `^0\.25 .* 2020-09-13 12:26:40\.000000001$`)
		page.waitForCSVExport(`\n2020-09-13T12:26:40\.000000001Z,0\.25\n$`)

		page.click("#zoom-out")
		page.waitForText("#resolution", "^40 ns")
		page.waitForValue("history.back()", "")
		page.waitForText("#resolution", "^10 ns")
		page.enterText("#start", "2021-02-30")
		page.waitForText("#explorer-error", "^Invalid time")
	})

	t.Run("ShowsTheWholeTimeDomainAndUnknownStreams", func(t *testing.T) {
		writePoints(t, connection, series.Named("limits"), []int64{series.MinTime, -1, 0, series.EndOfTime - 1}, []float64{-math.MaxFloat64, 5e-324, 0, math.MaxFloat64})
		page := openTab(t, pageURL+"/#explorer?stream=limits&stream=absent")
		page.waitForText("#explorer-error", "do not exist: absent$")
		page.click("#show-all")
		page.waitForText(".readout", "4 points$")
		page.waitForLine(0.5, true)
		page.waitForValue(`document.querySelector("#start").value`, `^1677-09-21 00:12:43\.145224192$`)
	})

	t.Run("OtherOriginsCannotWrite", func(t *testing.T) {
		other := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "another origin") }))
		defer other.Close()
		const write = `fetch("%s/v1/write", {method: "POST", mode: "no-cors", body: '{"streams": [{"name": "origin", "times": [%d], "values": [1]}]}'}).then((r) => r.status)`
		page := openTab(t, other.URL)
		page.waitForValue(fmt.Sprintf(write, pageURL, 1), "^0$") // The reply is opaque.
		page.perform(chromedp.Navigate(strings.Replace(pageURL, "127.0.0.1", reboundHost, 1)))
		page.waitForValue(fmt.Sprintf(write, "", 2), "^403$")
		page.perform(chromedp.Navigate(pageURL))
		page.waitForValue(fmt.Sprintf(write, "", 3), "^200$")
		if actual, err := connection.Raw(t.Context(), series.IDFromName("origin"), series.AllTime); err != nil || !slices.Equal(actual.Times, []int64{3}) {
			t.Errorf("Raw returned %v and %v, expected only the point of the cluster's own origin", actual, err)
		}
	})

	t.Run("FollowsAStreamAndReportsTheTakeoverWhenItsOwnerIsKilled", func(t *testing.T) {
		stream := series.Named("live")
		victim := connection.OwnerOf(stream.ID).Node
		survivor := nodes[slices.IndexFunc(nodes, func(node localcluster.Process) bool { return node.Name != victim })]
		killNode := func(name string) {
			if err := cluster.Kill(name); err != nil {
				t.Fatal(err)
			}
		}
		explorer, status := openTab(t, survivor.HTTPURL), openTab(t, survivor.HTTPURL+"/#cluster")
		writePoints(t, connection, stream, []int64{time.Now().UnixNano()}, []float64{1})
		explorer.waitForValue(`location.hash = "explorer?stream=live&live=1h"`, "")
		explorer.waitForText(".readout", "max 1 .* 1 point$")
		status.waitForText("#nodes", victim)
		status.waitForText("#replicas", `(?s)(up.* of .*){3}`)
		status.waitForText("#pins", victim+`\t[0-9a-f]{16}\t.*\t\d+\t`+victim)

		killNode(victim)
		writePoints(t, connection, stream, []int64{time.Now().UnixNano()}, []float64{2})
		explorer.waitForText(".readout", "min 1 .* max 2 .* 2 points$")
		failureEvent := `\d\d:\d\d:\d\d\S*\s+failure\s+` + victim + `\s+it exited, or sends nothing to a majority of its journal group\s+[1-9]\d`
		status.waitForText("#cluster-events", failureEvent)
		status.waitForText("#summary", `Nodes\s+2\s(?s:.*)64 / 64`)
		status.waitForText("#health", "^1 node down$")
		status.waitForText("#nodes", victim+`\s+\S+(\s+–){3}\s+down`)
		status.waitForText("#problems", "phasordb forget --node "+victim)

		killNode(survivor.Name)
		explorer.waitForText("#explorer-error", "^No reply")
		status.waitForText("#health", "Unknown")
		if err := cluster.Restart(survivor.Name); err != nil {
			t.Fatal(err)
		}
		explorer.waitForText("#explorer-error", "^$")
		explorer.waitForText(".readout", "2 points$")

		status.waitForText("#cluster-events", `(?s)handoff\s[^\n]*\s+the coordinators rebalanced.*failure\s+`+survivor.Name)
		isThirdNode := func(node localcluster.Process) bool { return node.Name != victim && node.Name != survivor.Name }
		stopped := nodes[slices.IndexFunc(nodes, isThirdNode)].Name
		if err := cluster.Terminate(stopped); err != nil {
			t.Fatal(err)
		}
		killNode(cluster.Processes(localcluster.RoleJournal)[0].Name)
		killNode(cluster.Processes(localcluster.RoleCoordinator)[0].Name)
		status.perform(chromedp.Reload())
		status.waitForText("#cluster-events", `failure\s+replica `)
		status.waitForText("#cluster-events", `failure\s+coordinator `)
		status.waitForText("#cluster-events", `(?s)leave\s+`+stopped+`.*handoff\s+`+stopped+`\s+it is draining\s+[1-9].*`+failureEvent)
	})
}

func TestClusterViewShowsReplayProgressAndProblems(t *testing.T) {
	mux := http.NewServeMux()
	web.Register(mux)
	replies := make(chan string, 2)
	var lastReply atomic.Value // The server repeats it, and hangs if it is empty.
	mux.HandleFunc("/v1/status", func(writer http.ResponseWriter, request *http.Request) {
		select {
		case reply := <-replies:
			lastReply.Store(reply)
		default:
		}
		if reply, _ := lastReply.Load().(string); reply != "" {
			fmt.Fprint(writer, reply)
			return
		}
		<-request.Context().Done()
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	for _, remainingCount := range []int{40, 10} {
		replies <- fmt.Sprintf(`{"ranges": {"total": 64, "serving": 0, "replaying": 0, "unowned": 0, "unavailable": 64},
			"down_nodes": [], "nodes": [], "replicas": [], "pins": [], "format_version": 1, "finalization_pending": true,
			"coordinators": [{"address": "host:1", "location": "r1/h1", "version": "v9", "commit": "abc"}],
			"quarantines": [{"host": "r1/h2", "node": "c", "state": "excluded", "reason": "it is slow", "level": 3, "end": 1600000000000000000}],
			"advisories": [{"severity": "warning", "message": "the layout", "action": "the remedy"}],
			"problems": [{"severity": "critical", "message": "<i>the cause</i>", "action": "the action"}],
			"takeovers": [{"node": "a", "journal": "1", "state": "sealed", "unassigned_range_count": 0, "replaying_range_count": %d,
				"retained_bytes": 3145728, "survivors": {"b": %[1]d}}]}`, remainingCount)
	}
	page := openTab(t, server.URL+"/#cluster")
	page.waitForText("#takeovers", `sealed\s+30 / 40\s+b \(10\)\s+0\s+3\.0 MiB`)
	page.waitForText("#problems", `critical\s+<i>the cause</i>\s+the action`)
	page.waitForText("#health", "Outage")
	page.waitForText("#summary", "64 unavailable")
	page.waitForText("#summary", `1\s+A finalization is pending`)
	page.waitForText("#coordinators", `host:1\s+r1/h1\s+v9`)
	page.waitForText("#quarantines", `r1/h2\s+c\s+excluded\s+2020-09-13T12:26:40.000Z\s+it is slow\s+3`)
	page.waitForText("#problems", `the layout\s+the remedy`)

	current := lastReply.Load().(string)
	replies <- `{"stale": true, "down_coordinators": ["host:2"], ` + current[1:]
	page.waitForText("#summary", `(?s)Unknown\s+Last reply of the config store \d+ s ago.*an unknown number down`)
	page.waitForText("#cluster-events", "^Unknown")
	page.waitForText("#coordinators", `host:2[\s–]+down`)
	replies <- current
	replies <- ""
	page.waitForText("#summary", `Unknown\s+Last reply \d s ago`)
}

func TestPageOfASecureDevClusterAsksForAToken(t *testing.T) {
	findChromium(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	options := devserver.Options{Cluster: localcluster.Config{Binary: clustertest.Binary(t), DataDirectory: t.TempDir(), NodeCount: 1, RangeCount: 16, Secure: true}}
	var pageURL string
	var credentials security.LocalCredentials
	ready, finished := make(chan struct{}), make(chan error, 1)
	options.OnReady = func(url string, created security.LocalCredentials) {
		pageURL, credentials = url, created
		close(ready)
	}
	go func() { finished <- devserver.Run(ctx, options) }()
	select {
	case <-ready:
		t.Cleanup(func() {
			if err := <-finished; err != nil {
				t.Error(err)
			}
		})
	case err := <-finished:
		t.Fatal(err)
	}

	// The front URL forwards the routing RPC to a node, with the caller's credentials only.
	anonymous := credentials.Identity.NewAnonymousConfig()
	if _, err := client.Connect(ctx, pageURL, client.Options{TLS: anonymous}); !series.HasCode(err, series.CodeUnauthorized) {
		t.Errorf("Connect without a token returned %v, expected unauthorized", err)
	}
	stream := series.Named("a&b #1")
	writePoints(t, connectClient(t, pageURL, client.Options{TLS: anonymous, Token: credentials.AdminToken}), stream, []int64{firstTime}, []float64{7})
	secret, err := security.CreateToken(credentials.TokensFile, "analyst", []security.Scope{security.ScopeRead})
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * security.ReloadInterval)

	page := openTab(t, pageURL+"/#explorer?stream="+url.QueryEscape(stream.Name), chromedp.IgnoreCertErrors)
	page.waitForText("#token-dialog", "Access token")
	page.waitForText("#search-summary, #explorer-error", `^Choose Token to sign in\.\nChoose Token to sign in\.$`)
	page.waitForValue(`/--|phasordb token/.test(document.body.innerText)`, "^false$")
	page.enterText("#token", "wrong")
	page.waitForText("#token-error", "unknown or revoked")
	page.enterText("#token", secret)
	page.waitForText(".readout", "max 7 .* 1 point$")
	page.waitForCSVExport(`\.000000001Z,7\n$`)
	page.waitForValue(fmt.Sprintf("(location.href + document.cookie + JSON.stringify(localStorage)).includes(%q)", secret), "^false$")
}
