package tree

import (
	"context"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// These are the sizes of a rollup of float32 measurements. BenchmarkRollups measures them.
const (
	typicalRollupBytes      = 14
	typicalAngleRollupBytes = 29
)

// EstimateExpiry returns the streams of a root that have data before their cutoffs. It reads two paths of each tree, and no leaf.
func (s *Store) EstimateExpiry(ctx context.Context, encodedRoot []byte, getCutoffs func(series.Stream) Cutoffs) ([]series.ExpiringStream, error) {
	_, streams, err := s.listExpiringStreams(ctx, encodedRoot, getCutoffs)
	if err != nil {
		return nil, err
	}
	results := make([]series.ExpiringStream, len(streams))
	return results, s.Executor.ForEach(len(streams), maxConcurrentStreams, func(index int) (err error) {
		results[index].Stream = series.Stream{ID: streams[index].ID, Name: streams[index].Name}
		results[index].ExpiryEstimate, err = streams[index].estimateExpiry(s.NewLoader(ctx))
		return err
	})
}

func (s *expiringStream) estimateExpiry(loader *treeload.Loader) (estimate series.ExpiryEstimate, err error) {
	tops := s.stored.Tops
	if estimate.PointCount, estimate.PointBytes, err = measureBefore(loader, tops, s.PointsBefore); err != nil {
		return estimate, err
	}
	if _, estimate.DeletedStatisticsBytes, err = measureBefore(loader, s.stored.Expiry.GetRollups(), s.StatisticsBefore); err != nil {
		return estimate, err
	}
	if s.Width == 0 || estimate.PointCount == 0 {
		return estimate, nil
	}
	olderCount, _, err := measureBefore(loader, tops, s.StatisticsBefore)
	first, last := max(tops[0].First, s.StatisticsBefore), min(tops[len(tops)-1].Last, s.PointsBefore)
	rollupCount, rollupBytes := min(estimate.PointCount-olderCount, uint64(max(last, first)-first)/uint64(s.Width)+1), uint64(typicalRollupBytes)
	if angle.InferFullTurn(s.Stream) != 0 {
		rollupBytes = typicalAngleRollupBytes
	}
	estimate.AddedStatisticsBytes = rollupCount * rollupBytes
	return estimate, err
}

// measureBefore counts the points of the leaves that start before end. It extrapolates their size from the last bottom node of those.
func measureBefore(loader *treeload.Loader, entries []treeformat.Entry, end int64) (pointCount, sizeBytes uint64, err error) {
	for hasDataBefore(entries, end) {
		var last *treeformat.Entry
		var sampleCount, sampleBytes uint64
		for index := 0; index < len(entries) && entries[index].First < end; index++ {
			last = &entries[index]
			sampleCount, sampleBytes = sampleCount+last.Count, sampleBytes+uint64(last.Length)
		}
		if pointCount += sampleCount; last.Height == 0 {
			return pointCount, uint64(float64(pointCount) * float64(sampleBytes) / float64(sampleCount)), nil
		}
		pointCount -= last.Count
		if entries, err = loader.LoadChildren(last); err != nil {
			return 0, 0, err
		}
	}
	return 0, 0, nil
}
