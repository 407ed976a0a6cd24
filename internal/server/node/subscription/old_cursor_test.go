package subscription

import (
	"errors"
	"testing"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// Format version 2 has stored no former tags, and a finalization by release 0.4.0 no MigratedEpochSum.
func TestKnownIssueCursorByTagFromFormatVersion2(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		m := r.newMirrorOfBay("1")
		r.commitSegment(testStream, memtable.Delta.AppendBinary, func(buffer *memtable.Buffer) {
			buffer.UpdateTags(makeTaggedStream("a", "1"))
			buffer.Append([]int64{0}, []float64{1})
			buffer.UpdateTags(makeTaggedStream("a", "2"))
		})
		r.beginFlush()()
		m.receiveAll()
		var err error
		if len(m.content["a"]) == 0 {
			err = errors.New("the catch-up lacks the point of a former match")
		}
		expectedfailure.RequireFailure(t, err, "lacks the point")
	})
}
