package objectstore

import "context"

type throttlingObserverKey struct{}

// WithThrottlingObserver returns a context whose requests call observe whenever the store asks for fewer of them.
func WithThrottlingObserver(ctx context.Context, observe func()) context.Context {
	return context.WithValue(ctx, throttlingObserverKey{}, observe)
}

// ReportThrottling calls the observer of ctx, if it has one. A backend calls it for each throttled attempt.
func ReportThrottling(ctx context.Context) {
	if observe, isSet := ctx.Value(throttlingObserverKey{}).(func()); isSet {
		observe()
	}
}
