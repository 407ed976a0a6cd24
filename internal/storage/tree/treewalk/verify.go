package treewalk

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// Verification accumulates the results of VerifyRange.
type Verification struct {
	// SkipsLeaves limits the check to nodes, about 3% of the bytes.
	SkipsLeaves bool
	// VerifiedRoot, if not empty, is another root of the range. The check omits the subtrees that it has too.
	VerifiedRoot []byte

	// The counts describe the trees, without the undo log and the deferred mutations.
	StreamCount, PointCount uint64
	ReachableBytes          map[string]int64 // By object name.
	Damages                 []Damage
	// Metadata is that of the last verified range. It is nil if it is damaged.
	Metadata []series.Stream
}

// VerifyRange reads everything that a root reaches, bypassing the cache.
// It checks checksums, and that every summary matches the
// data below it. It returns an error only if the check itself cannot proceed.
func (s *Walker) VerifyRange(ctx context.Context, rangeIndex uint32, encodedRoot []byte, result *Verification) error {
	// Without admission, the checks of many small streams occupy every processor, and the node is sealed as silent.
	return admission.RunInClass(ctx, admission.Maintenance, func(ctx context.Context) error { return s.verifyRoot(ctx, rangeIndex, encodedRoot, result) })
}

func (s *Walker) verifyRoot(ctx context.Context, rangeIndex uint32, encodedRoot []byte, result *Verification) error {
	if result.ReachableBytes == nil {
		result.ReachableBytes = map[string]int64{}
	}
	uncached := *s // A cached node of the base would hide what its damage has kept from being checked.
	uncached.Cache = nil
	v := &verifier{Verification: result, loader: s.NewLoader(ctx), walk: NewDifferenceWalk(ctx, s, &uncached, nil),
		location: Damage{Range: rangeIndex, Kind: DamagedTree}, intervals: []series.Interval{series.AllTime}}
	root, err := treeformat.ParseRoot(encodedRoot)
	if err == nil && len(encodedRoot) > 0 && root.RangeIndex != rangeIndex {
		err = series.Errorf(series.CodeDataLoss, "root belongs to range %d", root.RangeIndex)
	}
	if err != nil {
		return v.recordBlobDamage(DamagedCatalog, new(treeformat.Pointer), err)
	}
	for _, blob := range []*treeformat.Pointer{&root.Catalog, &root.CatalogCopy, &root.Metadata, &root.Marks} {
		v.addReference(blob)
	}
	if err := cmp.Or(v.verifyCopies(&root.Catalog, &root.CatalogCopy), v.verifyCopies(&root.Metadata, root.LocateMetadataCopy())); err != nil {
		return err
	}
	// Lost marks are no damage, but of several object stores, this read repairs the one that lacks them.
	if root.Marks.IsStored() {
		if _, err := v.loader.ReadBlobs([]*treeformat.Pointer{&root.Marks}); ignoreDamage(err) != nil {
			return err
		}
	}
	metadata, _, err := treeload.ReadParsed(v.loader, &root.Metadata, treeformat.ParseMetadata)
	if err := v.recordBlobDamage(DamagedMetadata, &root.Metadata, err); err != nil {
		return err
	}
	result.Metadata = metadata
	if err := v.verifyTrees(&root, metadata); err != nil {
		return err
	}
	if err := v.verifyDeferredBlobs(&root, metadata); err != nil {
		return err
	}
	return v.verifyUndoLog(&root, func(page treeformat.UndoPage) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			err = v.verifyUndoRecord(&page[index], treeformat.Trees{})
		}
		return err
	})
}

type verifier struct {
	*Verification
	loader   *treeload.Loader
	walk     *differenceWalk
	location Damage
	// The check covers the subtrees that overlap intervals, which are disjoint and in time order.
	intervals []series.Interval
	points    series.Points
	versions  multirun.Points
}

func (v *verifier) selectStream(stream series.Stream) *verifier {
	selected := *v
	selected.location.Stream = stream
	return &selected
}

func describeStream(metadata []series.Stream, id series.StreamID) series.Stream {
	if described := treeread.FindMetadata(metadata, id); described != nil {
		return *described
	}
	return series.Stream{ID: id}
}

