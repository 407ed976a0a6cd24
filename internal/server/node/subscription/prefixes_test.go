package subscription

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// movedStream derives an ID that the cluster's set of own IDs has.
var movedStream = series.Named("own/a")

func TestReusedIDRevealsNoHiddenPoint(t *testing.T) {
	t.Run("OwnID", func(t *testing.T) { checkReusedID(t, uuid.New()) })
	t.Run("DerivedID", func(t *testing.T) { checkReusedID(t, movedStream.ID) })
}

func checkReusedID(t *testing.T, id series.StreamID) {
	const hiddenValue = 666
	own, hidden := series.Stream{ID: id, Name: movedStream.Name}, series.Stream{ID: id, Name: "hidden/a"}
	// runWithMirror requires that the last connection has delivered expected. That one calls onFirstChange.
	runWithMirror := func(name string, expected content, prepare func(*testRange, *testMirror) (onFirstChange func())) {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				m := r.newMirror(series.StreamFilter{})
				m.caller.Prefixes = security.Prefixes{"own/"}
				onFirstChange := prepare(r, m)
				m.receiveUntil(func(change series.Change) bool {
					require.NotContains(t, change.Values, float64(hiddenValue))
					onFirstChange()
					onFirstChange = func() {}
					return false
				})
				require.Equal(t, expected, m.content)
			})
		})
	}
	replaceStream := func(r *testRange, successor series.Stream, value float64) {
		r.deleteStream(successor)
		r.write(successor, 1, 100, value)
	}
	runWithMirror("Resumed", content{own.Name: makeValues(1, 100, 2)}, func(r *testRange, m *testMirror) func() {
		r.write(own, 0, 1, 1)
		m.receiveAll()
		replaceStream(r, hidden, hiddenValue)
		replaceStream(r, own, 2)
		return func() {}
	})
	runWithMirror("Live", content{"own/b": makeValues(0, 1, 1), own.Name: makeValues(1, 100, 2)}, func(r *testRange, _ *testMirror) func() {
		r.write(series.Named("own/b"), 0, 1, 1)
		return func() {
			replaceStream(r, hidden, hiddenValue)
			replaceStream(r, own, 2)
		}
	})
	runWithMirror("CatchUp", content{}, func(r *testRange, _ *testMirror) func() {
		r.write(own, 0, 100, 1)
		r.forceCatchUps()
		return func() { replaceStream(r, hidden, hiddenValue) }
	})
}

func TestReusedIDHidesNoDeletion(t *testing.T) {
	for _, id := range []series.StreamID{uuid.New(), movedStream.ID} {
		moved, other := series.Stream{ID: id, Name: movedStream.Name}, series.Stream{ID: id, Name: "other/a"}
		for _, streams := range [][2]series.Stream{{moved, other}, {other, moved}} {
			prefix, _, _ := strings.Cut(streams[0].Name, "a")
			for _, prefixes := range []security.Prefixes{nil, {prefix}} {
				for flushMask := range 1 << 4 {
					runWithRange(t, func(t *testing.T, r *testRange) {
						m := r.newMirror(series.StreamFilter{Prefix: prefix})
						m.caller.Prefixes = prefixes
						for index, change := range []func(){
							func() { r.write(streams[0], 0, 3, 1); m.receiveAll() }, func() { r.deleteStreamWithMark(streams[0]) },
							func() { r.write(streams[1], 0, 3, 2) }, func() { r.deleteStreamWithMark(streams[1]) },
						} {
							if change(); flushMask>>index&1 != 0 {
								r.beginFlush()()
							}
						}
						r.forceCatchUps()
						m.receiveAll()
						require.Empty(t, m.content, "streams=%v prefixes=%v flushMask=%b", streams, prefixes, flushMask)
					})
				}
			}
		}
	}
}

// The successors differ in a tag, or in their names, of which the range then forgets the first.
func TestManySuccessorsHideNoDeletion(t *testing.T) {
	for nameCount, expectedName := range map[int]string{1: movedStream.Name, 2 * series.MaxTagCount: ""} {
		runWithRange(t, func(t *testing.T, r *testRange) {
			prefix, _, _ := strings.Cut(movedStream.Name, "a")
			m := r.newMirror(series.StreamFilter{Prefix: prefix})
			m.caller.Prefixes = security.Prefixes{prefix}
			r.write(movedStream, 0, 3, 1)
			m.receiveAll()
			previous := movedStream
			for index := range 2 * series.MaxTagCount {
				r.deleteStreamWithMark(previous)
				previous = series.Stream{ID: movedStream.ID, Name: fmt.Sprint("other/", index%nameCount), Tags: map[string]string{"index": fmt.Sprint(index)}}
				r.write(previous, 0, 3, 2)
				r.beginFlush()()
			}
			r.forceCatchUps()
			var received []series.Change
			m.receiveUntil(func(change series.Change) bool {
				if received = append(received, change); len(received) == 1 {
					r.write(previous, 3, 6, 2)
				}
				return false
			})
			require.Equal(t, []series.Change{{Kind: series.StreamDeleted, Streams: []series.Stream{{ID: movedStream.ID, Name: expectedName}}, Interval: series.AllTime}}, received)
		})
	}
}

// A node that has not yet seen a transfer issues stamps with later times than the new owner's earlier writes.
func TestCursorWithALaterTimeStillPrecedesTheWritesOfTheNextOwner(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		stream := series.Named("a")
		stream.Tags = map[string]string{"key": "value"}
		m := r.newMirror(series.StreamFilter{Tags: stream.Tags})
		r.takeOver()
		r.write(stream, 0, 3, 1)
		m.onRequest = func(request *pb.SubscribeRequest) { request.Starts[0].After.Time += int64(time.Hour) }
		m.receiveAll()
		require.Equal(t, content{stream.Name: makeValues(0, 3, 1)}, m.content)
	})
}
