package s3

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// slowServer is an http.RoundTripper that transfers 1 KiB in each readInterval.
type slowServer struct{ readInterval time.Duration }

type slowBody struct {
	ctx          context.Context
	readInterval time.Duration
}

func (b slowBody) Read(buffer []byte) (int, error) {
	if !task.System.Sleep(b.ctx, b.readInterval) {
		return 0, context.Cause(b.ctx)
	}
	return min(len(buffer), 1<<10), nil
}

func (s slowServer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
		body := io.NopCloser(slowBody{request.Context(), s.readInterval})
		return &http.Response{Request: request, StatusCode: http.StatusOK, Header: header, Body: body}, nil
	}
	for task.System.Sleep(request.Context(), s.readInterval) {
		if byteCount, _ := io.CopyN(io.Discard, request.Body, 1<<10); byteCount == 0 {
			return &http.Response{Request: request, StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}
	}
	return nil, context.Cause(request.Context())
}

func TestSlowTransferTimesOutOnlyWithoutProgress(t *testing.T) {
	for name, transfer := range map[string]func(context.Context, *Store) error{
		"Put": func(ctx context.Context, store *Store) error { return store.Put(ctx, "a", make([]byte, 200<<10)) },
		"ReadAt": func(ctx context.Context, store *Store) error {
			_, err := store.ReadAt(ctx, "a", 0, 200<<10)
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			runTransfer := func(ctx context.Context, readInterval time.Duration) error {
				client, err := minio.New("mock.invalid", &minio.Options{Region: defaultRegion, Transport: slowServer{readInterval}, MaxRetries: 1})
				require.NoError(t, err)
				return transfer(ctx, &Store{client: minio.Core{Client: client}, bucket: "bucket", timeout: defaultTimeout,
					hedger: newHedger(time.Second), retries: retry.NewBudget(task.System, retryBudget), slowReads: make(chan struct{}, 1)})
			}
			ctx := objectstore.WithSlowTransfers(t.Context())
			require.NoError(t, runTransfer(ctx, time.Second), name)
			err := runTransfer(ctx, time.Hour)
			require.ErrorIs(t, err, context.DeadlineExceeded, name)
			require.True(t, series.AsError(err).Retryable(), name)
			require.ErrorIs(t, runTransfer(t.Context(), time.Second), context.DeadlineExceeded, "%s without WithSlowTransfers", name)
		})
	}
}
