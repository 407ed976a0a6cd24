package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestUnknownMutationKindIsNotAcknowledged(t *testing.T) {
	for _, kind := range []pb.Mutation_Kind{pb.Mutation_Kind(len(pb.Mutation_Kind_name)), 1000, -1} {
		f, replicas := newFixture(t, 1)
		r := replicas[0]
		r.append(f.makeRecord(false, 0))
		f.builder.Add(journaltest.MakeLayout(0, 1), journaltest.MakeDeletion(1))
		f.builder.Add(journaltest.MakeLayout(0, 1), &pb.Mutation{Kind: kind})
		require.ErrorContains(t, r.queue(f.makeRecord(false, 0)), "unknown kind")
		require.NoError(t, r.sync())
		require.EqualValues(t, 1, r.acknowledged)
	}
}

func TestRecordAboveTheFormatVersionOfTheStateIsNotAcknowledged(t *testing.T) {
	f, replicas := newFixture(t, 1)
	f.changeState(func(state *cluster.State) { state.FormatVersion = cluster.FormatVersion1 - 1 })
	require.ErrorContains(t, replicas[0].queue(f.makeRecord(false, 0)), "format version 1")
	require.NoError(t, replicas[0].sync())
	require.Zero(t, replicas[0].acknowledged)
}
