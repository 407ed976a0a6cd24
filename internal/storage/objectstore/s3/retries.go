package s3

import (
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// maxAttempts is high because a flush needs thousands of requests. If 30% of attempts fail, one request in 200 million does.
const maxAttempts = 16

var (
	// An outage must be reported within seconds.
	failureBackoff = retry.Backoff{Initial: 12 * time.Millisecond, Max: 350 * time.Millisecond}
	// A server that throttles works, and asks for fewer requests.
	throttlingBackoff = retry.Backoff{Initial: 12 * time.Millisecond, Max: 4 * time.Second}
	// The burst covers the concurrent reads of a flush. The rate, 4% of those reads at 50 ms each, lets
	// a takeover finish on a server that refuses most requests.
	retryBudget = retry.BudgetConfig{Burst: 256, PerSuccess: 1, PerSecond: 200}
)

var (
	throttlingCodes = []string{"SlowDown", "SlowDownRead", "SlowDownWrite", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled"}
	transientCodes  = []string{
		"InternalError", "ServiceUnavailable", "RequestTimeout", "RequestError", "ExpiredToken", "ExpiredTokenException",
		"ConditionalRequestConflict", // A conditional put has overlapped another request for its key.
	}
)

// errInterrupted marks a response whose body ended early.
var errInterrupted = errors.New("response body is incomplete")

// The library makes one attempt, but would still sleep after its failure. It has no such setting for one client.
func init() { minio.DefaultRetryUnit = time.Microsecond }

// runWithRetries repeats attempt after transient errors. An attempt for which the budget has no token is skipped.
func (s *Store) runWithRetries(ctx context.Context, attempt func(isRetry bool) error) error {
	err := attempt(false)
	for failureCount := 1; isTransient(err); failureCount++ {
		if isThrottled(err) {
			objectstore.ReportThrottling(ctx)
		}
		if failureCount == maxAttempts {
			return err
		}
		if !chooseBackoff(err).Wait(ctx, task.System, failureCount) {
			return fmt.Errorf("%w; last failure: %w", context.Cause(ctx), err)
		}
		if s.retries.TryAcquire() {
			err = attempt(true)
		}
	}
	s.retries.RecordSuccess() // The server has answered.
	return err
}

func chooseBackoff(err error) retry.Backoff {
	if isThrottled(err) {
		return throttlingBackoff
	}
	return failureBackoff
}

func isThrottled(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusTooManyRequests || slices.Contains(throttlingCodes, response.Code)
}

func isTransient(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		isServerError := response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusNotImplemented
		isTimeout := response.StatusCode == http.StatusRequestTimeout
		return isServerError || isTimeout || isThrottled(err) || slices.Contains(transientCodes, response.Code)
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, http.ErrSchemeMismatch) {
		return false
	}
	_, isNetworkError := errors.AsType[*url.Error](err)
	_, isMalformed := errors.AsType[*xml.SyntaxError](err)
	return isNetworkError || isMalformed || errors.Is(err, errInterrupted) || errors.Is(err, errCredentials) || errors.Is(err, errRepeatedKeys)
}
