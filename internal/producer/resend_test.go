package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestResentMutationKeepsItsNumberAndFailsIfItsOutcomeIsUnknown(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	resent := f.submitFrame(layout, 10)
	first := f.getConnection("a")
	f.deliverResponse(first, &pb.WriteResponse{CommittedSequence: new(uint64(70))})
	original := f.takeMessage(first).Mutations[0]
	require.NotZero(t, original.Number)
	require.Nil(t, original.Resend)

	f.moveRange(0, "b")
	f.submitFrame(layout, 20)
	second := f.getConnection("b")
	f.deliverResponse(second, &pb.WriteResponse{CommittedSequence: new(uint64(5))})
	mutations := f.takeMessage(second).Mutations
	require.Len(t, mutations, 2, "a mutation that may be stored is joined with no other")
	require.Equal(t, original.Number, mutations[0].Number)
	require.Equal(t, &pb.Resend{Epoch: 1, CommittedSequence: 70}, mutations[0].Resend)
	require.Greater(t, mutations[1].Number, original.Number)
	require.Nil(t, mutations[1].Resend)

	refusal := pb.NewError(series.Errorf(series.CodeUnavailable, "unknown outcome"))
	f.deliverResponse(second, &pb.WriteResponse{Refusal: refusal, AcceptedCount: new(uint64(0)), FailedNumber: original.Number})
	require.True(t, f.isComplete[resent])
	require.True(t, series.AsError(resent.Err()).MayBeStored)
	f.requirePoints(second, point{0, 2, 20})
}

func TestAuditRefusalFailsOnlyTheDeletions(t *testing.T) {
	f := newFixture(t, Config{}, 1)
	layout := f.newLayout(0)
	deletion := MakeWrite(f.queue.GetRouting(), nil)
	deletion.AddDeletion(layout, pb.Mutation_KIND_DELETE_STREAM, nil, 1)
	f.submitWrite(&deletion)
	f.submitFrame(layout, 10)
	c := f.completeHandshake("a")
	require.Len(t, f.takeMessage(c).Mutations, 2)

	refusal := pb.NewError(series.Errorf(series.CodeUnavailable, "no audit entry"))
	f.deliverResponse(c, &pb.WriteResponse{Refusal: refusal, AcceptedCount: new(uint64(0)), FailsAuditedMutations: true})
	require.True(t, f.isComplete[&deletion])
	require.Equal(t, refusal.ToSeries(), deletion.Err())
	f.requirePoints(c, point{0, 1, 10})
}

func TestRefusedNameFailsOnlyTheWritesOfItsLayout(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	misnamed := f.newLayout(0)
	first, _, second := f.submitFrame(misnamed, 10), f.submitFrame(f.newLayout(1), 20), f.submitFrame(misnamed, 30)
	c := f.getConnection("a")
	f.deliverResponse(c, &pb.WriteResponse{CommittedSequence: new(uint64(0))})
	refusal, failure := series.Errorf(series.CodeUnavailable, "another name"), series.Errorf(series.CodeInvalid, "another name")
	f.deliverResponse(c, &pb.WriteResponse{Refusal: pb.NewError(refusal), Failure: pb.NewError(failure), IsUnstored: true,
		AcceptedCount: new(uint64(0)), FailedNumber: f.takeMessage(c).Mutations[0].Number})
	for _, write := range []*Write{first, second} {
		require.True(t, f.isComplete[write])
		require.Equal(t, failure, write.Err())
	}
	f.requirePoints(c, point{1, 1, 21})
}
