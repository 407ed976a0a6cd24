package source

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// ScanChanges yields, as ScanPages does, disjoint intervals that cover every write and deletion in interval after the snapshot since.
func (r Reader) ScanChanges(ctx context.Context, ids []series.StreamID, interval series.Interval, since series.Snapshot,
) iter.Seq2[series.Part[[]series.Interval], error] {
	if r.Snapshot.IsPartial {
		return func(yield func(series.Part[[]series.Interval], error) bool) {
			yield(series.Part[[]series.Interval]{}, series.Errorf(series.CodeInvalid, "snapshot %q is partial, so it does not record changes", r.Snapshot.Name))
		}
	}
	query := &pb.QueryRequest{Kind: &pb.QueryRequest_Changes_{Changes: &pb.QueryRequest_Changes{Since: uint64(since.ID)}}}
	return r.addTagChanges(ctx, ids, interval, since, ConvertPages(r.ScanPages(ctx, query, ids, interval), convertChanges))
}

func convertChanges(page *pb.Page) (intervals []series.Interval, _ error) {
	for _, changed := range page.Changes {
		intervals = append(intervals, changed.ToSeries())
	}
	return intervals, nil
}

// ListChangedTags returns, for each of ids, the sorted keys of the tags that differ from those
// in the snapshot since. A stream that is absent from either version has none.
func (r Reader) ListChangedTags(ctx context.Context, ids []series.StreamID, since series.Snapshot) ([][]string, error) {
	origin := r.WithSnapshot(since)
	var keys [][]string
	for chunk := range slices.Chunk(ids, maxGroupStreamCount) {
		earlier, err := origin.Describe(ctx, chunk)
		if err != nil {
			return nil, err
		}
		later, err := r.Describe(ctx, chunk)
		if err != nil {
			return nil, err
		}
		for index := range chunk {
			keys = append(keys, compareTags(earlier[index], later[index]))
		}
	}
	return keys, nil
}

func compareTags(earlier, later *series.Stream) (changedKeys []string) {
	if earlier == nil || later == nil {
		return nil
	}
	changed := map[string]string{}
	maps.Copy(changed, earlier.Tags)
	maps.Copy(changed, later.Tags)
	maps.DeleteFunc(changed, func(key, _ string) bool { return earlier.Tags[key] == later.Tags[key] })
	return slices.Sorted(maps.Keys(changed))
}

// addTagChanges replaces the parts of each stream whose tags have changed by all of
// interval, because a tag such as unit or nominal changes the meaning of every point.
func (r Reader) addTagChanges(ctx context.Context, ids []series.StreamID, interval series.Interval, since series.Snapshot,
	parts iter.Seq2[series.Part[[]series.Interval], error],
) iter.Seq2[series.Part[[]series.Interval], error] {
	return func(yield func(series.Part[[]series.Interval], error) bool) {
		changedKeys, err := r.ListChangedTags(ctx, ids, since)
		if err != nil {
			yield(series.Part[[]series.Interval]{}, err)
			return
		}
		previousIndex := -1
		for part, err := range parts {
			if err == nil && len(changedKeys[part.StreamIndex]) > 0 && interval.Start < interval.End {
				if part.StreamIndex == previousIndex {
					continue
				}
				part.Data = []series.Interval{interval}
			}
			previousIndex = part.StreamIndex
			if !yield(part, err) {
				return
			}
		}
	}
}
