package ingest

import (
	"context"

	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// This file has the two kinds of mutation that accompany updates of tags. No journal has either kind.

// validateTagCheck returns a mutation that is only acknowledged, if the caller may update the streams of layout.
func (s *session) validateTagCheck(received *pb.Mutation, layout *boundLayout) (pendingMutation, error) {
	return pendingMutation{mutation: received, layout: layout, outcome: dedup.Stored}, s.checkPermission(pb.Mutation_KIND_UPDATE_TAGS, layout)
}

// completeTagChecks applies the rules that depend on stored tags to the pending results of validateTagCheck.
func (s *session) completeTagChecks(ctx context.Context, mayBlock bool) error {
	var updates []series.Stream
	for _, pending := range s.pending {
		for column := 0; pending.mutation.Kind == pb.Mutation_KIND_CHECK_TAGS && column < len(pending.layout.ids); column++ {
			if update := pending.layout.streams[column].ToSeries(); security.AffectsStatusStream(update.Tags) {
				updates = append(updates, update)
			}
		}
	}
	if len(updates) == 0 {
		return nil
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	streams, err := s.describeDistinctStreams(ctx, series.ListIDs(updates))
	for index := 0; index < len(updates) && err == nil; index++ {
		if stored, exists := streams[updates[index].ID]; exists {
			_, err = s.applyTagUpdate(stored, updates[index].Name, updates[index].Tags)
		}
	}
	return err
}

// validateClosing returns a mutation that only stores the mark of its request.
func (s *session) validateClosing(received *pb.Mutation, layout *boundLayout) (pendingMutation, error) {
	if received.Request == nil || !requestid.IsClosingID(layout.ids[0]) {
		return pendingMutation{}, series.Errorf(series.CodeInvalid, "a mutation of kind %v needs a request mark and a reserved stream ID", received.Kind)
	}
	return pendingMutation{
		mutation: received, layout: layout, sizeBytes: int64(received.SizeVT()), number: received.Number, resend: received.Resend, request: received.Request,
	}, s.authorizer.CheckPermission(pb.Mutation_KIND_UPDATE_TAGS, nil)
}

// makeClosingEntry returns what the journal has for KIND_CLOSE_REQUEST: a deletion, without an undo, from a stream that never exists.
func makeClosingEntry(closing *pb.Mutation) *pb.Mutation {
	return &pb.Mutation{
		Kind: pb.Mutation_KIND_DELETE_INTERVAL, Interval: &pb.Interval{Start: series.MinTime, End: series.MinTime + 1}, Number: closing.Number, Request: closing.Request,
	}
}