// verifyCopies reports a blob of which exactly one copy is damaged. The report has the pointer of the
// second copy in either case, because a repair gives up a blob whose own pointer is reported.
func (v *verifier) verifyCopies(blob, second *treeformat.Pointer) error {
	if !second.IsStored() {
		return nil
	}
	_, firstError := v.loader.ReadBlobs([]*treeformat.Pointer{blob})
	_, secondError := v.loader.ReadBlobs([]*treeformat.Pointer{second})
	if firstError != nil && secondError != nil {
		return cmp.Or(ignoreDamage(firstError), ignoreDamage(secondError))
	}
	return v.recordBlobDamage(DamagedRootBlobCopy, second, cmp.Or(firstError, secondError))
}

// verifyTrees takes nil for damaged metadata.
func (v *verifier) verifyTrees(root *treeformat.RangeRoot, metadata []series.Stream) error {
	streams, err := v.loader.ReadCatalog(root)
	if err != nil {
		return v.recordCatalogDamage(root, metadata, err)
	}
	if metadata != nil && !slices.EqualFunc(streams, metadata, func(a treeformat.CatalogStream, b series.Stream) bool { return a.ID == b.ID }) {
		v.addDamage(DamagedMetadata, &root.Metadata, series.AllTime, blobio.NewCorruptionError(&root.Metadata, "metadata does not list the streams of the catalog"))
	}
	base, _ := treeformat.ParseRoot(v.VerifiedRoot) // A damaged base is empty.
	baseStreams, err := v.walk.loadBaseCatalog(&base)
	for index := 0; index < len(streams) && err == nil; index++ {
		id := streams[index].ID
		v.StreamCount++
		err = v.selectStream(describeStream(metadata, id)).verifyStream(streams[index].GetTrees(), baseStreams.GetTrees(id))
	}
	return err
}

// verifyStream takes a result of selectStream.
func (v *verifier) verifyStream(trees, base treeformat.Trees) (err error) {
	for index := 0; index < len(trees) && err == nil; index++ {
		v.location.HasRollups = index == treeformat.RollupTree
		err = v.verifyEntries(trees[index], base[index])
	}
	return err
}

// recordCatalogDamage names each stream that has lost its tree, as far as metadata is intact.
func (v *verifier) recordCatalogDamage(root *treeformat.RangeRoot, metadata []series.Stream, err error) error {
	if len(metadata) == 0 || !series.HasCode(err, series.CodeDataLoss) {
		return v.recordBlobDamage(DamagedCatalog, &root.Catalog, err)
	}
	for _, stream := range metadata {
		v.selectStream(stream).addDamage(DamagedCatalog, &root.Catalog, series.AllTime, err)
	}
	return nil
}

func (v *verifier) addReference(blob *treeformat.Pointer) {
	if blob.IsStored() {
		v.ReachableBytes[blob.Object] += blob.GetStoredBytes()
	}
}

func (v *verifier) countEntry(subtree *treeformat.Entry) {
	if v.location.Kind != DamagedTree {
		return
	}
	if v.addReference(&subtree.Pointer); subtree.Height == 0 && !v.location.HasRollups {
		v.PointCount += subtree.Count
	}
}

func (v *verifier) addDamage(kind DamageKind, blob *treeformat.Pointer, interval series.Interval, err error) {
	damage := v.location
	damage.Kind, damage.Blob, damage.Interval, damage.Err = kind, *blob, interval, err
	v.Damages = append(v.Damages, damage)
}

// recordBlobDamage returns err unless it means data loss.
func (v *verifier) recordBlobDamage(kind DamageKind, blob *treeformat.Pointer, err error) error {
	if series.HasCode(err, series.CodeDataLoss) {
		v.addDamage(kind, blob, series.AllTime, err)
	}
	return ignoreDamage(err)
}

// recordDamage is recordBlobDamage for a subtree.
func (v *verifier) recordDamage(damaged *treeformat.Entry, err error) error {
	if series.HasCode(err, series.CodeDataLoss) {
		v.addDamage(v.location.Kind, &damaged.Pointer, series.Interval{Start: damaged.First, End: damaged.Last + 1}, err)
		v.Damages[len(v.Damages)-1].Height = damaged.Height
	}
	return ignoreDamage(err)
}

