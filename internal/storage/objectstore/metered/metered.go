// Package metered exports the requests of an object store as Prometheus metrics.
package metered

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

var (
	labelNames = []string{"store", "operation"}

	requestCounts = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_object_store_requests_total",
		Help: "Finished requests to an object store. A request counts once, with its retries and hedged attempts."}, labelNames)
	errorCounts = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_object_store_errors_total",
		Help: "Requests that failed or timed out after their retries. A missing or existing object is no error, nor is a cancellation."}, labelNames)
	byteCounts = promauto.NewCounterVec(prometheus.CounterOpts{Name: "phasordb_object_store_bytes_total",
		Help: "Bytes of objects that successful requests have read or written."}, labelNames)
	durations = promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "phasordb_object_store_request_duration_seconds",
		Help: "The time from a request to its result.", Buckets: prometheus.ExponentialBuckets(0.001, 2.5, 12)}, labelNames)
)

// meter has the series of one store and operation.
type meter struct {
	requests, errors, bytes prometheus.Counter
	duration                prometheus.Observer
}

func newMeter(labels ...string) meter {
	return meter{
		requests: requestCounts.WithLabelValues(labels...), errors: errorCounts.WithLabelValues(labels...),
		bytes: byteCounts.WithLabelValues(labels...), duration: durations.WithLabelValues(labels...),
	}
}

func (m meter) recordRequest(duration time.Duration, byteCount int, err error) {
	m.requests.Inc()
	m.duration.Observe(duration.Seconds())
	if err == nil {
		m.bytes.Add(float64(byteCount))
	} else if !objectstore.IsAnswer(err) && !errors.Is(err, context.Canceled) {
		m.errors.Inc()
	}
}

type store struct {
	objects                 objectstore.Store
	put, read, list, delete meter
}

// Wrap returns objects, with its requests counted under the label store=storeName.
func Wrap(objects objectstore.Store, storeName string) objectstore.Store {
	return &store{
		objects: objects, put: newMeter(storeName, "put"), read: newMeter(storeName, "read"),
		list: newMeter(storeName, "list"), delete: newMeter(storeName, "delete"),
	}
}

func (s *store) Put(ctx context.Context, name string, data []byte) error {
	startTime := time.Now()
	err := s.objects.Put(ctx, name, data)
	s.put.recordRequest(time.Since(startTime), len(data), err)
	return err
}

func (s *store) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	startTime := time.Now()
	err := s.objects.PutIfAbsent(ctx, name, data)
	s.put.recordRequest(time.Since(startTime), len(data), err)
	return err
}

func (s *store) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	startTime := time.Now()
	data, err := s.objects.ReadAt(ctx, name, offset, length)
	s.read.recordRequest(time.Since(startTime), len(data), err)
	return data, err
}

// List counts a whole listing as one request, without the time that its consumer takes.
func (s *store) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		var duration time.Duration
		var failure error
		resumeTime := time.Now()
		defer func() { s.list.recordRequest(duration+time.Since(resumeTime), 0, failure) }()
		for info, err := range s.objects.List(ctx, prefix) {
			duration, failure = duration+time.Since(resumeTime), err
			shouldContinue := yield(info, err)
			if resumeTime = time.Now(); !shouldContinue {
				return
			}
		}
	}
}

func (s *store) Delete(ctx context.Context, names []string) error {
	startTime := time.Now()
	err := s.objects.Delete(ctx, names)
	s.delete.recordRequest(time.Since(startTime), 0, err)
	return err
}
