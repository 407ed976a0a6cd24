package quantity

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// regularSource has the same value in every stream, 120 times a second.
type regularSource struct{ memorySource }

func (regularSource) Join(_ context.Context, _ []series.StreamID, interval series.Interval, _ time.Duration) iter.Seq2[series.Rows, error] {
	const batchRowCount = 64 << 10
	return func(yield func(series.Rows, error) bool) {
		cells := series.Cells{Values: slices.Repeat([]float64{60}, batchRowCount), Present: slices.Repeat([]bool{true}, batchRowCount)}
		rows := series.Rows{Times: make([]int64, batchRowCount), Columns: []series.Cells{cells}}
		for frame := max(interval.Start, 0) * 120 / 1e9; frame*1e9/120 < interval.End; {
			for row := range rows.Times {
				rows.Times[row], frame = frame*1e9/120, frame+1
			}
			if !yield(rows, nil) {
				return
			}
		}
	}
}

// BenchmarkResampleADay reduces 10.4 million samples to 10 rows a second.
func BenchmarkResampleADay(b *testing.B) {
	rate, err := ParseRate("10")
	require.NoError(b, err)
	reader := Reader{Source: regularSource{}, Resampling: &Resampling{Rate: rate}}
	for b.Loop() {
		rowCount := 0
		for points, err := range reader.ScanPoints(b.Context(), FromStream(series.Named("frequency")), series.Interval{End: int64(24 * time.Hour)}) {
			require.NoError(b, err)
			rowCount += len(points.Times)
		}
		require.Equal(b, 864_000, rowCount)
	}
}
