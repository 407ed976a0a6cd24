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
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, d.URL(address)+"/healthz", nil)
	if err != nil {
		return err
	}
	// The request names no cluster, because a coordinator would refuse it.
	response, err := d.pool.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%w: %s answers %s", ErrUnhealthy, address, response.Status)
	}
	return nil
}
