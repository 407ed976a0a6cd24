package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestFilterAcceptsNoAnswerOfAReplicaThatIgnoresIt(t *testing.T) {
	immediate := []time.Duration{0, 0, 0}
	group := &delayedGroup{delaysMs: [][]time.Duration{immediate, immediate, immediate}}
	reader := NewSliceReader(Client{Scheduler: task.System, Network: group})
	_, _, err := reader.Filter(t.Context(), group.makeState(), group.makeState().Ranges[0], new(pb.SliceFilter))
	require.ErrorContains(t, err, "has no FilterResult")
}
