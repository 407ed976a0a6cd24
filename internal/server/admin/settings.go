package admin

import (
	"context"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// SetRetention implements peer.Node.
func (s *Service) SetRetention(ctx context.Context, request *pb.SetRetentionRequest) (*pb.SetRetentionResponse, error) {
	retention := time.Duration(request.Retention)
	if retention != 0 && retention < series.MinRetention {
		return nil, series.Errorf(series.CodeInvalid, "retention is %v, expected at least %v", retention, series.MinRetention)
	}
	err := s.changeSetting(ctx, request.Ticket, "retention", retention, cluster.SetRetention(retention))
	if err == nil && retention > 0 {
		err = s.maintenance.ConfirmTime(ctx)
	}
	return &pb.SetRetentionResponse{}, err
}

// changeSetting commits decide, which gives the setting called name a new value.
func (s *Service) changeSetting(ctx context.Context, message *pb.CallTicket, name string, value any, decide cluster.Decision) error {
	ticket, err := s.resolveTicket(message)
	if err != nil {
		return err
	}
	// A ticket from a stale mirror would make another change look like the commit of this one.
	current, err := s.configStore.ReadState(ctx)
	if err == nil && (current.Generation != ticket.Generation || current.Settings.Revision != ticket.SettingsRevision) {
		err = cluster.ErrTicketOutdated
	}
	var updated *cluster.State
	if err == nil {
		updated, err = s.configStore.Update(ctx, cluster.ReplaceSettings(ticket, decide))
	}
	if err != nil {
		return series.AsError(err).WithPrefix("set the %s to %v", name, value)
	}
	slog.Info("set the "+name, "value", value, "retention", updated.Settings.Retention, "previous", current.Settings.Retention,
		"undo_period", updated.GetUndoPeriod(), "previous_undo_period", current.GetUndoPeriod())
	// A restore that brought back a shorter duration would delete points.
	if err := s.saveCheckpoint(ctx, updated); err != nil {
		return series.Errorf(series.CodeUnavailable, "the %s is now %v, but a restore could undo that: %v", name, value, err)
	}
	return nil
}
