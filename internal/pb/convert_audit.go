package pb

import "github.com/phasordb/phasordb/series"

// NewAuditEntries returns the message of entries.
func NewAuditEntries(entries []series.AuditEntry) *AuditEntries {
	message := new(AuditEntries)
	for _, entry := range entries {
		message.Entries = append(message.Entries, &AuditEntry{
			Time: entry.Time, Action: string(entry.Action), Actor: entry.Actor, Address: entry.Address,
			Via: entry.Via, Server: entry.Server, Details: entry.Details, Error: entry.Error,
		})
	}
	return message
}

// ToSeries is the inverse of NewAuditEntries.
func (x *AuditEntries) ToSeries() []series.AuditEntry {
	entries := make([]series.AuditEntry, len(x.GetEntries()))
	for index, message := range x.GetEntries() {
		entries[index] = series.AuditEntry{
			Time: message.Time, Action: series.AuditAction(message.Action), Actor: message.Actor, Address: message.Address,
			Via: message.Via, Server: message.Server, Details: message.Details, Error: message.Error,
		}
	}
	return entries
}

// IsAudited reports whether a mutation of kind k needs an entry in the audit log.
func (k Mutation_Kind) IsAudited() bool {
	return k == Mutation_KIND_DELETE_INTERVAL || k == Mutation_KIND_DELETE_STREAM || k == Mutation_KIND_UPDATE_TAGS
}
