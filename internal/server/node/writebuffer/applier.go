package writebuffer

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
)

// A reader uses one task for each urgentBytesPerWorker of the queue.
const urgentBytesPerWorker = 512 << 10

// maxTransposedSize is the decoded size at which an applier applies a part of the queue.
var maxTransposedSize = record.DecodedSize{PointCount: math.MaxInt64, MemoryBytes: 64 << 20}

// applier regroups mutations by stream, and encodes them into the buffers. It reuses its memory.
type applier struct {
	scheduler  task.Scheduler
	transposer record.Transposer[streamBuffer]
	workers    []record.Applier
	// growthBytes is what the workers have added to the buffers since it was last reset.
	growthBytes atomic.Int64
}

func newApplier(scheduler task.Scheduler, workerCount int) applier {
	worker := record.Applier{AppendOrdinary: (*memtable.Buffer).Append}
	return applier{scheduler: scheduler, workers: slices.Repeat([]record.Applier{worker}, max(workerCount, 1))}
}

func (a *applier) applyAll(pacing context.Context, mutations []Mutation, workerCount int) (streamCount int) {
	workerCount = min(max(workerCount, 1), len(a.workers))
	for len(mutations) > 0 {
		mutations = a.transposePrefix(mutations)
		streamCount = max(streamCount, len(a.transposer.Streams))
		a.applyTransposed(pacing, workerCount)
		a.transposer.Reset()
	}
	return streamCount
}

// transposePrefix adds mutations to the transposer until that is full, and returns the others.
func (a *applier) transposePrefix(mutations []Mutation) []Mutation {
	layouts := map[*Columns]*record.Steps{}
	for index, bound := range mutations {
		if a.transposer.Size().Reaches(maxTransposedSize) {
			return mutations[index:]
		}
		if layouts[bound.Columns] == nil {
			layouts[bound.Columns] = a.transposer.Define(bound.Columns.resolveBuffers())
		}
		if err := a.transposer.Add(layouts[bound.Columns], bound.Mutation); err != nil {
			panic("a validated mutation cannot be applied: " + err.Error())
		}
		if bound.Kind == pb.Mutation_KIND_DELETE_INTERVAL {
			for _, r := range bound.Columns.ranges {
				r.hasDeletion = true
			}
		}
	}
	return nil
}

func (a *applier) applyTransposed(pacing context.Context, workerCount int) {
	if workerCount == 1 {
		a.applyShare(pacing, 0, 1)
		return
	}
	others := task.StartCalls(a.scheduler, workerCount-1, func(index int) struct{} {
		a.applyShare(pacing, index+1, workerCount)
		return struct{}{}
	})
	a.applyShare(pacing, 0, workerCount)
	for range workerCount - 1 {
		others.Next()
	}
}

// applyShare applies the transposed streams of one worker.
func (a *applier) applyShare(pacing context.Context, worker, workerCount int) {
	streams := a.transposer.Streams
	start, end := len(streams)*worker/workerCount, len(streams)*(worker+1)/workerCount
	remaining := streams[start:end]
	// An error only means that pacing has ended.
	_ = admission.RunInClass(pacing, admission.Write, func(ctx context.Context) error {
		remaining = a.applyStreams(ctx, worker, remaining)
		return nil
	})
	a.applyStreams(context.Background(), worker, remaining)
}

// applyStreams returns the streams that remain when ctx ends.
func (a *applier) applyStreams(ctx context.Context, worker int, streams []record.Stream[streamBuffer]) []record.Stream[streamBuffer] {
	var growthBytes int64
	for ; len(streams) > 0 && admission.Yield(ctx) == nil; streams = streams[1:] {
		growthBytes += streams[0].Key.owner.applyStream(&a.workers[worker], streams[0])
	}
	a.growthBytes.Add(growthBytes)
	return streams
}

func (r *Range) applyStream(worker *record.Applier, stream record.Stream[streamBuffer]) (growthBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDiscarded {
		return 0
	}
	buffer := stream.Key.buffer
	previousBytes := buffer.SizeBytes()
	worker.Apply(stream.Sources, buffer)
	growthBytes = int64(buffer.SizeBytes() - previousBytes)
	r.sizeBytes.Add(growthBytes)
	return growthBytes
}
