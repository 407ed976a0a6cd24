package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

const storeLatency = 20 * time.Millisecond

// exportFixture is a recorder whose object store takes storeLatency. It needs synctest.
type exportFixture struct {
	*ExportRecorder
	t           *testing.T
	objects     *memory.Store
	isDown      atomic.Bool
	objectCount atomic.Int64
}

func newExportFixture(t *testing.T) *exportFixture {
	f := &exportFixture{ExportRecorder: &ExportRecorder{Log: NewLog("db1:8420"), IsPermitted: func() bool { return true }}, t: t, objects: memory.New()}
	f.Log.SetSink(func(ctx context.Context, entries []series.AuditEntry) error {
		if time.Sleep(storeLatency); f.isDown.Load() {
			return errors.New("the object store is down")
		}
		f.objectCount.Add(1)
		return storeEntries(ctx, f.objects, entries)
	})
	go f.Log.Run(t.Context())
	t.Cleanup(func() { time.Sleep(time.Second) })
	return f
}

func (f *exportFixture) readStream(actor, name string, start int) {
	f.recordExport(f.t.Context(), export{caller: security.Caller{Actor: actor}, request: "/v1/raw",
		parameters: details{"stream": name, "start": strconv.Itoa(start)}, ids: []series.StreamID{series.IDFromName(name)}})
}

// listStored returns what would survive a kill of the server.
func (f *exportFixture) listStored(filter series.AuditFilter) []series.AuditEntry {
	filter.Limit = series.MaxAuditLimit
	entries, err := readEntries(f.t.Context(), f.objects, filter)
	require.NoError(f.t, err)
	return entries
}

func (f *exportFixture) countStoredRequests(actor string) (total int) {
	for _, entry := range f.listStored(series.AuditFilter{Actor: actor}) {
		count, _ := strconv.Atoi(entry.Details["request_count"])
		total += count
	}
	return total
}

func selectStream(name string) series.AuditFilter {
	return series.AuditFilter{Stream: series.IDFromName(name), StreamName: name}
}

func TestManyExportsShareEntriesAndHideNoOtherActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 10 * maxExportsPerActor
		f := newExportFixture(t)
		for index := range requestCount {
			f.readStream("token:busy", strconv.Itoa(index), 0)
		}
		f.readStream("token:other", "7", 0)
		require.Equal(t, "7", f.listStored(series.AuditFilter{Actor: "token:other"})[0].Details["stream"])
		time.Sleep(2 * exportFlushInterval)
		require.Equal(t, requestCount, f.countStoredRequests("token:busy"))
		require.Equal(t, 1, f.countStoredRequests("token:other"))
		require.Less(t, len(f.listStored(series.AuditFilter{})), firstReadBurst+maxExportsPerActor+2*repeatedReadBurst+2)
		require.Len(t, f.listStored(selectStream(strconv.Itoa(requestCount-1))), 1, "the shared entry lists its streams")
	})
}

func TestFirstReadOfAStreamIsStoredBeforeItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExportFixture(t)
		for second := range 600 {
			f.readStream("token:dashboard", "polled", second)
			time.Sleep(time.Second)
		}
		// Each of up to 11 minutes has one flush of up to two objects, and one entry that is queued at once.
		require.LessOrEqual(t, f.objectCount.Load(), int64(1+repeatedReadBurst+3*11), "repetitions share objects")
		startedAt := time.Now()
		f.readStream("token:dashboard", "polled", 0)
		require.Zero(t, time.Since(startedAt), "a repetition does not wait")

		f.readStream("token:dashboard", "secret", 0)
		require.Len(t, f.listStored(selectStream("secret")), 1)
		f.readStream("token:analyst", "polled", 0)
		require.Equal(t, 1, f.countStoredRequests("token:analyst"))
	})
}

func TestReadsContinueWhileTheObjectStoreIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExportFixture(t)
		f.isDown.Store(true)
		startedAt := time.Now()
		for index := range 100 {
			f.readStream("token:analyst", strconv.Itoa(index), 0)
		}
		require.LessOrEqual(t, time.Since(startedAt), maxStoreWait+maxExportWait)
		f.isDown.Store(false)
		time.Sleep(2 * retryDelay)
		require.Equal(t, 100, f.countStoredRequests("token:analyst"))
	})
}

func TestExportsAfterTheStopAreStoredBeforeTheirReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newExportFixture(t)
		for range 100 {
			f.readStream("token:analyst", "a", 0)
		}
		f.Stop()
		for count := 100; count < 110; count++ {
			require.Equal(t, count, f.countStoredRequests("token:analyst"))
			f.readStream("token:analyst", "a", 0)
		}
	})
}

func TestStreamFilterFindsEveryExportOfTheStream(t *testing.T) {
	var others []string
	for index := range 100 {
		others = append(others, fmt.Sprint("stream=other/", index))
	}
	for target, isExpected := range map[string]bool{
		"/v1/raw?id=" + series.IDFromName("grid/V").String():           true,
		"/v1/join?" + strings.Join(others, "&") + "&stream=grid/V":     true,
		"/v1/join?" + strings.Join(others, "&") + "&stream=grid/Value": false,
		"/v1/subscribe?prefix=grid/":                                   true,
		"/v1/subscribe?tag=unit=V":                                     true,
		"/v1/subscribe?prefix=other/":                                  false,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newExportFixture(t)
			request := httptest.NewRequestWithContext(security.WithCaller(t.Context(), security.Caller{Actor: "token:a"}), http.MethodGet, target, nil)
			f.WrapAPI(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				require.NoError(t, request.ParseForm())
				response.WriteHeader(http.StatusOK)
			})).ServeHTTP(httptest.NewRecorder(), request)
			entries := f.listStored(selectStream("grid/V"))
			require.Equal(t, isExpected, len(entries) == 1, "%.60s", target)
			if isExpected {
				require.LessOrEqual(t, len(entries[0].Details["stream_id"]), maxTextLength)
			}
		})
	}
}

