package export

import (
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/series"
)

func (r *Request) addWarning(warning series.Warning) {
	r.warnings = append(r.warnings, warning)
	if r.ReportWarning != nil {
		r.ReportWarning(warning)
	}
}

// expectLateWarnings must precede the output of a query that can add a warning after it has written.
func (r *Request) expectLateWarnings() {
	if r.ExpectLateWarnings != nil {
		r.ExpectLateWarnings()
	}
}

// finishWithWarnings completes a list of records. JSON includes the warnings.
func (r *Request) finishWithWarnings(writer *table.RecordWriter) error {
	if len(r.warnings) == 0 {
		return writer.Finish()
	}
	return writer.FinishWithMember("warnings", r.warnings)
}
