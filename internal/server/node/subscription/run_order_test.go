package subscription

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// The session has read that the stream ends at 20, and has yet to forward the writes up to that time.
func TestLiveWriteOvertakesOnlyTheUndecidedWritesOfABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		undecidedTime int64
		expected      []int64
	}{"InOrder": {20, nil}, "Backlog": {5, []int64{30}}} {
		filter, streams, run := newRunFilter(), []*pb.Stream{{}}, series.MakeRunID(1, 0)
		filter.histories[streams[0]] = &runHistory{writes: (*runWrite)(nil).link(run, []int64{10}), lastStoredTime: 20}
		require.Empty(t, filter.addWrite(streams, run, []int64{test.undecidedTime})[0], name)
		require.Equal(t, test.expected, filter.addWrite(streams, run, []int64{30})[0], name)
	}
}
