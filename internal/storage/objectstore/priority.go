package objectstore

import "context"

type highPriorityKey struct{}

// WithHighPriority marks the reads of an operation that a client waits for. A backend
// may send more requests for them, to lower their latency.
func WithHighPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, highPriorityKey{}, true)
}

// WithNormalPriority reverses WithHighPriority, for so many reads that further requests would only delay them.
func WithNormalPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, highPriorityKey{}, nil)
}

// IsHighPriority reports whether WithHighPriority applies to ctx.
func IsHighPriority(ctx context.Context) bool { return ctx.Value(highPriorityKey{}) != nil }
