package subscription

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// commitSegment gives the range a new owner, which inherits the mutations of apply as one stored delta.
func (r *testRange) commitSegment(stream series.Stream, appendDelta func(memtable.Delta, []byte) []byte, apply func(*memtable.Buffer)) {
	var buffer memtable.Buffer
	apply(&buffer)
	delta, err := memtable.ParseDelta(appendDelta(buffer.Take(), nil))
	require.NoError(r.t, err)
	r.mutex.Lock()
	r.position.Sequence++
	r.unflushed = append(r.unflushed, testRecord{r.position, stream.ID, delta})
	r.mutex.Unlock()
	r.takeOver()
}

func (r *testRange) newMirrorOfBay(bay string) *testMirror {
	return r.newMirror(series.StreamFilter{Tags: map[string]string{"bay": bay}})
}

func TestCatchUpByTagDeliversTheWritesOfAFormerMatch(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		m, other := r.newMirrorOfBay("1"), r.newMirrorOfBay("3")
		r.write(makeTaggedStream("a", "1"), 0, 1, 1)
		r.updateTags(makeTaggedStream("a", "2"))
		r.beginFlush()()
		r.write(series.Named("b"), 0, 1, 1)
		r.beginFlush()()
		r.takeOver()
		m.receiveAll()
		require.Equal(t, content{"a": makeValues(0, 1, 1)}, m.content)
		other.receiveAll()
		require.Empty(t, other.content)
	})
}

func TestCatchUpByTagReportsADeletionOnlyForTheTagsThatItDiscards(t *testing.T) {
	for index := range 4 {
		mark, isFlushed := memtable.Mark{Time: int64(index % 2)}, index >= 2
		t.Run(fmt.Sprintf("canBeUndone=%t,isFlushed=%t", !mark.IsZero(), isFlushed), func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				mirrors := map[string]*testMirror{}
				for _, bay := range []string{"1", "2", "3", "4", "never"} {
					mirrors[bay] = r.newMirrorOfBay(bay)
				}
				r.commitSegment(testStream, memtable.Delta.AppendWithReplacedTags, func(buffer *memtable.Buffer) {
					deletion := memtable.MarkedDeletion{Mark: mark, Interval: series.AllTime, DeletesStream: true}
					buffer.Describe(makeTaggedStream("a", "1"))
					buffer.UpdateTags(makeTaggedStream("a", "2"))
					buffer.UpdateTags(makeTaggedStream("a", "3"))
					buffer.Delete(deletion)
					buffer.Describe(makeTaggedStream("a", "4"))
					buffer.Delete(deletion)
				})
				if isFlushed {
					r.beginFlush()()
				}
				for bay, m := range mirrors {
					require.Equal(t, bay != "never", m.receiveUntil(isDeletion), "bay=%s", bay)
				}
			})
		})
	}
}

func TestSlowSubscriberReceivesTheDeletionOfAStreamThatRegainedItsTag(t *testing.T) {
	for index := range 8 {
		isRecreated, isFlushed, hasMark := index&1 != 0, index&2 != 0, index&4 != 0
		t.Run(fmt.Sprintf("isRecreated=%t,isFlushed=%t,hasMark=%t", isRecreated, isFlushed, hasMark), func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				stream := makeTaggedStream("a", "1")
				stream.Tags["site"] = "north"
				m := r.newMirror(series.StreamFilter{Tags: stream.Tags})
				r.write(stream, 0, 1, 1)
				r.updateTags(makeTaggedStream("a", "2"))
				m.receiveAll()
				require.Equal(t, content{"a": makeValues(0, 1, 1)}, m.content)
				synctest.Wait()
				m.onResponse = func(response *pb.SubscribeResponse) { // It blocks the sender.
					if response.Progress == nil {
						return
					}
					m.onResponse = nil
					r.updateTags(makeTaggedStream("a", "1"))
					if hasMark {
						r.deleteStreamWithMark(stream)
					} else {
						r.deleteStream(stream)
					}
					if isRecreated {
						r.write(makeTaggedStream("a", "3"), 5, 6, 1)
					}
					if isFlushed {
						r.beginFlush()()
					}
				}
				m.receiveAll()
				require.Empty(t, m.content)
			})
		})
	}
}

func TestSlowSubscriberListsARangeOnceForManyDeletions(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		selected := makeTaggedStream("selected", "1")
		selected.Tags["site"] = "north"
		m := r.newMirror(series.StreamFilter{Tags: selected.Tags})
		for range 2 { // The listing of the first iteration precedes the deletions of the second.
			r.write(selected, 0, 1, 1)
			r.updateTags(makeTaggedStream("selected", "2"))
			m.receiveAll()
			require.Len(t, m.content, 1)
			synctest.Wait()
			m.onResponse = func(response *pb.SubscribeResponse) { // It blocks the sender.
				if response.Progress == nil {
					return
				}
				m.onResponse = nil
				r.mutex.Lock()
				r.listingCount = 0
				r.mutex.Unlock()
				for _, name := range []string{"a", "b", "c", "d", "e", "selected"} {
					r.updateTags(makeTaggedStream(name, "1"))
					r.deleteStream(series.Named(name))
				}
			}
			m.receiveAll()
			synctest.Wait()
			require.Empty(t, m.content)
			require.Equal(t, 1, r.listingCount)
		}
	})
}
