//go:build e2e

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/phasordb/phasordb/internal/gateway/web"
)

func TestDevicesView(t *testing.T) {
	var stateOfC atomic.Value
	stateOfC.Store("ok")
	mux := http.NewServeMux()
	web.Register(mux)
	mux.HandleFunc("/v1/devices", func(writer http.ResponseWriter, _ *http.Request) {
		const figures = `"missing_fraction": 0, "flagged_fraction": 0, "detail": ""`
		fmt.Fprintf(writer, `{"devices": [
			{"name": "a", "state": "silent", "last_frame": null, "latency": null, %[1]s, "collectors": [{"name": "former", "state": "down"}]},
			{"name": "b", "state": "silent", "last_frame": 1600000000000000000, "latency": 503000000, %[1]s, "collectors": [{"name": "up", "state": "silent"}]},
			{"name": "c", "state": %[2]q, "last_frame": 1600000000000000000, "latency": 30000000, %[1]s, "collectors": [{"name": "up", "state": %[2]q}]},
			{"name": "d", "state": "never_connected", "last_frame": null, "latency": null, %[1]s, "collectors": [{"name": "up", "state": "never_connected"}]}],
			"collectors": [{"name": "former", "state": "down", "last_report": null, "device_count": 1, "spool_bytes": 0}]}`, figures, stateOfC.Load())
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	t.Run("ShowsNoFigureThatIsUnknown", func(t *testing.T) {
		page := openTab(t, server.URL+"/#devices")
		page.waitForText("#device-list tbody tr",
			`(?s)^a\s+Silent\s+unknown\s+0 of 1 OK[\s–]+\nb\s+Silent\s+2020[-\d :]+\s+0 of 1 OK[\s–]+\nd\s+Never connected\s+never\s+0 of 1 OK[\s–]+\nc\s+OK.*30 ms\s+0%\s+0%$`)
		page.waitForText("#collector-list tbody tr", `^former\s+Down\s+unknown\s`)
	})
	t.Run("RefreshKeepsTheSelectionOfARowThatMoves", func(t *testing.T) {
		page := openTab(t, server.URL+"/#devices")
		const names = "#device-list tbody td:first-child"
		page.waitForText(names, "^a\nb\nd\nc$")
		page.requireValue(`getSelection().selectAllChildren(document.querySelector("#device-list tbody tr:last-child .cause")), getSelection()`, "^c$")
		stateOfC.Store("silent")
		page.waitForText(names, "^a\nb\nc\nd$")
		page.requireValue("getSelection()", "^c$")
	})
	t.Run("HeaderFitsOnAPhone", func(t *testing.T) {
		page := openTab(t, server.URL+"/#devices")
		page.perform(chromedp.EmulateViewport(360, 740))
		page.waitForValue(`[...document.querySelectorAll("header a, header button")].filter((element) => {
			const { left, right, top, width } = element.getBoundingClientRect();
			return width > 0 && left >= 0 && right <= 360 && document.elementFromPoint(right - 4, top + 10) === element;
		}).length + " " + innerWidth`, "^8 360$")
	})
}
