package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
)

var streamDeletion = &pb.Mutation{Kind: pb.Mutation_KIND_DELETE_STREAM}

func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

func startAuthorizer(t *testing.T, sink Sink) *WriteAuthorizer {
	log := NewLog("db1:8420")
	log.SetSink(sink)
	go log.Run(t.Context())
	return &WriteAuthorizer{Log: log, Caller: security.Caller{Actor: "token:operator"}}
}

// makeBubbleContext has a controller of its own, because that of the process has timers outside the bubble.
func makeBubbleContext(t *testing.T) context.Context {
	return admission.WithController(t.Context(), admission.NewController(task.System, 2))
}

func makeStreams(name string) []*pb.Stream { return []*pb.Stream{pb.NewStream(series.Named(name))} }

func TestEntriesOfAnOutageAreStoredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := memory.New()
		var attemptCount atomic.Int64
		authorizer := startAuthorizer(t, func(ctx context.Context, entries []series.AuditEntry) error {
			err := storeEntries(ctx, objects, entries)
			if attemptCount.Add(1) <= 2 {
				<-ctx.Done() // The response is lost.
			}
			return errors.Join(err, ctx.Err())
		})
		startedAt := time.Now()
		for _, name := range []string{"a", "b", "c"} {
			require.NoError(t, authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams(name)))
		}
		for range 3 {
			require.Error(t, authorizer.WaitUntilRecorded(t.Context()))
		}
		require.Equal(t, maxStoreWait, time.Since(startedAt), "only the first deletion of an outage waits")
		time.Sleep(time.Minute)
		require.NoError(t, authorizer.WaitUntilRecorded(t.Context()))
		entries, err := readEntries(makeBubbleContext(t), objects, series.AuditFilter{})
		require.NoError(t, err)
		require.Len(t, entries, 3)
		require.Equal(t, "c", entries[2].Details["stream"])
	})
}

func TestFullQueueRefusesMutations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authorizer := startAuthorizer(t, func(context.Context, []series.AuditEntry) error { return errors.New("outage") })
		large := details{"text": strings.Repeat("a", maxQueueBytes)}
		require.NoError(t, authorizer.Log.addEntries(t.Context(), series.AuditEntry{}, large))
		require.True(t, series.HasCode(authorizer.RecordMutation(t.Context(), streamDeletion, makeStreams("a")), series.CodeUnavailable))
		require.Equal(t, 1, authorizer.Log.CountQueuedEntries())
	})
}

func TestManyRefusalsAreCountedInFewEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := memory.New()
		log := startAuthorizer(t, func(ctx context.Context, entries []series.AuditEntry) error {
			return storeEntries(ctx, objects, entries)
		}).Log
		const refusalCount = 20_000
		for index := range refusalCount {
			caller := security.Caller{Actor: security.Anonymous, Address: fmt.Sprintf("host-%d:1", index)}
			log.RecordRefusal(caller, strings.Repeat("\xff/", 1000), errors.New("no token"))
		}
		time.Sleep(2 * minRefusalWindow)
		entries, err := readEntries(makeBubbleContext(t), objects, series.AuditFilter{})
		require.NoError(t, err)
		require.Len(t, entries, maxRefusalsPerWindow+1)
		require.Equal(t, strings.Repeat("?/", maxTextLength/2), entries[0].Details["request"])
		require.Equal(t, fmt.Sprint(refusalCount-maxRefusalsPerWindow), entries[maxRefusalsPerWindow].Details["omitted_count"])
	})
}

func TestPagesCoverOverlappingObjectsAndDamageIsReported(t *testing.T) {
	objects := memory.New()
	const objectCount = 3 * maxConcurrentReads
	for index := range int64(objectCount) {
		entries := []series.AuditEntry{{Time: index, Action: series.AuditAttest}, {Time: objectCount + index, Action: series.AuditAttest}}
		require.NoError(t, storeEntries(t.Context(), objects, entries))
	}
	filter := series.AuditFilter{Interval: &series.Interval{End: 2 * objectCount}, Limit: 48}
	for ; filter.Interval.End > 0; filter.Interval.End -= int64(filter.Limit) {
		entries, err := readEntries(t.Context(), objects, filter)
		require.NoError(t, err)
		require.Len(t, entries, filter.Limit)
		for index, entry := range entries {
			require.Equal(t, filter.Interval.End-int64(filter.Limit-index), entry.Time)
		}
	}
	stored, err := listObjects(t.Context(), objects, series.AuditFilter{})
	require.NoError(t, err)
	require.NoError(t, objects.Put(t.Context(), stored[0].Name, []byte("[]")))
	_, err = readEntries(t.Context(), objects, series.AuditFilter{})
	require.True(t, series.HasCode(err, series.CodeDataLoss), err)
}
