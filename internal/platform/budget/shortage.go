package budget

import "context"

// shortageDivisor is the factor by which a shortage reduces the batches of a query.
const shortageDivisor = 16

type shortageKey struct{}

// WithShortage returns a context whose queries use smaller batches, and so more round trips.
func WithShortage(ctx context.Context) context.Context {
	return context.WithValue(ctx, shortageKey{}, true)
}

// ScaleBatch returns fullSize, or less for a context from WithShortage.
func ScaleBatch(ctx context.Context, fullSize int) int {
	if ctx.Value(shortageKey{}) != nil {
		return fullSize / shortageDivisor
	}
	return fullSize
}
