package quantity

import (
	"context"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// CheckParentStatuses fails if the result in interval depends on whether the parentStatus of an input is its status stream.
func (r Reader) CheckParentStatuses(ctx context.Context, quantities []*Quantity, interval series.Interval) error {
	var inputs []*input
	for _, q := range quantities {
		inputs = append(inputs, q.inputs...)
	}
	statusIDs := listParentStatusIDs(quantities)
	if len(statusIDs) == 0 {
		return nil
	}
	interval = r.GetInputInterval(interval)
	counts, err := r.countExcludedWords(ctx, statusIDs, interval)
	if err != nil {
		return err
	}
	inputs = slices.DeleteFunc(inputs, func(i *input) bool { return counts[i.parentStatus.ID] == 0 })
	return r.Source.GetScheduler().ForEach(budget.WithShortage(ctx), len(inputs), selectScanCount(ctx), func(ctx context.Context, index int) error {
		return r.checkParentStatus(ctx, inputs[index], interval)
	})
}

func listParentStatusIDs(quantities []*Quantity) (ids []series.StreamID) {
	isListed := map[series.StreamID]bool{}
	for _, q := range quantities {
		for _, input := range q.inputs {
			if status := input.parentStatus; status.Name != "" && !isListed[status.ID] {
				isListed[status.ID], ids = true, append(ids, status.ID)
			}
		}
	}
	return ids
}

// checkParentStatus fails if source.parentStatus flags a sample of source in interval that source.status does not.
func (r Reader) checkParentStatus(ctx context.Context, source *input, interval series.Interval) error {
	ids := []series.StreamID{source.stream.ID, source.parentStatus.ID}
	for _, id := range ids {
		extent, hasPoints, err := r.Source.Extent(ctx, []series.StreamID{id})
		interval = series.Interval{Start: max(interval.Start, extent.Start), End: min(interval.End, extent.End)}
		if err != nil || !hasPoints || interval.Start >= interval.End {
			return err
		}
	}
	alternative := statusname.None
	if source.hasStatus() {
		ids, alternative = append(ids, source.status.ID), strconv.Quote(source.status.Name)
	}
	for rows, err := range r.Source.Join(ctx, ids, interval, 0) {
		if err != nil {
			return err
		}
		for row := range rows.Times {
			hasFlag := func(statuses series.Cells) bool {
				return statuses.IsPresent(row) && series.IsFlagged(statuses.Values[row], r.StatusMask)
			}
			if rows.Columns[0].IsPresent(row) && hasFlag(rows.Columns[1]) && !slices.ContainsFunc(rows.Columns[2:], hasFlag) {
				return invalidf("stream %q flags samples of %q, whose name does not show whether that is its status stream; "+
					"set its tag status_stream to %[1]q or to %[3]s, or pass exclude_status=none", source.parentStatus.Name, source.stream.Name, alternative)
			}
		}
	}
	return nil
}
