package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// ErrUnhealthy means that a server answered /healthz with a failure.
var ErrUnhealthy = errors.New("the health check fails")

// CheckHealth returns nil if the server at address passes /healthz.
func (d *Dialer) CheckHealth(ctx context.Context, address string) error {
	status, err := d.requestHealth(ctx, d.pool, address, false)
	if err == nil && status != http.StatusOK {
		return fmt.Errorf("%w: %s answers %d %s", ErrUnhealthy, address, status, http.StatusText(status))
	}
	return err
}

func (d *Dialer) requestHealth(ctx context.Context, pool *http.Transport, address string, isPadded bool) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, d.URL(address)+"/healthz", nil)
	if err != nil {
		return 0, err
	}
	if isPadded {
		request.Header.Set(paddingHeader, paddingValue)
	}
	// The request names no cluster, because a coordinator would refuse it.
	response, err := sendRequest(pool, request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return response.StatusCode, nil
}
