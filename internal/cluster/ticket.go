package cluster

import (
	"errors"
	"slices"
)

// ErrTicketOutdated means that an attempt must not take effect any more. Its client can repeat the call with a new Ticket.
var ErrTicketOutdated = errors.New("the cluster state has changed since the call began")

// Ticket has the revisions at which one attempt of a client's call may take effect.
//
// Invariant: a client gets the ticket of an attempt only after that of its previous attempt is revoked.
type Ticket struct {
	Generation       uint64
	Journal          JournalID
	JournalRevision  int64
	SettingsRevision int64
}

// IssueTicket returns a ticket for the node that writes journal.
func (s *State) IssueTicket(journal JournalID) (Ticket, error) {
	if !s.IsOpen(journal) {
		return Ticket{}, ErrFenced
	}
	return Ticket{s.Generation, journal, s.Journals[journal].Revision, s.Settings.Revision}, nil
}

// IsValid reports whether the journal of t is unchanged in state.
func (t Ticket) IsValid(state *State) bool {
	return state.Generation == t.Generation && state.IsOpen(t.Journal) && state.Journals[t.Journal].Revision == t.JournalRevision
}

// IsKnownTo reports whether state is recent enough for Revoke.
func (t Ticket) IsKnownTo(state *State) bool {
	return state.Generation > t.Generation || (state.Generation == t.Generation && state.Revision >= t.JournalRevision)
}

// Revoke is the Decision that makes t invalid. It stores the record of the journal again.
func (t Ticket) Revoke(state *State) ([]Step, error) {
	if !t.IsValid(state) {
		return nil, nil
	}
	return []Step{{Journal: new(*state.Journals[t.Journal])}}, nil
}

// RequireTicket returns decide, restricted so that its steps commit only while ticket is valid.
func RequireTicket(ticket Ticket, decide Decision) Decision {
	return func(state *State) ([]Step, error) {
		steps, err := decide(state)
		if len(steps) > 0 && !ticket.IsValid(state) {
			return nil, ErrTicketOutdated
		}
		for index := range steps {
			steps[index].Guards = append(slices.Clip(steps[index].Guards), state.Journals[ticket.Journal])
		}
		return steps, err
	}
}

// ReplaceSettings returns decide, restricted so that it replaces only the settings of ticket. It also stores
// an unchanged value, so that no delayed attempt of this call or of an earlier one can follow.
func ReplaceSettings(ticket Ticket, decide Decision) Decision {
	return func(state *State) ([]Step, error) {
		steps, err := decide(state)
		isCurrent := state.Generation == ticket.Generation && state.Settings.Revision == ticket.SettingsRevision
		switch {
		case err != nil:
			return nil, err
		case isCurrent && len(steps) == 0:
			return []Step{{Settings: new(state.Settings)}}, nil
		case !isCurrent && len(steps) > 0:
			return nil, ErrTicketOutdated
		default:
			return steps, nil
		}
	}
}
