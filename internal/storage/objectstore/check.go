package objectstore

import "context"

type checkKey struct{}

// WithCheck returns a context for a ReadAt whose result isIntact can verify. A store with several
// copies returns one that passes, if it has any. Any other ignores the check, so the caller must repeat it.
func WithCheck(ctx context.Context, isIntact func(data []byte) bool) context.Context {
	return context.WithValue(ctx, checkKey{}, isIntact)
}

// GetCheck returns the argument of WithCheck, or nil.
func GetCheck(ctx context.Context) func(data []byte) bool {
	isIntact, _ := ctx.Value(checkKey{}).(func([]byte) bool)
	return isIntact
}
