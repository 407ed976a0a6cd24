package treewalk

import (
	"context"
	"math/bits"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// differenceKind groups the ranges whose differences have similar sizes.
type differenceKind int

const (
	noDifference differenceKind = iota
	differenceWithoutDeletions
	differenceWithDeletions
	differenceKindCount
)

// differenceClass is a kind, and the orders of magnitude of the points in the base's changed subtrees: of all streams, and of the one with the most.
type differenceClass struct {
	kind                       differenceKind
	magnitude, streamMagnitude int
}

// magnitudeBits makes the ranges of one class differ by less than a factor of 4.
const magnitudeBits = 2

// CountContent returns the numbers of streams and points in roots. The catalogs of one flush share a request.
func (s *Walker) CountContent(ctx context.Context, roots [][]byte) (content series.SnapshotCost, _ error) {
	var stored []*treeformat.RangeRoot
	for _, encoded := range roots {
		root, err := treeformat.ParseRoot(encoded)
		if err != nil {
			return content, err
		}
		if root.Catalog.IsStored() {
			stored = append(stored, &root)
		}
	}
	addCatalog := func(_ int, data []byte) error {
		streams, _, err := treeformat.ParseCatalog(data)
		content.Add(streams.CountContent())
		return err
	}
	var damage error
	if err := s.scanCatalogs(ctx, stored, addCatalog, func(_ int, err error) { damage = err }); err != nil {
		return content, err
	}
	return content, damage
}

// EstimateDifference estimates the sum of the bytes that roots[i] reaches and bases[i] does not. It measures about sampleCount ranges with
// deletions and as many others, and at least one of each class, so that one large change is neither missed nor multiplied.
func (s *Walker) EstimateDifference(ctx context.Context, roots, bases [][]byte, sampleCount int) (sizeBytes uint64, _ error) {
	classes := make([]differenceClass, len(roots))
	err := admission.RunBulk(ctx, len(roots), func(ctx context.Context, index int) (err error) {
		classes[index], err = s.classifyDifference(ctx, roots[index], bases[index])
		return err
	})
	if err != nil {
		return 0, err
	}
	samples := selectRangeSamples(classes, sampleCount)
	costs := make([]series.SnapshotCost, len(samples))
	err = admission.RunBulk(ctx, len(samples), func(ctx context.Context, sampleIndex int) (err error) {
		index := samples[sampleIndex].index
		costs[sampleIndex], err = s.MeasureDifference(ctx, roots[index], bases[index])
		return err
	})
	for sampleIndex, sample := range samples {
		sizeBytes += uint64(sample.weight * float64(costs[sampleIndex].SizeBytes))
	}
	return sizeBytes, err
}

// classifyDifference reads only the catalog of the base, which the cache keeps.
func (s *Walker) classifyDifference(ctx context.Context, encodedRoot, encodedBase []byte) (differenceClass, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil || !root.Catalog.IsStored() {
		return differenceClass{}, err
	}
	base, stored, err := s.LoadRoot(ctx, encodedBase)
	if err != nil {
		return differenceClass{kind: differenceWithDeletions}, ignoreDamage(err)
	}
	if base.Catalog == root.Catalog {
		return differenceClass{}, nil
	}
	pointCount, maxStreamPointCount := countChangedPoints(stored.Streams, root.Version)
	class := differenceClass{differenceWithoutDeletions, bits.Len64(pointCount) / magnitudeBits, bits.Len64(maxStreamPointCount) / magnitudeBits}
	if stored.History.Horizon > root.Version {
		class.kind = differenceWithDeletions
	}
	for _, deletions := range stored.History.Deletions {
		if deletions.GetNewestVersion() > root.Version {
			class.kind = differenceWithDeletions
		}
	}
	return class, nil
}

// countChangedPoints counts all points of each top subtree that has a leaf after since.
func countChangedPoints(streams treeformat.Catalog, since treeformat.Version) (pointCount, maxStreamPointCount uint64) {
	for _, stream := range streams {
		var streamPointCount uint64
		for index := range stream.Tops {
			if top := &stream.Tops[index]; top.Versions.Newest > since {
				streamPointCount += top.Count
			}
		}
		pointCount, maxStreamPointCount = pointCount+streamPointCount, max(maxStreamPointCount, streamPointCount)
	}
	return pointCount, maxStreamPointCount
}

// rangeSample is a range that stands for weight ranges.
type rangeSample struct {
	index  int
	weight float64
}

// selectRangeSamples divides sampleCount among the classes of each kind that has a difference, and spaces their samples evenly.
func selectRangeSamples(classes []differenceClass, sampleCount int) (samples []rangeSample) {
	var kindCounts [differenceKindCount]int
	indexesByClass := map[differenceClass][]int{}
	for index, class := range classes {
		kindCounts[class.kind]++
		indexesByClass[class] = append(indexesByClass[class], index)
	}
	for index, class := range classes {
		indexes := indexesByClass[class]
		if class.kind == noDifference || indexes[0] != index {
			continue
		}
		count := min(len(indexes), max(1, sampleCount*len(indexes)/kindCounts[class.kind]))
		for sampleIndex := range count {
			samples = append(samples, rangeSample{indexes[sampleIndex*len(indexes)/count], float64(len(indexes)) / float64(count)})
		}
	}
	return samples
}
