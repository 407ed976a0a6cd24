package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestStalledTagUpdatesDoNotBlockADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &api{requestWriters: semaphore.NewWeighted(maxRequestWriters)}
		stalledBody, sender := io.Pipe()
		defer sender.Close()
		for range maxRequestWriters {
			go a.limitWriters(a.handleUpdateTags).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPatch, "/v1/streams?stream=a", stalledBody))
		}
		synctest.Wait()
		deletion := a.limitWriters(func(http.ResponseWriter, *http.Request) error { return nil })
		err := deletion(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/v1/streams?stream=a", nil))
		expectedfailure.RequireFailure(t, err, "deletions or updates of tags are in progress")
	})
}
