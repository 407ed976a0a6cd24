package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// sendBesideStalledBodies returns the reply to an invalid request of probeRoute, which follows requestCount requests of stalledRoute.
func sendBesideStalledBodies(t *testing.T, stalledRoute string, requestCount int, probeRoute string) *httptest.ResponseRecorder {
	t.Helper()
	a := &api{requestWriters: semaphore.NewWeighted(maxRequestWriters),
		documentPool: budget.NewPool(task.System, documentMemory), queryPool: budget.NewPool(task.System, queryMemory),
		subscriptionPool: budget.NewPool(task.System, subscriptionMemory)}
	routes := a.listRoutes()
	stalledBody, sender := io.Pipe()
	defer sender.CloseWithError(io.ErrUnexpectedEOF)
	for range requestCount {
		go routes[stalledRoute].ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/?stream=a", stalledBody))
	}
	synctest.Wait()
	reply := httptest.NewRecorder()
	routes[probeRoute].ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/?unknown=1", nil))
	return reply
}

func TestStalledTagUpdatesDoNotBlockADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply := sendBesideStalledBodies(t, "PATCH /v1/streams", maxRequestWriters, "DELETE /v1/streams")
		require.Equal(t, http.StatusBadRequest, reply.Code, "the handler has not checked the parameters: %s", reply.Body)
	})
}

func TestStalledFormsDoNotBlockASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply := sendBesideStalledBodies(t, "POST /v1/subscribe", maxSubscriptions, "GET /v1/subscribe")
		require.Equal(t, http.StatusBadRequest, reply.Code, "the handler has not checked the parameters: %s", reply.Body)
	})
}
