package objectstore

import "context"

type urgencyKey struct{}

// WithUrgency marks the reads of an operation that a client waits for. A backend
// may send more requests for them, to lower their latency.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// IsUrgent reports whether ctx derives from WithUrgency.
func IsUrgent(ctx context.Context) bool { return ctx.Value(urgencyKey{}) != nil }
