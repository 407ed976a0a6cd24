package export

import (
	"context"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// parseStatusMask returns the bits that exclude a sample. By default, an analysis omits bad samples, and a read omits none.
func (r *Request) parseStatusMask() (uint32, error) {
	switch text := r.Parameters.Get("exclude_status"); {
	case text == "none", !r.Parameters.Has("exclude_status") && !r.isAnalysis():
		return 0, nil
	case text == "bad", !r.Parameters.Has("exclude_status"):
		return quantity.BadStatusMask, nil
	default:
		mask, ok := textformat.ParseWord(text, 32)
		if !ok {
			return 0, invalidf("exclude_status=%.32q, expected bad, or a bit mask such as 0xC000, or none", text)
		}
		return uint32(mask), nil
	}
}

// countExcluded adds a warning for each status stream that excludes samples or that a snapshot lacks, and sets data.excluded.
func (r *Request) countExcluded(ctx context.Context, data *dataset) (err error) {
	if r.Client.ReadsPartialSnapshot() {
		warnings, err := quantity.ListMissingStatusWarnings(ctx, r.Client.WithSnapshot(series.Snapshot{}), data.quantities)
		if err != nil {
			return err
		}
		for _, warning := range warnings {
			r.addWarning(warning)
		}
	}
	data.excluded, err = data.reader.CountExcluded(ctx, data.quantities, data.interval)
	for _, warning := range data.excluded.ListWarnings(data.quantities...) {
		warning.Message += "; exclude_status=none keeps them"
		r.addWarning(warning)
	}
	return err
}