func (f *exportFixture) readFleet(actor string, ids []series.StreamID, start int) {
	f.recordExport(f.t.Context(), export{caller: security.Caller{Actor: actor}, request: "/v1/nearest",
		parameters: details{"prefix": "grid/", "time": strconv.Itoa(start)}, ids: ids})
}

func listFleetIDs(streamCount int) (ids []series.StreamID) {
	for index := range streamCount {
		ids = append(ids, series.IDFromName(fmt.Sprint("grid/", index)))
	}
	return ids
}

func TestFleetQueriesOfOneActorShareAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1 + repeatedReadBurst + 10
		f, ids := newExportFixture(t), listFleetIDs(maxStreamsPerActor)
		for start := range requestCount {
			f.readFleet("token:dashboard", ids, start)
			time.Sleep(2 * storeLatency)
		}
		f.mutex.Lock()
		pendingCount := f.streamCount
		f.mutex.Unlock()
		require.Equal(t, 2*len(ids), pendingCount)
		time.Sleep(exportFlushInterval)
		require.Equal(t, requestCount, f.countStoredRequests("token:dashboard"))
	})
}

func TestDelayedStreamsOfOtherActorsHideNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actorCount = maxPendingStreams / maxRecordStreams
		f, ids := newExportFixture(t), listFleetIDs(maxRecordStreams)
		exhaustBursts := func(name string) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			actor := f.getActor(name)
			require.True(t, actor.firstReads.AllowN(time.Now(), firstReadBurst) && actor.repeatedReads.AllowN(time.Now(), repeatedReadBurst))
		}
		for index := range actorCount {
			exhaustBursts(fmt.Sprint("token:dashboard", index))
			f.readFleet(fmt.Sprint("token:dashboard", index), ids, 0)
		}
		exhaustBursts("token:job")
		f.recordExport(t.Context(), export{caller: security.Caller{Actor: "token:job"}, request: "/v1/join",
			parameters: details{"stream": "a truncated list"}, ids: []series.StreamID{series.IDFromName("secret")}})
		f.readStream("token:analyst", "secret", 0)
		require.Equal(t, series.IDFromName("secret").String(), f.listStored(series.AuditFilter{Actor: "token:analyst"})[0].Details["stream_id"])

		time.Sleep(exportFlushInterval + time.Second)
		f.mutex.Lock()
		recordCount := len(f.records)
		f.mutex.Unlock()
		require.Zero(t, recordCount, "one flush queues all records")
		require.Len(t, f.listStored(selectStream("secret")), 2, "the filter includes an entry that lacks its IDs")
	})
}

func TestEveryActionIsAValidFilter(t *testing.T) {
	action, _ := describeCall(&pb.ForgetCollectorRequest{}, nil)
	require.NoError(t, series.AuditFilter{Action: action}.Validate())
}

func TestEntryOfATagUpdateHasLimitedTexts(t *testing.T) {
	stream := series.Stream{Tags: map[string]string{"note": strings.Repeat("x", 1000)}}
	require.Len(t, describeMutation(&pb.Mutation{Kind: pb.Mutation_KIND_UPDATE_TAGS}, stream)["tag:note"], maxTextLength)
}

func TestKnownIssueKilledNodeLosesRepeatedExports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 100
		f := newExportFixture(t)
		for start := range requestCount {
			f.readStream("token:analyst", "a", start)
		}
		time.Sleep(time.Second)
		var err error
		if storedCount := f.countStoredRequests("token:analyst"); storedCount < requestCount {
			err = fmt.Errorf("%d of %d answered exports are stored", storedCount, requestCount)
		}
		expectedfailure.RequireFailure(t, err, "answered exports are stored")
	})
}

func TestFirstReadsBeyondTheRateAreStoredWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, readInterval = 4 * firstReadBurst, 10 * time.Millisecond
		f, startedAt := newExportFixture(t), time.Now()
		readAllStreams := func() {
			for index := range streamCount {
				f.readStream("token:job", strconv.Itoa(index), 0)
				time.Sleep(readInterval)
			}
			time.Sleep(firstReadInterval + 3*storeLatency)
		}
		readAllStreams()
		require.Less(t, time.Since(startedAt), exportFlushInterval)
		require.Equal(t, streamCount, f.countStoredRequests("token:job"))
		require.Len(t, f.listStored(selectStream(strconv.Itoa(streamCount-1))), 1)
		// The log can divide the entries of one second into two objects.
		objectCount := f.objectCount.Load()
		require.LessOrEqual(t, objectCount, int64(firstReadBurst+repeatedReadBurst+2*(time.Since(startedAt)/firstReadInterval)))

		readAllStreams()
		require.LessOrEqual(t, f.objectCount.Load(), objectCount+2*repeatedReadBurst+2, "the second pass has only repetitions")
	})
}
