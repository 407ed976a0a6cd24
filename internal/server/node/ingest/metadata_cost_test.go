package ingest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

type idleStream struct{ transport.Stream }

func (idleStream) BacklogBytes() int { return 0 }

// countingAuthorizer counts the validated mutations.
type countingAuthorizer struct {
	unrestricted
	checkCount int
}

func (a *countingAuthorizer) CheckPermission(pb.Mutation_Kind, []*pb.Stream) error {
	a.checkCount++
	return nil
}

func TestRepeatedDescriptionsOfAWideLayoutAreNotValidated(t *testing.T) {
	layout := &boundLayout{ids: make([]series.StreamID, maxLayoutColumns), streams: slices.Repeat([]*pb.Stream{{Name: "a"}}, maxLayoutColumns)}
	authorizer := new(countingAuthorizer)
	s := &session{scheduler: task.System, stream: idleStream{}, authorizer: authorizer, activityMeter: new(activityMeter),
		layouts: map[uint64]*boundLayout{1: layout}}
	for _, kind := range []pb.Mutation_Kind{pb.Mutation_KIND_DESCRIBE, pb.Mutation_KIND_UPDATE_TAGS} {
		request := &pb.WriteRequest{Mutations: slices.Repeat([]*pb.Mutation{{Kind: kind, Layout: 1}}, maxDescribedStreams/maxLayoutColumns+1)}
		require.ErrorIs(t, s.addPending(t.Context(), request, false), transport.ErrWouldBlock)
		require.Zero(t, authorizer.checkCount, "the event loop has validated mutations")
		err := s.addPending(t.Context(), request, true)
		require.True(t, series.HasCode(err, series.CodeTooLarge), "err=%v", err)
		require.Zero(t, authorizer.checkCount)
	}
}
