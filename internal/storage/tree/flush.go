package tree

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/series"
)

// A flush waits for many reads at once, but computes on few cores, because it
// runs beside live ingest.
const (
	maxConcurrentRanges  = 32
	maxConcurrentStreams = 64
	maxFlushCores        = 4
)

const announceTimeout = 5 * time.Second

// RangeUpdate is the input of Flush for one range.
type RangeUpdate struct {
	RangeState
	Range           uint32
	Epoch, Sequence uint64 // The position that the new root records.
	Maintenance
}

// Maintenance is work that a flush does on every stream of a range, with or
// without deltas. The zero value is none.
type Maintenance struct {
	// ExpireBefore, if not nil, deletes all earlier points after the deltas are applied.
	ExpireBefore *int64
	Relocation   *Relocation
	// DropsDamage gives up everything that VerifyRange reports. The update must have no deltas.
	DropsDamage bool
}

// DamageError holds, by range index, the series.CodeDataLoss error of each
// range that a flush left out. It is not empty.
type DamageError map[uint32]error

func (e DamageError) Error() string {
	return fmt.Sprintf("flush of %d ranges needs damaged data: %v", len(e), e.Unwrap())
}

// Unwrap returns the error of the lowest range index.
func (e DamageError) Unwrap() error { return e[slices.Min(slices.Collect(maps.Keys(e)))] }

// flush is the state that the ranges of one Flush call share.
type flush struct {
	store        *Store
	ctx          context.Context
	uploader     *uploader
	garbage      garbageHints
	streamTokens chan struct{}
	cpuTokens    chan struct{}
}

// Flush applies the deltas of each update to its root, and returns the new
// roots once all that they reference is durable. The old roots stay valid.
//
// It writes the objects objectPrefix-0, objectPrefix-1, ... and
// HintPrefix+objectPrefix, or none if nothing changes. An objectPrefix must
// never be used twice, even after an error.
//
// With a DamageError, the roots of the ranges that it does not name are valid.
func (s *Store) Flush(ctx context.Context, objectPrefix string, updates []RangeUpdate) (roots [][]byte, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	output := &uploader{objects: s.objects, prefix: objectPrefix, objectBytes: s.shape.objectBytes,
		ctx: ctx, cancel: cancel, freeBuffers: make(chan []byte, maxConcurrentUploads)}
	output.uploads.SetLimit(maxConcurrentUploads)
	for index := range updates {
		for _, deltas := range updates[index].Deltas {
			for _, delta := range deltas {
				output.expectedBytes += delta.SizeBytes()
			}
		}
	}
	f := &flush{store: s, ctx: ctx, uploader: output, streamTokens: make(chan struct{}, maxConcurrentStreams),
		cpuTokens: make(chan struct{}, min(maxFlushCores, (runtime.GOMAXPROCS(0)+1)/2))}
	roots = make([][]byte, len(updates))
	failures := make([]error, len(updates))
	var ranges errgroup.Group
	ranges.SetLimit(maxConcurrentRanges)
	for index := 0; index < len(updates) && ctx.Err() == nil; index++ {
		ranges.Go(func() (err error) {
			if roots[index], err = f.flushRange(updates[index]); err != nil {
				if failures[index] = err; !series.HasCode(err, series.CodeDataLoss) {
					cancel(err)
				}
			}
			return nil
		})
	}
	_ = ranges.Wait() // Errors are in failures.
	if damage := collectDamage(updates, failures); len(damage) > 0 {
		if err = damage; len(damage) == len(updates) {
			cancel(err)
		}
	}
	if ctx.Err() == nil {
		f.uploadRemainder()
	}
	_ = output.uploads.Wait()
	if ctx.Err() != nil {
		if len(output.names) > 0 {
			go s.announceOrphans(context.WithoutCancel(ctx), objectPrefix)
		}
		return nil, context.Cause(ctx)
	}
	return roots, err
}

func collectDamage(updates []RangeUpdate, failures []error) DamageError {
	damage := DamageError{}
	for index, err := range failures {
		if series.HasCode(err, series.CodeDataLoss) {
			damage[updates[index].Range] = err
		}
	}
	return damage
}

// announceOrphans writes the empty hints of a failed flush again. If the node
// was paused and fenced, the collector may have processed them before the last upload.
func (s *Store) announceOrphans(ctx context.Context, objectPrefix string) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	_ = s.objects.Put(ctx, HintPrefix+objectPrefix, encodeHints(nil)) // The collector's sweep is the fallback.
}

func (f *flush) uploadRemainder() {
	for kind := range f.uploader.open {
		f.uploader.closeObject(&f.uploader.open[kind])
	}
	for _, name := range f.uploader.names {
		f.garbage.addObject(name) // The caller may fail to commit the new roots.
	}
	if !f.garbage.isEmpty() {
		f.uploader.startUpload(HintPrefix+f.uploader.prefix, encodeHints(&f.garbage))
	}
}
