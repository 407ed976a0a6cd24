package treewalk

import (
	"context"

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

// CountContent returns the numbers of streams and points in roots. The catalogs of one flush share a request.
func (s *Walker) CountContent(ctx context.Context, roots [][]byte) (content series.SnapshotCost, _ error) {
	var catalogs []*treeformat.Pointer
	for _, encoded := range roots {
		root, err := treeformat.ParseRoot(encoded)
		if err != nil {
			return content, err
		}
		if root.Catalog.IsStored() {
			catalogs = append(catalogs, &root.Catalog)
		}
	}
	addCatalog := func(_ int, data []byte) error {
		streams, _, err := treeformat.ParseCatalog(data)
		content.Add(streams.CountContent())
		return err
	}
	var damage error
	if err := s.scanCatalogs(ctx, catalogs, addCatalog, func(_ int, err error) { damage = err }); err != nil {
		return content, err
	}
	return content, damage
}

// EstimateDifference estimates the sum of the bytes that roots[i] reaches and bases[i] does not. It measures up to
// sampleCount ranges with deletions and as many others, so that one large deletion is neither missed nor multiplied.
func (s *Walker) EstimateDifference(ctx context.Context, roots, bases [][]byte, sampleCount int) (sizeBytes uint64, _ error) {
	kinds := make([]differenceKind, len(roots))
	err := admission.RunBulk(ctx, len(roots), func(ctx context.Context, index int) (err error) {
		kinds[index], err = s.classifyDifference(ctx, roots[index], bases[index])
		return err
	})
	if err != nil {
		return 0, err
	}
	samples := selectRangeSamples(kinds, sampleCount)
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
func (s *Walker) classifyDifference(ctx context.Context, encodedRoot, encodedBase []byte) (differenceKind, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil || !root.Catalog.IsStored() {
		return noDifference, err
	}
	base, stored, err := s.LoadRoot(ctx, encodedBase)
	if err != nil {
		return differenceWithDeletions, ignoreDamage(err)
	}
	if base.Catalog == root.Catalog {
		return noDifference, nil
	}
	if stored.History.Horizon > root.Version {
		return differenceWithDeletions, nil
	}
	for _, deletions := range stored.History.Deletions {
		if deletions.GetNewestVersion() > root.Version {
			return differenceWithDeletions, nil
		}
	}
	return differenceWithoutDeletions, nil
}

// rangeSample is a range that stands for weight ranges.
type rangeSample struct {
	index  int
	weight float64
}

// selectRangeSamples returns up to maxCount evenly spaced ranges of each kind that has a difference.
func selectRangeSamples(kinds []differenceKind, maxCount int) (samples []rangeSample) {
	var indexesByKind [differenceKindCount][]int
	for index, kind := range kinds {
		indexesByKind[kind] = append(indexesByKind[kind], index)
	}
	for _, indexes := range indexesByKind[noDifference+1:] {
		count := min(len(indexes), maxCount)
		for sampleIndex := range count {
			samples = append(samples, rangeSample{indexes[sampleIndex*len(indexes)/count], float64(len(indexes)) / float64(count)})
		}
	}
	return samples
}
