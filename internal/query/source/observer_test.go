package source

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestJoinReportsItsStreamsBeforeItReads(t *testing.T) {
	expected := []series.StreamID{series.IDFromName("grid/V"), series.IDFromName("grid/I")}
	var actual []series.StreamID
	ctx := WithReadObserver(t.Context(), func(_ context.Context, ids []series.StreamID) { actual = append(actual, ids...) })
	Reader{}.Join(ctx, expected, series.AllTime, 0)
	require.Equal(t, expected, actual)
}
