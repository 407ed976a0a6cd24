package audit

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
)

func TestManyExportsShareEntriesAndHideNoOtherActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 10 * maxExportsPerActor
		recorder := &ExportRecorder{Log: NewLog("db1:8420"), IsPermitted: func() bool { return true }}
		record := func(actor string, index int) {
			recorder.recordRequest(security.Caller{Actor: actor}, "/v1/raw", details{"stream": strconv.Itoa(index)}, nil)
		}
		record("token:busy", -1)
		synctest.Wait()
		require.Equal(t, 1, recorder.Log.CountQueuedEntries(), "the first export is delayed")
		for index := range requestCount {
			record("token:busy", index)
		}
		record("token:other", 7)
		time.Sleep(2 * maxExportDelay)
		synctest.Wait()

		countByActor := map[string]int{}
		for _, entry := range recorder.Log.queue {
			count, _ := strconv.Atoi(entry.Details["request_count"])
			countByActor[entry.Actor] += count
			require.True(t, entry.Actor == "token:busy" || entry.Details["stream"] == "7", "entry=%v", entry)
		}
		require.Equal(t, map[string]int{"token:busy": 1 + requestCount, "token:other": 1}, countByActor)
		require.Len(t, recorder.Log.queue, maxExportsPerActor+3)
	})
}
