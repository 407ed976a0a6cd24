package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/series"
)

func (r *Request) writeExcursions(ctx context.Context) error {
	plan, err := r.parseSearchPlan()
	if err != nil {
		return err
	}
	result, err := r.executor.Search(ctx, plan)
	if err != nil {
		return err
	}
	fields := []string{"name", "first", "last", "count", "extreme"}
	if plan.Search.Base != series.BaseOne {
		fields = append(fields, "nominal", "extreme_per_unit")
	}
	writer := r.newRecordWriter(table.RecordSchema{Name: "excursions", Fields: fields})
	for part, err := range result.Parts {
		if err != nil {
			return err
		}
		name, nominal := result.Streams[part.StreamIndex].Name, part.Data.Nominal
		for _, run := range part.Data.Excursions {
			record := table.Record{name, table.Time(run.First), table.Time(run.Last), run.Count, run.Extreme, nominal, run.Extreme / nominal}
			if err := writer.Write(record[:len(fields)]); err != nil {
				return err
			}
		}
	}
	return r.finishWithWarnings(writer)
}
