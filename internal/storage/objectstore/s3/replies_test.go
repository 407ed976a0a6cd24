package s3

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

func TestEveryOperationRetriesAReplyWithStatus200ThatIsNotItsResult(t *testing.T) {
	for name, invalid := range map[string]struct{ body, entityTag string }{
		"error document":           {"<Error><Code>InternalError</Code></Error>", ""},
		"error document with ETag": {"<?xml version=\"1.0\"?>\n<Error><Code>SlowDown</Code></Error>", `"1"`},
		"page of a proxy":          {"<html><body>Maintenance</body></html>", ""},
		"empty":                    {"", ""},
		"truncated listing":        {"<ListBucketResult><Contents>", ""},
	} {
		t.Run(name, func(t *testing.T) {
			var validReplyCount atomic.Int32
			content := strings.Repeat("data", 25)
			store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
				if number%2 == 1 {
					response.Header().Set("ETag", invalid.entityTag)
					fmt.Fprint(response, invalid.body)
					return
				}
				validReplyCount.Add(1)
				switch {
				case request.URL.Query().Has("list-type"):
					fmt.Fprint(response, "<ListBucketResult><Contents><Key>a/b</Key></Contents></ListBucketResult>")
				case request.Method == http.MethodPost:
					fmt.Fprint(response, "<DeleteResult><Deleted><Key>a/c</Key></Deleted></DeleteResult>")
				case request.Method == http.MethodGet:
					http.ServeContent(response, request, "", time.Now(), strings.NewReader(content))
				}
			})
			assert.NoError(t, store.Put(t.Context(), "a/b", []byte(content)))
			assert.NoError(t, store.Delete(t.Context(), []string{"a/c"}))
			assert.EqualValues(t, 2, validReplyCount.Load(), "Put or Delete accepted the invalid reply")
			var names []string
			for info, err := range store.List(t.Context(), "") {
				assert.NoError(t, err)
				names = append(names, info.Name)
			}
			assert.Equal(t, []string{"a/b"}, names)
			for _, length := range []int{4, len(content)} {
				actual, err := store.ReadAt(t.Context(), "a/b", 0, length)
				assert.NoError(t, err)
				assert.Equal(t, content[:length], string(actual))
			}
		})
	}
}

func TestStatus416WithoutAnErrorDocumentIsNotATruncatedObject(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, _ int32) {
		http.ServeContent(response, request, "", time.Now(), strings.NewReader("<html>Maintenance</html>"))
	})
	_, err := store.ReadAt(t.Context(), "a/b", 1000, 4)
	require.Error(t, err)
	require.NotErrorIs(t, err, objectstore.ErrOutOfRange)
}
