package tree

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// discardingStore accepts uploads without storing them.
type discardingStore struct{ objectstore.Store }

func (discardingStore) Put(context.Context, string, []byte) error { return nil }

// heapSampler measures the live heap in every 512th call of Value. A cursor calls
// that before it decodes a chunk, so the samples do not depend on timing. Other callers
// wait for a sample, which would otherwise count the garbage that they allocate meanwhile.
type heapSampler struct {
	context.Context
	callCount atomic.Int64
	mutex     sync.RWMutex
	peakBytes int
}

func (s *heapSampler) Value(key any) any {
	callCount := s.callCount.Add(1)
	if callCount%512 == 0 {
		s.takeSample()
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.Context.Value(key)
}

func (s *heapSampler) takeSample() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peakBytes = max(s.peakBytes, journaltest.MeasureLiveBytes())
}

// checkHeapGrowth requires operation to succeed with at most maxBytes of additional live heap.
func checkHeapGrowth(t *testing.T, maxBytes int, operation func(context.Context) error) {
	t.Helper()
	sampler, initialBytes := &heapSampler{Context: t.Context()}, journaltest.MeasureLiveBytes()
	if err := operation(sampler); err != nil || sampler.peakBytes == 0 {
		t.Fatalf("operation returned %v with peakBytes=%d, expected nil and a heap sample", err, sampler.peakBytes)
	}
	if actual := sampler.peakBytes - initialBytes; actual > maxBytes {
		t.Errorf("live heap grew by %d bytes, expected at most %d", actual, maxBytes)
	}
}

func TestBufferSizeCoversTheMemoryOfItsFlush(t *testing.T) {
	for name, test := range map[string]struct {
		streamCount, mutationCount int
		mutate                     func(buffer *memtable.Buffer, index int64)
	}{
		"constant stream": {1, 8 << 20, func(buffer *memtable.Buffer, index int64) { buffer.AppendPoint(index, 0) }},
		"deletions": {1, 20_000, func(buffer *memtable.Buffer, index int64) {
			buffer.AppendPoint(index, 0)
			buffer.DeleteInterval(series.Interval{Start: -2*index - 2, End: -2*index - 1})
		}},
		"many streams": {20_000, 1, func(buffer *memtable.Buffer, _ int64) {
			buffer.Describe(series.Named("a"))
			buffer.AppendPoint(0, 0)
		}},
		"many tags": {2000, 1, func(buffer *memtable.Buffer, _ int64) {
			stream := series.Stream{Name: "a", Tags: map[string]string{}}
			for index := range series.MaxTagCount {
				stream.Tags[fmt.Sprint(index)] = "v"
			}
			buffer.Describe(stream)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			initialBytes, sizeBytes := journaltest.MeasureLiveBytes(), 0
			buffers, updates := make([]memtable.Buffer, test.streamCount), make([]RangeUpdate, 256)
			for index := range updates {
				updates[index].Range, updates[index].Deltas = uint32(index), map[series.StreamID][]memtable.Delta{}
			}
			for index := range buffers {
				for mutationIndex := range int64(test.mutationCount) {
					test.mutate(&buffers[index], mutationIndex)
				}
				sizeBytes += buffers[index].SizeBytes()
				updates[index%len(updates)].Deltas[getFleetID(index)] = []memtable.Delta{buffers[index].Take()}
			}
			sampler := &heapSampler{Context: t.Context()}
			if test.streamCount > 1 { // The controller of a server bounds the streams in progress.
				sampler.Context = admission.WithController(t.Context(), admission.NewController(task.System, 2))
			}
			// The first output follows the drafts of a whole stream.
			hooks := FlushHooks{OnProgress: sync.OnceFunc(sampler.takeSample)}
			store := NewStore(discardingStore{}, 0)
			store.Shape.ObjectBytes = 128 << 10 // The objects in progress are apart from the buffer limit.
			_, err := store.FlushWithHooks(sampler, "journal/1", updates, hooks)
			require.NoError(t, err)
			actual := sampler.peakBytes - initialBytes
			require.Less(t, actual, sizeBytes*5/4)
			require.Greater(t, actual, sizeBytes/4)
			runtime.KeepAlive(buffers)
		})
	}
}

func TestUsageOfManyStreamsReadsFewCatalogsWithoutACache(t *testing.T) {
	const streamCount = 4096
	objects := &meteredStore{Store: memory.New()}
	f := newFleet(t, objects, streamCount)
	f.updates = f.updates[:32]
	f.writeFrames(1)
	f.flush()
	store := NewStore(objects, 0)
	indexes := readAllIndexes(t, store)
	objects.storeUsage = storeUsage{}
	getRoots := func(rangeIndex uint32) [][]byte { return [][]byte{f.updates[rangeIndex].Root} }
	usages, err := store.MeasureUsage(t.Context(), indexes, getRoots, func(treewalk.Usage) bool { return false })
	require.NoError(t, err)
	for _, usage := range usages {
		require.Equal(t, usage.Total, usage.Reachable)
	}
	require.Less(t, objects.readCount, streamCount/16)
}
