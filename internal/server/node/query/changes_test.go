package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/query"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// oneSnapshot has the same root under every ID.
type oneSnapshot struct {
	query.NamedSnapshots
	root treeformat.RangeRoot
}

func (s oneSnapshot) LoadRoots(context.Context, series.SnapshotID) ([][]byte, error) {
	return [][]byte{s.root.Encode()}, nil
}

func TestChangesSinceAnUnseenFlush(t *testing.T) {
	f := newFixture(t)
	id := series.Named("idle").ID
	listChanges := func(flushTime time.Time) (*pb.QueryResponse, error) {
		snapshots := oneSnapshot{root: treeformat.RangeRoot{Version: 1, VersionStamp: stamp.Stamp{Time: flushTime.UnixNano()}}}
		return query.NewService(&fixtureNode{fixture: f}, snapshots, f.store, singleOwner{}).Query(t.Context(), &pb.QueryRequest{
			Targets: []*pb.QueryRequest_Target{{Stream: id[:], Interval: pb.NewInterval(series.AllTime)}},
			Kind:    &pb.QueryRequest_Changes_{Changes: &pb.QueryRequest_Changes{Since: 1}},
		})
	}
	_, err := listChanges(time.Now())
	require.True(t, series.HasCode(err, series.CodeUnavailable), "error=%v", err)

	response, err := listChanges(time.Now().Add(-time.Hour))
	require.NoError(t, err)
	require.Equal(t, series.AllTime, response.Pages[0].Changes[0].ToSeries())
}
