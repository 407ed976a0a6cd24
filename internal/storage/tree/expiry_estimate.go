package tree

import (
	"context"
	"slices"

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

// maxEstimatedStreams bounds the streams whose nodes are in memory together.
const maxEstimatedStreams = 512

// EstimateExpiry returns the streams of a root that have data before their cutoffs. It reads three paths of each stream, and no leaf.
func (s *Store) EstimateExpiry(ctx context.Context, encodedRoot []byte, getCutoffs func(series.Stream) Cutoffs) (results []series.ExpiringStream, _ error) {
	_, streams, err := s.listExpiringStreams(ctx, encodedRoot, getCutoffs)
	if err != nil {
		return nil, err
	}
	for group := range slices.Chunk(streams, maxEstimatedStreams) {
		var paths []*measuredPath
		for _, stream := range group {
			paths = append(paths, &measuredPath{entries: stream.stored.Tops, end: stream.PointsBefore},
				&measuredPath{entries: stream.stored.Tops, end: stream.StatisticsBefore},
				&measuredPath{entries: stream.stored.Expiry.GetRollups(), end: stream.StatisticsBefore})
		}
		if err := measurePaths(s.NewLoader(ctx), slices.Clone(paths)); err != nil {
			return nil, err
		}
		for index, stream := range group {
			estimate := stream.estimateExpiry(paths[3*index], paths[3*index+1], paths[3*index+2])
			results = append(results, series.ExpiringStream{Stream: series.Stream{ID: stream.ID, Name: stream.Name}, ExpiryEstimate: estimate})
		}
	}
	return results, nil
}

// estimateExpiry takes the points before PointsBefore, and the points and the rollups before StatisticsBefore.
func (s *expiringStream) estimateExpiry(points, olderPoints, rollups *measuredPath) series.ExpiryEstimate {
	estimate := series.ExpiryEstimate{PointCount: points.pointCount, PointBytes: points.sizeBytes, DeletedStatisticsBytes: rollups.sizeBytes}
	if s.Width == 0 || estimate.PointCount == 0 {
		return estimate
	}
	tops := s.stored.Tops
	first, last := max(tops[0].First, s.StatisticsBefore), min(tops[len(tops)-1].Last, s.PointsBefore)
	rollupCount, rollupBytes := min(points.pointCount-olderPoints.pointCount, uint64(max(last, first)-first)/uint64(s.Width)+1), uint64(typicalRollupBytes)
	if angle.InferFullTurn(s.Stream) != 0 {
		rollupBytes = typicalAngleRollupBytes
	}
	estimate.AddedStatisticsBytes = rollupCount * rollupBytes
	return estimate
}

// measuredPath counts the points of the leaves that start before end. It extrapolates their size from the last bottom node of those.
type measuredPath struct {
	// entries is the next level.
	entries               []treeformat.Entry
	end                   int64
	pointCount, sizeBytes uint64
}

// measureLevel returns the node whose children are the next level, or nil at the end of the path.
func (p *measuredPath) measureLevel() (last *treeformat.Entry) {
	var sampleCount, sampleBytes uint64
	for index := 0; index < len(p.entries) && p.entries[index].First < p.end; index++ {
		last = &p.entries[index]
		sampleCount, sampleBytes = sampleCount+last.Count, sampleBytes+uint64(last.Length)
	}
	if last == nil {
		return nil
	}
	if p.pointCount += sampleCount; last.Height == 0 {
		p.sizeBytes = uint64(float64(p.pointCount) * float64(sampleBytes) / float64(sampleCount))
		return nil
	}
	p.pointCount -= last.Count
	return last
}

// measurePaths descends all of paths together, so that the nodes of one level share requests. It modifies the slice.
func measurePaths(loader *treeload.Loader, paths []*measuredPath) (err error) {
	for len(paths) > 0 && err == nil {
		var loads []treeload.EntryLoad
		paths = slices.DeleteFunc(paths, func(path *measuredPath) bool {
			node := path.measureLevel()
			if node != nil {
				loads = append(loads, treeload.EntryLoad{Entry: node, Interval: series.AllTime})
			}
			return node == nil
		})
		err = loader.LoadMany(loads)
		for index := 0; index < len(loads) && err == nil; index++ {
			if paths[index].entries = loads[index].Children; paths[index].entries == nil { // This reports the damage.
				paths[index].entries, err = loader.LoadChildren(loads[index].Entry)
			}
		}
	}
	return err
}
