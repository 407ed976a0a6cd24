package s3

import (
	"errors"
	"fmt"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// errCredentials marks a failed refresh of the credentials.
var errCredentials = errors.New("refresh the credentials")

// maxPendingRetrievals bounds the calls of credential_process that have not returned.
const maxPendingRetrievals = 64

// profileProvider is a credentials.Provider for a profile of the AWS credentials file. The library runs its
// credential_process without a timeout, and under a mutex that every request needs, so each retrieval
// has its own goroutine. That mutex serializes the calls of these methods.
type profileProvider struct {
	profile string
	timeout time.Duration

	latest       retrieval // The latest successful one.
	results      chan retrieval
	pendingCount int
	startTime    time.Time // Of the newest retrieval.
}

type retrieval struct {
	source *credentials.Credentials
	value  credentials.Value
	err    error
}

func newProfileCredentials(profile string, timeout time.Duration) *credentials.Credentials {
	return credentials.New(&profileProvider{profile: profile, timeout: timeout, results: make(chan retrieval, maxPendingRetrievals)})
}

func (p *profileProvider) IsExpired() bool {
	return p.latest.source == nil || p.latest.source.IsExpired()
}

func (p *profileProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

// Retrieve returns the previous keys if a refresh fails while they are still valid.
func (p *profileProvider) Retrieve() (credentials.Value, error) {
	if err := p.refreshKeys(); err != nil && !time.Now().Before(p.latest.value.Expiration) {
		return credentials.Value{}, fmt.Errorf("%w: %w", errCredentials, err)
	}
	return p.latest.value, nil
}

func (p *profileProvider) refreshKeys() error {
	// A process that hangs cannot be ended, so each one lengthens the interval between retrievals.
	if p.pendingCount < maxPendingRetrievals && time.Since(p.startTime) >= time.Duration(p.pendingCount)*p.timeout {
		p.pendingCount, p.startTime = p.pendingCount+1, time.Now()
		go func() {
			source := credentials.NewFileAWSCredentials("", p.profile)
			value, err := source.GetWithContext(nil)
			p.results <- retrieval{source, value, err}
		}()
	}
	timeout := p.timeout
	if p.latest.source == nil {
		timeout *= maxTimeoutCount // Open does not retry.
	}
	select {
	case result := <-p.results:
		p.pendingCount--
		if result.err == nil {
			p.latest = result
		}
		return result.err
	case <-time.After(max(timeout-time.Since(p.startTime), time.Millisecond)):
		return fmt.Errorf("credential_process has not returned within timeout=%v", timeout)
	}
}
