package tree

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/series"
)

var (
	historyURL  = flag.String("history-store", "", "object store URL for BenchmarkHistory, which leaves 17 MB there for each day")
	historyDays = flag.Int("history-days", 730, "days that BenchmarkHistory loads into an empty store")
)

const historyRootName = "history-root"

// writeBehindStore lets sequential flushes run without waiting for their
// uploads. It drops what the garbage collector would delete: hints, and the
// short-lived objects of all but the last flushes.
type writeBehindStore struct {
	objectstore.Store
	uploads errgroup.Group
	mutex   sync.Mutex
	recent  map[string][]byte
	order   []string
	bytes   int
}

func (w *writeBehindStore) Put(_ context.Context, name string, data []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !strings.HasPrefix(name, HintPrefix) {
		w.recent[name], w.order = bytes.Clone(data), append(w.order, name)
	}
	return nil
}

func (w *writeBehindStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	w.mutex.Lock()
	data, found := w.recent[name]
	w.mutex.Unlock()
	if found {
		return data[offset:][:length], nil
	}
	return w.Store.ReadAt(ctx, name, offset, length)
}

// upload starts the uploads of all but keptCount objects. It is not called during a flush.
func (w *writeBehindStore) upload(ctx context.Context, keptCount int) {
	for ; len(w.order) > keptCount; w.order = w.order[1:] {
		name := w.order[0]
		w.uploads.Go(func() (err error) {
			w.mutex.Lock()
			data := w.recent[name]
			w.mutex.Unlock()
			isLongLived := strings.HasSuffix(name, "-0")
			if isLongLived || keptCount == 0 {
				err = w.Store.Put(ctx, name, data)
			}
			w.mutex.Lock()
			defer w.mutex.Unlock()
			if delete(w.recent, name); isLongLived {
				w.bytes += len(data)
			}
			return err
		})
	}
}

// loadHistory writes one stream in 5-minute flushes, and stores its root.
func loadHistory(b *testing.B, objects objectstore.Store) {
	staging := &writeBehindStore{Store: objects, recent: map[string][]byte{}}
	staging.uploads.SetLimit(16)
	metered := &meteredStore{Store: staging}
	f := newFleet(b, metered, 1)
	for range 10 {
		var flushTime time.Duration
		flushCount := *historyDays * 288 / 10
		metered.storeUsage = storeUsage{}
		for range flushCount {
			f.writeFrames(framesPerFlush)
			start := time.Now()
			f.flush()
			flushTime += time.Since(start)
			staging.upload(b.Context(), 16)
			f.values[0] += (200 - f.values[0]) / 8 // Keeps the walk within one float32 exponent.
		}
		fmt.Printf("%d points: %v, %.2f reads and %d bytes for each flush\n", f.frame, flushTime/time.Duration(flushCount),
			float64(metered.readCount)/float64(flushCount), metered.putBytes/flushCount)
	}
	staging.upload(b.Context(), 0)
	if err := staging.uploads.Wait(); err != nil {
		b.Fatal(err)
	}
	fmt.Printf("%d bytes kept, %.4f for each point\n", staging.bytes, float64(staging.bytes)/float64(f.frame))
	if err := objects.Put(b.Context(), historyRootName, f.updates[0].Root); err != nil {
		b.Fatal(err)
	}
}

func findHistoryRoot(b *testing.B, objects objectstore.Store) (root []byte) {
	for info, err := range objects.List(b.Context(), historyRootName) {
		if err == nil {
			root, err = objects.ReadAt(b.Context(), info.Name, 0, int(info.Size))
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	return root
}

// BenchmarkHistory zooms from the whole history to two points, in steps of 4 or
// 16. A cold query has an empty cache; the server's own caches are not reset.
func BenchmarkHistory(b *testing.B) {
	if *historyURL == "" {
		b.Skip("-history-store is not set")
	}
	backend, err := backends.Open(b.Context(), *historyURL)
	if err != nil {
		b.Fatal(err)
	}
	if findHistoryRoot(b, backend) == nil {
		loadHistory(b, backend)
	}
	root, objects := findHistoryRoot(b, backend), &meteredStore{Store: backend}
	frameCount := *historyDays * 288 / 10 * 10 * framesPerFlush
	for _, exponent := range []int{45, 43, 41, 39, 37, 35, 33, 29, 25, 21, 13} {
		interval := series.Interval{Start: baseTime, End: getFrameTime(frameCount)}
		if span := int64(2000) << exponent; span < interval.End-interval.Start {
			interval.Start = (interval.Start + (interval.End-interval.Start-span)/3) >> exponent << exponent
			interval.End = interval.Start + span
		}
		countFramesBefore := func(time int64) uint64 { return uint64(((time-baseTime)*3 + 24_999_999) / 25_000_000) }
		expectedCount := countFramesBefore(interval.End) - countFramesBefore(interval.Start)
		for _, cache := range []string{"cold", "warm"} {
			b.Run(fmt.Sprintf("exponent=%d/%s", exponent, cache), func(b *testing.B) {
				var store *Store
				var durations []time.Duration
				runQuery := func() {
					if store == nil || cache == "cold" {
						store = NewStore(objects, 64<<20)
					}
					start, count := time.Now(), uint64(0)
					objects.storeUsage = storeUsage{}
					err := emitAlignedWindows(b.Context(), openFleetStream(b, store, root), interval, exponent, func(window series.Window) error {
						count += window.Count
						return nil
					})
					if durations = append(durations, time.Since(start)); err != nil || count != expectedCount {
						b.Fatalf("windows hold %d points with error %v, expected %d", count, err, expectedCount)
					}
				}
				if cache == "warm" {
					runQuery()
					durations = nil
				}
				for b.Loop() {
					runQuery()
				}
				b.ReportMetric(slices.Max(durations).Seconds()*1000, "worst-ms")
				b.ReportMetric(float64(objects.readCount), "reads")
				b.ReportMetric(float64(objects.readBytes)/1e6, "MB-read")
			})
		}
	}
}
