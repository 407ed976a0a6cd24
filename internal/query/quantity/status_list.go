package quantity

import "github.com/phasordb/phasordb/series"

// ListStatusStreams returns the status streams that FindStatusStreams has found for the inputs of q.
// It fails if a name is ambiguous, for a caller that cannot check each interval with CheckParentStatuses.
func (q *Quantity) ListStatusStreams() ([]series.Stream, error) {
	for _, input := range q.inputs {
		if input.parentStatus.Name != "" {
			return nil, invalidf("the name of %q does not show whether %q is its status stream; set its tag status_stream to that name or to none",
				input.stream.Name, input.parentStatus.Name)
		}
	}
	return listStatusStreams(q), nil
}
