//go:build e2e

package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/gateway/web"
)

// On a busy machine, the timer of a load can fire between a navigation and its hashchange event.
func TestPendingLoadDoesNotUndoANavigation(t *testing.T) {
	mux := http.NewServeMux()
	web.Register(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page := openTab(t, server.URL+"/#explorer?start=0&end=100")
	const readEnd = `document.querySelector("#end").value`
	page.waitForValue(readEnd, `\.000000100$`)

	// pushState sends no event, and timers of equal delay fire in order.
	actual, err := page.evaluate(`document.querySelector("#pan-left").click(),
		history.pushState(null, "", "#explorer?start=0&end=700"),
		await new Promise((resolve) => setTimeout(resolve, 0)),
		dispatchEvent(new HashChangeEvent("hashchange")),
		location.hash`)
	require.NoError(t, err)
	require.Equal(t, "#explorer?start=0&end=700", actual)
	page.waitForValue(readEnd, `\.000000700$`)
}
