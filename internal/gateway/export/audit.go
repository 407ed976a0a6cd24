package export

import (
	"cmp"
	"context"
	"strconv"

	"github.com/phasordb/phasordb/series"
)

// ReadAuditLog returns the audit entries that the parameters select.
func (r *Request) ReadAuditLog(ctx context.Context) ([]series.AuditEntry, error) {
	if err := CheckParameters(r.Parameters, []string{"start", "end", "action", "actor", "stream", "id", "limit"}); err != nil {
		return nil, err
	}
	if err := checkServerTimes(r.Parameters, "start", "end"); err != nil {
		return nil, err
	}
	bounds, err := r.parseBounds()
	if err != nil {
		return nil, err
	}
	filter := series.AuditFilter{Interval: &bounds.Interval, Action: series.AuditAction(r.Parameters.Get("action")), Actor: r.Parameters.Get("actor")}
	if filter.Limit, err = strconv.Atoi(cmp.Or(r.Parameters.Get("limit"), "0")); err != nil {
		return nil, invalidf("limit=%.32q, expected 1 to %d", r.Parameters.Get("limit"), series.MaxAuditLimit)
	}
	streams, err := parseUncheckedStreams(ctx, r.Client, r.Parameters)
	switch {
	case err != nil:
		return nil, err
	case len(streams) > 1:
		return nil, invalidf("%d streams are selected, expected at most one", len(streams))
	case len(streams) == 1:
		filter.Stream, filter.StreamName = streams[0].ID, r.Parameters.Get("stream")
	}
	return r.Client.ReadAuditLog(ctx, filter)
}
