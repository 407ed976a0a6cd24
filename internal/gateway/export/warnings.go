package export

import (
	"io"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/series"
)

// shortResultBytes is below the size at which an HTTP reply starts, and its headers can no longer take a warning.
const shortResultBytes = 64 << 10

// watchedOutput checks for conflicts before the output exceeds shortResultBytes, because it cannot wait for the last page.
type watchedOutput struct {
	io.Writer
	writtenBytes int
	check        func() error
}

func (o *watchedOutput) Write(data []byte) (int, error) {
	wasShort := o.writtenBytes <= shortResultBytes
	if o.writtenBytes += len(data); wasShort && o.writtenBytes > shortResultBytes {
		if err := o.check(); err != nil {
			return 0, err
		}
	}
	return o.Writer.Write(data)
}

func (r *Request) addWarning(warning series.Warning) {
	if warning.Code == series.WarningBadStatus {
		warning.Message += "; exclude_status=none keeps them"
	}
	r.warnings = append(r.warnings, warning)
	if r.ReportWarning != nil {
		r.ReportWarning(warning)
	}
}

// finishWithWarnings completes a list of records. JSON includes the warnings.
func (r *Request) finishWithWarnings(writer *table.RecordWriter) error {
	if len(r.warnings) == 0 {
		return writer.Finish()
	}
	return writer.FinishWithMember("warnings", r.warnings)
}
