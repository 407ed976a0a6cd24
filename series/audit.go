package series

import (
	"slices"
	"strings"
)

// AuditAction is the kind of an AuditEntry.
type AuditAction string

// The audited actions.
const (
	AuditDeletePoints      AuditAction = "delete_points"
	AuditDeleteStream      AuditAction = "delete_stream"
	AuditUndoDeletion      AuditAction = "undo_deletion"
	AuditDropDamage        AuditAction = "drop_damage"
	AuditSetRetention      AuditAction = "set_retention"
	AuditSetUndoPeriod     AuditAction = "set_undo_period"
	AuditUpdateTags        AuditAction = "update_tags"
	AuditCreateSnapshot    AuditAction = "create_snapshot"
	AuditDeleteSnapshot    AuditAction = "delete_snapshot"
	AuditBackUpData        AuditAction = "back_up_data"
	AuditRestore           AuditAction = "restore"
	AuditAttest            AuditAction = "attest"
	AuditCreateToken       AuditAction = "create_token"
	AuditRevokeToken       AuditAction = "revoke_token"
	AuditExport            AuditAction = "export"
	AuditForgetCollector   AuditAction = "forget_collector"
	AuditRefuseCredentials AuditAction = "refuse_credentials"
)

var auditActions = []AuditAction{
	AuditDeletePoints, AuditDeleteStream, AuditUndoDeletion, AuditDropDamage, AuditSetRetention, AuditSetUndoPeriod,
	AuditUpdateTags, AuditCreateSnapshot, AuditDeleteSnapshot, AuditBackUpData, AuditRestore, AuditAttest,
	AuditCreateToken, AuditRevokeToken, AuditExport, AuditForgetCollector, AuditRefuseCredentials,
}

// The default and the highest AuditFilter.Limit.
const (
	DefaultAuditLimit = 1000
	MaxAuditLimit     = 10_000
)

// AuditEntry records a request that a server has begun, or has refused.
type AuditEntry struct {
	// Time is in Unix nanoseconds, on the clock of Server.
	Time   int64       `json:"time"`
	Action AuditAction `json:"action"`
	// Actor is "token:NAME", "oidc:NAME", "certificate:NAME", "user:NAME" or "anonymous". A count of refusals has none.
	Actor   string `json:"actor,omitempty"`
	Address string `json:"address,omitempty"`
	// Via is the name and the address of the server that made the request on behalf of Actor.
	Via    string `json:"via,omitempty"`
	Server string `json:"server,omitempty"`
	// Details has the parameters of the request.
	Details map[string]string `json:"details,omitempty"`
	// Error is the cause of a refusal, or of the failure of a request that an earlier entry records.
	Error string `json:"error,omitempty"`
}

// AuditFilter selects audit entries. An empty field selects all.
type AuditFilter struct {
	Interval *Interval
	Action   AuditAction
	Actor    string
	Stream   StreamID
	// StreamName is optional. It excludes the exports without a list of streams whose prefix does not select Stream.
	StreamName string
	// Limit is the number of the newest matches that are returned, or 0 for DefaultAuditLimit.
	Limit int
}

// Validate returns an error with CodeInvalid for an unknown action or a limit that is out of range.
func (f AuditFilter) Validate() error {
	if f.Action != "" && !slices.Contains(auditActions, f.Action) {
		return Errorf(CodeInvalid, "action=%.64q, expected one of %v", f.Action, auditActions)
	}
	if f.Limit < 0 || f.Limit > MaxAuditLimit {
		return Errorf(CodeInvalid, "limit=%d, expected 1 to %d", f.Limit, MaxAuditLimit)
	}
	return nil
}

// GetInterval returns AllTime if Interval is nil.
func (f AuditFilter) GetInterval() Interval {
	if f.Interval == nil {
		return AllTime
	}
	return *f.Interval
}

// Matches reports whether f selects entry.
func (f AuditFilter) Matches(entry AuditEntry) bool {
	interval := f.GetInterval()
	return interval.Start <= entry.Time && entry.Time < interval.End &&
		(f.Action == "" || f.Action == entry.Action) &&
		(f.Actor == "" || f.Actor == entry.Actor) &&
		(f.Stream == StreamID{} || strings.Contains(entry.Details["stream_id"], f.Stream.String()) || f.mayIncludeStream(entry))
}

// mayIncludeStream reports whether entry is an export that does not list its streams, such as a subscription to a prefix, and can have f.Stream.
func (f AuditFilter) mayIncludeStream(entry AuditEntry) bool {
	subject := entry.Details
	if entry.Action != AuditExport || (subject["stream_id"] != "" && subject["more_streams"] == "") {
		return false
	}
	if subject["more_streams"] == "" && subject["stream"]+subject["id"] != "" { // Release 0.5.0 has recorded only the parameters.
		return strings.Contains(subject["id"], f.Stream.String()) || (f.StreamName != "" && strings.Contains(" "+subject["stream"]+" ", " "+f.StreamName+" "))
	}
	return f.StreamName == "" || strings.HasPrefix(f.StreamName, subject["prefix"])
}
