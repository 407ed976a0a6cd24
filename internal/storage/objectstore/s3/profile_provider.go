package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// errCredentials marks a failed refresh of the credentials.
var errCredentials = errors.New("refresh the credentials")

// minRefreshInterval separates the refreshes while the keys are valid. It is also the interval at which static keys are read again.
const minRefreshInterval = time.Second

// profileProvider is a credentials.Provider for a profile of the AWS credentials file.
// The library calls its methods under a mutex that every request needs.
type profileProvider struct {
	profile string
	timeout time.Duration

	// keys is the result of the latest successful refresh.
	keys credentials.Value
	// isLongTerm is set for keys of a credential_process without an Expiration, which are never refreshed.
	isLongTerm  bool
	refreshTime time.Time
	isFailing   bool
}

func newProfileCredentials(profile string, timeout time.Duration) *credentials.Credentials {
	return credentials.New(&profileProvider{profile: profile, timeout: timeout})
}

func (p *profileProvider) hasValidKeys() bool {
	return p.keys.AccessKeyID != "" && (p.keys.Expiration.IsZero() || time.Now().Before(p.keys.Expiration))
}

func (p *profileProvider) IsExpired() bool {
	return !p.hasValidKeys() || (!p.isLongTerm && !time.Now().Before(p.refreshTime))
}

func (p *profileProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

// Retrieve returns the previous keys if a refresh fails while they are still valid.
func (p *profileProvider) Retrieve() (credentials.Value, error) {
	startTime := time.Now()
	err := p.refreshKeys()
	if err != nil && !p.hasValidKeys() {
		return credentials.Value{}, fmt.Errorf("%w: %w", errCredentials, err)
	}
	delay := time.Until(p.keys.Expiration) / 5 * 4
	if err != nil {
		delay = 4 * time.Since(startTime) // All requests wait for a refresh that hangs.
		if !p.isFailing {
			slog.Warn("cannot refresh the keys of the object store, so the previous ones stay in use", "profile", p.profile, "error", err)
		}
	}
	p.refreshTime, p.isFailing = time.Now().Add(max(delay, minRefreshInterval)), err != nil
	return p.keys, nil
}

func (p *profileProvider) refreshKeys() (err error) {
	timeout := p.timeout
	if p.keys.AccessKeyID == "" {
		timeout *= maxTimeoutCount // Open does not retry.
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), timeout, fmt.Errorf("no result within timeout=%v", timeout))
	defer cancel()
	var keys credentials.Value
	command := findCredentialProcess(p.profile)
	if command != "" {
		keys, err = runCredentialProcess(ctx, command)
	} else {
		keys, err = credentials.NewFileAWSCredentials("", p.profile).GetWithContext(&credentials.CredContext{Context: ctx})
	}
	if err := cmp.Or(err, requireKeys(keys)); err != nil {
		return err
	}
	p.keys, p.isLongTerm = keys, command != "" && keys.Expiration.IsZero()
	return nil
}
