package objectstore

import "context"

type slowTransfersKey struct{}

// WithSlowTransfers marks uploads and reads that may have any rate. A backend's timeout then counts from their last progress.
func WithSlowTransfers(ctx context.Context) context.Context {
	return context.WithValue(ctx, slowTransfersKey{}, true)
}

// AllowsSlowTransfers reports whether ctx derives from WithSlowTransfers.
func AllowsSlowTransfers(ctx context.Context) bool { return ctx.Value(slowTransfersKey{}) != nil }
