package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// throttlingServer is an http.RoundTripper that answers with SlowDown until recoveryTime. It needs no socket, so it works with synctest.
type throttlingServer struct {
	recoveryTime time.Time
	requestCount atomic.Int32
}

func (s *throttlingServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	time.Sleep(5 * time.Millisecond)
	status, body := http.StatusOK, "data"
	if time.Now().Before(s.recoveryTime) {
		status, body = http.StatusServiceUnavailable, "<Error><Code>SlowDown</Code></Error>"
	}
	header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
	return &http.Response{Request: request, StatusCode: status, Header: header, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func openThrottledStore(t *testing.T, duration time.Duration) (*Store, *throttlingServer) {
	server := &throttlingServer{recoveryTime: time.Now().Add(duration)}
	client, err := minio.New("mock.invalid", &minio.Options{Region: defaultRegion, Transport: server, MaxRetries: 1})
	require.NoError(t, err)
	return &Store{client: minio.Core{Client: client}, bucket: "bucket", timeout: defaultTimeout,
		hedger: newTrainedHedger(50 * time.Millisecond), retries: retry.NewBudget(task.System, retryBudget)}, server
}

func TestReadOutlastsThrottlingWithFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, server := openThrottledStore(t, 5*time.Second)
		actual, err := store.ReadAt(objectstore.WithHighPriority(t.Context()), "a", 0, 4)
		require.NoError(t, err)
		require.Equal(t, "data", string(actual))
		require.LessOrEqual(t, server.requestCount.Load(), int32(13))
		t.Logf("%d requests", server.requestCount.Load())
	})
}

func TestThrottlingIsReportedAlthoughTheRequestSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := openThrottledStore(t, time.Second)
		isReported := false
		_, err := store.ReadAt(objectstore.WithThrottlingObserver(t.Context(), func() { isReported = true }), "a", 0, 4)
		require.NoError(t, err)
		require.True(t, isReported)
	})
}

func TestRetriesOfManyReadsAddABoundedLoadToAThrottlingServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 1000
		store, server := openThrottledStore(t, time.Hour)
		startTime := time.Now()
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				_, err := store.ReadAt(context.Background(), "a", 0, 4)
				assert.True(t, isThrottled(err), "err=%v", err)
			})
		}
		reads.Wait()
		retriesPerSecond := float64(server.requestCount.Load()-readCount) / time.Since(startTime).Seconds()
		require.Less(t, retriesPerSecond, 220.0)
		t.Logf("%d requests in %v", server.requestCount.Load(), time.Since(startTime))
	})
}

func TestDeleteRetriesOnlyTransientKeysAndContinuesAfterAPermanentOne(t *testing.T) {
	keyCounts := make(chan int, maxAttempts)
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, number int32) {
		if request.Method == http.MethodGet {
			writeError(response, http.StatusNotFound, "NoSuchKey")
			return
		}
		body, _ := io.ReadAll(request.Body)
		keyCounts <- strings.Count(string(body), "<Key>")
		failures := ""
		if number == 1 {
			failures = "<Error><Key>a/1</Key><Code>InternalError</Code></Error><Error><Key>a/2</Key><Code>AccessDenied</Code></Error>"
		}
		fmt.Fprintf(response, "<DeleteResult>%s</DeleteResult>", failures)
	})
	var names []string
	for index := range maxDeleteCount + 5 {
		names = append(names, fmt.Sprint("a/", index))
	}
	require.ErrorContains(t, store.Delete(t.Context(), names), `"a/2"`)
	require.Len(t, keyCounts, 3)
	require.Equal(t, []int{maxDeleteCount, 1, 5}, []int{<-keyCounts, <-keyCounts, <-keyCounts})
}

func TestListResumesAfterItsLastKey(t *testing.T) {
	store := openMockStore(t, "10s", func(response http.ResponseWriter, request *http.Request, _ int32) {
		switch parameters := request.URL.Query(); {
		case parameters.Has("continuation-token"):
			response.WriteHeader(http.StatusInternalServerError)
		case parameters.Get("start-after") == "a":
			fmt.Fprint(response, "<ListBucketResult><Contents><Key>b</Key></Contents></ListBucketResult>")
		default:
			fmt.Fprint(response, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>",
				"<Contents><Key>a</Key></Contents></ListBucketResult>")
		}
	})
	var actual []string
	for info, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		actual = append(actual, info.Name)
	}
	require.Equal(t, []string{"a", "b"}, actual)
}

func TestProfileWithOnlyARoleIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	content := "[keys]\naws_access_key_id=a\naws_secret_access_key=b\n[role]\nrole_arn=arn:aws:iam::1:role/a\nsource_profile=keys\n"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONFIG_FILE", path+".absent")
	_, err := loadCredentials("profile:keys", defaultTimeout)
	require.NoError(t, err)
	_, err = loadCredentials("profile:role", defaultTimeout)
	require.ErrorContains(t, err, "role_arn")
}
