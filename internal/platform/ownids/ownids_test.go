package ownids

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestSetKeepsEachIDAndStaysBounded(t *testing.T) {
	var ids []series.StreamID
	for index := range MaxCount + 1 {
		ids = append(ids, series.IDFromName(fmt.Sprint(index)))
	}
	full := NewSet(ids[:MaxCount/2]).Unite(NewSet(ids[1:MaxCount]))
	require.False(t, full.IsComplete())
	for _, id := range ids[:MaxCount] {
		require.True(t, full.MayContain(id))
	}
	require.False(t, full.MayContain(ids[MaxCount]))

	saturated := Empty.Unite(full).Unite(NewSet(ids[MaxCount:]))
	require.Len(t, saturated, 1)
	require.True(t, saturated.IsComplete() && saturated.Unite(full).MayContain(series.IDFromName("k::other")))
	require.False(t, saturated.MayContain(uuid.New()))
}

func TestOnlyAChosenDerivableIDNeedsARecord(t *testing.T) {
	id := series.IDFromName("a")
	suffix := "@" + id.String()
	for _, stream := range []series.Stream{
		series.Named("a"), series.Named("k::a"), series.Named("a" + suffix), {ID: uuid.New(), Name: "a"}, {ID: id, Name: id.String()},
		{ID: series.LiteralID("k::a"), Name: "k::a"}, {ID: series.LiteralID("b" + suffix), Name: "b" + suffix},
	} {
		require.False(t, NeedsRecord(stream), stream.Name)
	}
	for _, stream := range []series.Stream{series.Named("b" + suffix), {ID: id, Name: "b"}, {ID: series.IDFromName("k::a"), Name: "k::b"}} {
		require.True(t, NeedsRecord(stream), stream.Name)
	}
}
