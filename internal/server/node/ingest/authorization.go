package ingest

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// Authorizer checks and audits the mutations of one connection.
type Authorizer interface {
	// CheckPermission does not block. Its result must be constant, because it is called once for each layout and kind.
	CheckPermission(_ pb.Mutation_Kind, streams []*pb.Stream) error
	// CheckTagUpdate follows CheckPermission, with the stream before and after the update. It does not block.
	CheckTagUpdate(stored, updated series.Stream) error
	// CheckRequestMarks refuses a caller that may not state the identity of an HTTP request. It does not block.
	CheckRequestMarks() error
	// RecordMutation receives each valid mutation that is not a write of points. An error refuses it.
	RecordMutation(_ context.Context, _ *pb.Mutation, streams []*pb.Stream) error
	// WaitUntilRecorded is called before such mutations are journaled. An error refuses them.
	WaitUntilRecorded(context.Context) error
}

// Unrestricted is an Authorizer that permits everything, and records nothing.
var Unrestricted Authorizer = unrestricted{}

type unrestricted struct{}

func (unrestricted) CheckPermission(pb.Mutation_Kind, []*pb.Stream) error { return nil }

func (unrestricted) CheckTagUpdate(_, _ series.Stream) error { return nil }

func (unrestricted) CheckRequestMarks() error { return nil }

func (unrestricted) RecordMutation(context.Context, *pb.Mutation, []*pb.Stream) error { return nil }

func (unrestricted) WaitUntilRecorded(context.Context) error { return nil }

// checkPermission takes a valid kind.
func (s *session) checkPermission(kind pb.Mutation_Kind, layout *boundLayout) error {
	if layout.permittedKinds&(1<<kind) != 0 {
		return nil
	}
	err := s.authorizer.CheckPermission(kind, layout.streams)
	if err == nil {
		layout.permittedKinds |= 1 << kind
	}
	return err
}

// auditError refuses the audited mutations of a session, whose entries cannot be stored.
type auditError struct{ error }

func (e *auditError) Unwrap() error { return e.error }

// wrapAuditError returns cause itself if ctx has ended, so that the producer resends its mutations to the next owner.
func wrapAuditError(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return cause
	}
	return &auditError{cause}
}

func (s *session) recordMutations(ctx context.Context, mutations []pendingMutation) error {
	for _, pending := range mutations {
		if !pending.mutation.Kind.IsAudited() {
			continue
		}
		if err := s.authorizer.RecordMutation(ctx, pending.mutation, pending.layout.streams); err != nil {
			return wrapAuditError(ctx, err)
		}
		s.isAwaitingAudit = true
	}
	return nil
}

// waitForAudit lets all pending mutations share one wait.
func (s *session) waitForAudit(ctx context.Context, mayBlock bool) error {
	if !s.isAwaitingAudit {
		return nil
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	if err := s.authorizer.WaitUntilRecorded(ctx); err != nil {
		return wrapAuditError(ctx, err)
	}
	// The wait says nothing about the load of the node, so it is not part of the queue time.
	s.isAwaitingAudit, s.receivedAt = false, s.scheduler.Now()
	return nil
}
