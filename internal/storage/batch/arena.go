package batch

import "slices"

// maxSlabLength is the number of elements at which the slabs of an Arena stop growing.
const maxSlabLength = 1 << 19

// Arena supplies the memory of cloned blocks. The zero value is ready.
type Arena struct {
	times   slab[int64]
	offsets slab[uint32]
}

// Reset invalidates the blocks that were cloned so far, and reuses the newest slabs.
func (a *Arena) Reset() { a.times, a.offsets = a.times[:0], a.offsets[:0] }

// Clone returns a block that the next Parse of b does not overwrite.
func (b *Block) Clone(arena *Arena) Block {
	clone := *b
	clone.Times = arena.times.clone(b.Times)
	clone.offsets = arena.offsets.clone(b.offsets)
	return clone
}

// slab is an array that clones share. A full slab is replaced by an empty one:
// its clones keep it alive, so copying it would store their elements twice.
type slab[T any] []T

func (s *slab[T]) clone(elements []T) []T {
	if cap(*s)-len(*s) < len(elements) {
		if len(elements) > maxSlabLength/16 {
			return slices.Clone(elements) // It could leave much of a slab unused.
		}
		*s = make([]T, 0, min(2*cap(*s)+len(elements), maxSlabLength))
	}
	start := len(*s)
	*s = append(*s, elements...)
	return slices.Clip((*s)[start:])
}
