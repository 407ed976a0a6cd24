//go:build e2e

package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func (b *tab) requireValue(expression, expected string) {
	b.Helper()
	actual, err := b.evaluate(expression)
	require.NoError(b, err)
	require.Regexp(b, expected, actual, expression)
}

// delayRequests delays the page's requests whose URLs match pattern, until resumeRequests.
func (b *tab) delayRequests(pattern string) {
	b.Helper()
	b.requireValue(fmt.Sprintf(`gate = Promise.withResolvers(), requestCount = 0, originalFetch = fetch, fetch = async (url, options) => {
		requestCount++;
		try {
			if (new RegExp(%q).test(url)) await gate.promise;
			const response = await originalFetch(url, options), text = await response.text();
			return Object.assign(response, {text: async () => text});
		} finally {
			requestCount--;
		}
	}`, pattern), "")
}

// resumeRequests returns when the page has processed all replies, and has sent no further request.
func (b *tab) resumeRequests() {
	b.Helper()
	b.waitForValue("gate.resolve(), requestCount", "^0$")
}

func TestPageDuringASlowReply(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	var times []int64
	var values []float64
	for index := range int64(100) {
		times, values = append(times, firstTime+index*int64(time.Second)), append(values, 7200)
	}
	values[50] = 6000
	writePoints(t, connectClient(t, cluster.URL(), client.Options{}), series.Named("V"), times, values)
	pageURL := cluster.Processes(localcluster.RoleNode)[0].HTTPURL
	emptyViewURL := pageURL + "/#explorer?stream=V&start=2020-09-13T12:16:00Z&end=2020-09-13T12:26:00Z"
	const isWaitVisible = `document.querySelector("#loading").checkVisibility({visibilityProperty: true})`

	t.Run("ShowsTheWaitInsteadOfNoPoints", func(t *testing.T) {
		page := openTab(t, emptyViewURL)
		page.waitForText("#no-points", "No points")
		page.delayRequests("windows")
		page.click("#pan-right")
		page.requireValue(`/no points|\b0 points/i.test(document.body.innerText)`, "false")
		page.waitForValue(isWaitVisible, "true")
		page.resumeRequests()
		page.waitForText(".readout", "100 points")
		page.waitForValue(isWaitVisible, "false")
	})
	t.Run("KeepsTheLinkThatItIsOpening", func(t *testing.T) {
		page := openTab(t, pageURL)
		page.waitForValue("location.hash", "live=")
		page.delayRequests("streams")
		page.requireValue(`location.hash = "explorer?stream=V", await new Promise((resolve) => addEventListener("hashchange", resolve)),
			document.querySelector("#welcome").checkVisibility()`, "false")
		page.waitForValue(isWaitVisible, "true")
		page.requireValue(`navigator.clipboard.writeText = (text) => (copied = text), document.querySelector("#copy-link").click(), copied`, "stream=V$")
		page.resumeRequests()
		page.waitForText(".readout", "100 points")
	})
	t.Run("ShowsTheWaitForAnEvent", func(t *testing.T) {
		page := openTab(t, emptyViewURL)
		page.waitForText("#no-points", "No points")
		page.waitForValue(isWaitVisible, "false")
		page.delayRequests("earliest")
		page.click(".show-event")
		page.waitForValue(isWaitVisible, "true")
		page.resumeRequests()
		page.waitForText("#event-description", "12:27:30")
		page.waitForValue(isWaitVisible, "false")
	})
	t.Run("ShowsTheWaitForASearch", func(t *testing.T) {
		page := openTab(t, pageURL)
		page.waitForText("#search-summary", "^1 stream$")
		page.delayRequests("streams")
		page.enterText("#search", "unknown")
		page.waitForText("#search-summary", "^Searching")
		page.resumeRequests()
		page.waitForText("#search-summary", "^0 streams$")
	})
	for _, label := range []string{"Next event", "Next point", "All"} {
		t.Run("KeepsAViewThatWasChosenAfter "+label, func(t *testing.T) {
			page := openTab(t, emptyViewURL)
			page.waitForText("#no-points", "No points")
			page.delayRequests("earliest|nearest")
			page.requireValue(fmt.Sprintf(`[...document.querySelectorAll("button")].find((button) => button.textContent === %q).click()`, label), "")
			page.click("#pan-left")
			page.resumeRequests()
			page.requireValue(`document.querySelector("#start").value`, "12:11")
		})
	}
}
