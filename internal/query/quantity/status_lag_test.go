package quantity

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// laggingSource has a status stream whose latest word gains a millisecond with each request.
type laggingSource struct {
	memorySource
	sampleTime int64
	statusTime *int64
}

func (s laggingSource) Latest(_ context.Context, ids []series.StreamID) ([]*series.Point, error) {
	if ids[0] != series.IDFromName("status") {
		return []*series.Point{{Time: s.sampleTime}}, nil
	}
	*s.statusTime += int64(time.Millisecond)
	return []*series.Point{{Time: *s.statusTime}}, nil
}

func TestLiveScanWaitsForStatusWords(t *testing.T) {
	for lag, expectedWait := range map[time.Duration]time.Duration{3 * time.Millisecond: 2 * statusPollInterval, time.Second: statusTimeout, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			now := start.UnixNano()
			source := laggingSource{newEmptySource(10), now, new(now - int64(lag))}
			source.addStream("V", nil, map[int64]float64{now - 1: 0, now: 60, now + 1: 0}) // The last sample arrives during the query.
			status := source.addStream("status", nil, map[int64]float64{now - 1: 0x8000, now: 0})
			reader, q := Reader{Source: source, StatusMask: BadStatusMask}, parseQuantity(t, source, `"V"`)
			require.NoError(t, reader.WaitForStatusWords(t.Context(), []*Quantity{q}, series.AllTime, ExcludedCounts{status.ID: 1}))
			require.Equal(t, expectedWait, time.Since(start), "lag=%v", lag)
			require.Equal(t, now+1, q.LimitInterval(series.AllTime).End)
			require.Equal(t, []float64{60}, collectColumns(t, reader, series.AllTime, q)[0].Values)
		})
	}
}
