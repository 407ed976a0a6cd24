package subscription

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

func TestReusedIDRevealsNoHiddenPoint(t *testing.T) {
	const hiddenValue = 666
	id := uuid.New()
	own, hidden := series.Stream{ID: id, Name: "own/a"}, series.Stream{ID: id, Name: "hidden/a"}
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
