// Package requestid carries the identity of an HTTP request from a gateway to its Writer.
package requestid

import (
	"context"
	"fmt"
)

// Request identifies an HTTP request in all of its attempts, which can use different gateways.
type Request struct {
	// A producer has one request at a time, and its numbers increase.
	Producer, Number uint64
	// Digest identifies the content of a deletion or of an update of tags.
	Digest uint64
	// Attempt is nil unless the request has the header of release 0.4.0. Its producer then has no other request.
	Attempt *Attempt
}

// Attempt has what an owner of release 0.4.0 needs to order the attempts of a request.
type Attempt struct {
	Number  uint64
	IsRetry bool
}

// AttemptRefusedError is the cause of the failure of a write that an owner of release 0.4.0 has refused.
type AttemptRefusedError struct{ MinAttemptNumber uint64 }

func (e *AttemptRefusedError) Error() string {
	if e.MinAttemptNumber > 0 {
		return fmt.Sprintf("a node of release 0.4.0 expects the header Phasordb-Attempt to have a number from %d", e.MinAttemptNumber)
	}
	return "a node of release 0.4.0 has refused the header Phasordb-Attempt; its parameter producer needs an upgraded and finalized cluster"
}

type requestKey struct{}

// WithRequest returns a context whose writes, deletions and updates of tags belong to request. It must have at most one write of points.
func WithRequest(ctx context.Context, request Request) context.Context {
	return context.WithValue(ctx, requestKey{}, request)
}

// GetRequest returns the argument of WithRequest.
func GetRequest(ctx context.Context) (request Request, isSet bool) {
	request, isSet = ctx.Value(requestKey{}).(Request)
	return request, isSet
}
