package subscription

import (
	"fmt"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func (m *testMirror) checkPointCount(expected int) error {
	if actual := len(m.content["a"]); actual != expected {
		return fmt.Errorf("the mirror has %d points, expected %d", actual, expected)
	}
	return nil
}

func TestCatchUpByTagDeliversAMatchWithinOneSegmentOfFormatVersion2(t *testing.T) {
	runWithRangeAtVersion(t, cluster.FormatVersion2, func(t *testing.T, r *testRange) {
		m := r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": "1"}})
		r.commitSegment(testStream, memtable.Delta.AppendBinary, func(buffer *memtable.Buffer) {
			buffer.UpdateTags(makeTaggedStream("a", "1"))
			buffer.Append([]int64{0}, []float64{1})
			buffer.UpdateTags(makeTaggedStream("a", "2"))
		})
		m.receiveAll()
		expectedfailure.RequireFailure(t, m.checkPointCount(1), "has 0 points")
	})
}

func TestShortConnectionsFinishACatchUpAtFormatVersion2(t *testing.T) {
	runWithRangeAtVersion(t, cluster.FormatVersion2, func(t *testing.T, r *testRange) {
		m := r.newMirror(series.StreamFilter{})
		r.write(testStream, 0, 20, 1)
		r.takeOver()
		for range 20 {
			m.receiveUntil(acceptChangeNumber(3))
		}
		expectedfailure.RequireFailure(t, m.checkPointCount(20), "expected 20")
	})
}

func TestCatchUpByTagOmitsAPermanentDeletionThatWasFlushedBeforeTheFinalization(t *testing.T) {
	runWithRangeAtVersion(t, cluster.FormatVersion3, func(t *testing.T, r *testRange) {
		m := r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": "1"}})
		r.write(makeTaggedStream("a", "2"), 0, 1, 1)
		r.deleteStream(testStream)
		r.write(makeTaggedStream("a", "2"), 0, 1, 2)
		r.beginFlush()()
		r.takeOver()
		m.receiveAll()
		expectedfailure.RequireFailure(t, m.checkPointCount(0), "has 1 points")
	})
}
