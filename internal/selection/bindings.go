package selection

import "github.com/phasordb/phasordb/series"

// Bindings finds the values that belong to the streams of a subscription's changes. The changes of a device share one slice of
// streams, so one lookup replaces that of each stream, which took half of the time of an output. It is not safe for concurrent use.
type Bindings[T any] struct {
	byID     map[series.StreamID]*T
	byLayout map[layoutKey][]*T
	// cachedCount is the total length of the values of byLayout.
	cachedCount int
}

type layoutKey struct {
	first *series.Stream
	count int
}

// NewBindings retains byID, which must not change.
func NewBindings[T any](byID map[series.StreamID]*T) *Bindings[T] {
	return &Bindings[T]{byID: byID, byLayout: map[layoutKey][]*T{}}
}

// Resolve returns the value of each stream of change, or nil if it has none.
func (b *Bindings[T]) Resolve(change *series.Change) []*T {
	if len(change.Streams) == 0 {
		return nil
	}
	key := layoutKey{&change.Streams[0], len(change.Streams)}
	values, isCached := b.byLayout[key]
	if isCached {
		return values
	}
	if b.cachedCount += key.count; b.cachedCount > 4*len(b.byID) { // A new connection has new slices.
		clear(b.byLayout)
		b.cachedCount = key.count
	}
	for _, stream := range change.Streams {
		values = append(values, b.byID[stream.ID])
	}
	b.byLayout[key] = values
	return values
}