func (v *verifier) isOmitted(subtree *treeformat.Entry, base []treeformat.Entry) bool {
	index := sort.Search(len(v.intervals), func(index int) bool { return v.intervals[index].End > subtree.First })
	return index == len(v.intervals) || v.intervals[index].Start > subtree.Last ||
		containsBlob(SelectOverlapping(base, subtree.First, subtree.Last), &subtree.Pointer)
}

// verifyEntries omits the subtrees that base reaches. The first of entries is the tallest.
func (v *verifier) verifyEntries(entries, base []treeformat.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	if err := admission.Yield(v.loader.Ctx); err != nil {
		return err
	}
	base, err := v.walk.expandBase(entries, base)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(subtree treeformat.Entry) bool { return v.isOmitted(&subtree, base) })
	pointers := make([]*treeformat.Pointer, len(entries))
	for index := range entries {
		pointers[index] = &entries[index].Pointer
		v.countEntry(&entries[index])
	}
	if len(entries) == 0 || v.SkipsLeaves && entries[0].Height == 0 {
		return nil
	}
	blobs, batchErr := v.loader.ReadBlobs(pointers)
	if batchErr != nil && !series.HasCode(batchErr, series.CodeDataLoss) {
		return batchErr
	}
	for index := range entries {
		blob, err := blobs[index:], error(nil)
		if batchErr != nil { // Find which blobs are damaged.
			blob, err = v.loader.ReadBlobs(pointers[index : index+1])
		}
		if err == nil {
			err = v.verifyBlob(&entries[index], blob[0], base)
		}
		if err := v.recordDamage(&entries[index], err); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifier) verifyBlob(target *treeformat.Entry, blob []byte, base []treeformat.Entry) (err error) {
	var actual summary.Summary
	var children []treeformat.Entry
	if target.Height == 0 && v.location.HasRollups {
		rollups, err := rollup.Decode(blob, nil)
		if actual = rollup.Summarize(rollups); err != nil {
			return blobio.NewCorruptionError(&target.Pointer, err)
		}
	} else if target.Height == 0 {
		if v.points, err = (treeread.Part{Entry: target, Block: blob}).Decode(v.points); err != nil {
			return err
		}
		actual = summary.Compute(v.points.Times, v.points.Values)
		actual.TimeDigest = summary.ComputeTimeDigest(v.points.Times)
		if multirun.BlockHasRuns(blob) {
			if v.versions, err = (treeread.Part{Entry: target, Block: blob}).DecodeVersions(v.versions, true); err != nil {
				return err
			}
			actual.Conflicts = v.versions.CountConflicts()
		}
	} else if children, err = treeformat.ParseNode(blob, target.Height); err != nil {
		return blobio.NewCorruptionError(&target.Pointer, err)
	}
	for index := range children {
		actual.Extend(&children[index].Summary)
	}
	if !isSameSummary(actual, target.Summary) {
		return blobio.NewCorruptionError(&target.Pointer, fmt.Sprintf("content has the summary %+v, expected %+v", actual, target.Summary))
	}
	if len(target.LeafSpans) > 0 && (target.Height != 1 || !slices.Equal(target.LeafSpans, treeformat.ComputeLeafSpans(children))) {
		return blobio.NewCorruptionError(&target.Pointer, fmt.Sprintf("leaves are not at the spans %+v", target.LeafSpans))
	}
	return v.verifyEntries(children, base)
}

// isSameSummary tolerates rounding, which differs between processors, and an unknown digest.
func isSameSummary(a, b summary.Summary) bool {
	tolerance := 1e-9 * max(-a.Min, a.Max)
	if math.Abs(a.Mean()-b.Mean()) > tolerance || math.Abs(a.StandardDeviation()-b.StandardDeviation()) > tolerance {
		return false
	}
	if a.TimeDigest == 0 || b.TimeDigest == 0 {
		a.TimeDigest = b.TimeDigest
	}
	a.Sum, a.SquaredDeviation = b.Sum, b.SquaredDeviation
	return a == b
}
