package query

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
)

// A target whose range has pending slices holds a section of them in memory. These limits
// keep the sum near 48 MiB, and leave room for short calls beside one that scans many streams.
const (
	maxPendingTargets        = 64
	maxPendingTargetsPerCall = 16
	maxLargeSections         = 8
	largeSectionBytes        = 4 << 20
)

// sectionLimiter bounds the memory of the pending mutations that the queries of a node have loaded.
type sectionLimiter struct {
	targets, largeSections *semaphore.Weighted
}

func newSectionLimiter() sectionLimiter {
	return sectionLimiter{semaphore.NewWeighted(maxPendingTargets), semaphore.NewWeighted(maxLargeSections)}
}

// limitVisitor returns visit within the limits, for one call whose targets have states. A target waits only once it reads a section
// of its own, and not for one that it shares with the other targets. With bypassesReader, visit reads the states itself, so each waits first.
func (l sectionLimiter) limitVisitor(states []tree.RangeState, bypassesReader bool, visit treeread.StreamVisitor) treeread.StreamVisitor {
	callTargets := semaphore.NewWeighted(maxPendingTargetsPerCall)
	return func(ctx context.Context, index int, reader *tree.Reader, exists bool) (err error) {
		if states[index].Pending == nil {
			return visit(ctx, index, reader, exists)
		}
		var acquired []*semaphore.Weighted
		defer func() {
			for _, tokens := range acquired {
				tokens.Release(1)
			}
		}()
		limits := treeread.SectionLimits{MaxBytes: treeread.DefaultMaxSectionBytes}
		if l.largeSections.TryAcquire(1) {
			acquired, limits.MaxBytes = append(acquired, l.largeSections), largeSectionBytes
		}
		limits.ReserveMemory = sync.OnceValue(func() error {
			for _, tokens := range []*semaphore.Weighted{callTargets, l.targets} {
				if err := tokens.Acquire(ctx, 1); err != nil {
					return err
				}
				acquired = append(acquired, tokens)
			}
			return nil
		})
		if bypassesReader {
			if admission.WaitForIO(ctx, func() { err = limits.ReserveMemory() }); err != nil {
				return err
			}
		}
		return visit(ctx, index, reader.WithSectionLimits(limits), exists)
	}
}

// repeatAfterReplay repeats a call whose snapshot a replay has superseded. That
// ends, because each repetition starts from a root that holds more of the slices.
func repeatAfterReplay[Request, Response any](
	ctx context.Context, request *Request, call func(context.Context, *Request) (*Response, error),
) (*Response, error) {
	for {
		response, err := call(ctx, request)
		if !errors.Is(err, tree.ErrPendingReplayed) {
			return response, err
		}
	}
}
