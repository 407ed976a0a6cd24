package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// writeConflicts lists one record for each conflict, with its runs as children.
func (r *Request) writeConflicts(ctx context.Context) error {
	plan, err := r.parseStoredPlan()
	if err != nil {
		return err
	}
	interval := plan.Bounds.Interval
	streams, err := r.executor.SelectData(ctx, plan)
	if err == nil {
		err = r.Client.CheckCoverage(interval)
	}
	if err == nil {
		ctx, err = r.executor.ReserveScan(ctx, streams)
	}
	if err != nil {
		return err
	}
	writer := r.newRecordWriter(table.RecordSchema{
		Name: "conflicts", Fields: []string{"name", "start", "end", "count"}, ChildName: "run", ChildFields: []string{"id", "preferred"},
	})
	for part, err := range r.Client.ScanConflicts(ctx, series.ListIDs(streams), interval) {
		if err != nil {
			return err
		}
		for _, conflict := range part.Data {
			runs := make([]table.Record, len(conflict.Runs))
			for index, run := range conflict.Runs {
				runs[index] = table.Record{run.String(), index == 0}
			}
			record := table.Record{streams[part.StreamIndex].Name, table.Time(conflict.Start), table.Time(conflict.End), conflict.Count}
			if err := writer.Write(record, runs...); err != nil {
				return err
			}
		}
	}
	return writer.Finish()
}

// PreferRun makes the parameter run the preferred one in the conflicts that the other parameters select.
// It returns the number of its points that it has ranked first, and fails if there are none.
func (r *Request) PreferRun(ctx context.Context) (pointCount uint64, _ error) {
	if err := CheckParameters(r.Parameters, []string{"run", "stream", "id", "prefix", "contains", "tag", "start", "end", "time_unit"}); err != nil {
		return 0, err
	}
	run, err := series.ParseRunID(r.Parameters.Get("run"))
	if err != nil {
		return 0, err
	}
	streams, interval, err := r.selectExistingStreams(ctx)
	if err == nil {
		err = r.checkListedNames(ctx, streams)
	}
	if err == nil {
		err = r.getExecutor().ReserveMemory(ctx, query.FullScanBytes)
	}
	if err != nil {
		return 0, err
	}
	pointCount, err = r.Client.PreferRun(ctx, series.ListIDs(streams), interval, run)
	if err != nil {
		failure := *series.AsError(err)
		failure.MayBeStored = failure.MayBeStored || failure.Retryable() // Its earlier steps can be stored.
		return 0, &failure
	}
	if pointCount == 0 {
		return 0, series.Errorf(series.CodeNotFound, "run=%s is in no conflict of the %d selected streams in the interval", run, len(streams))
	}
	return pointCount, nil
}
