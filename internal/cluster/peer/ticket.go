package peer

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// EncodeTicket returns the message of ticket.
func EncodeTicket(ticket cluster.Ticket) *pb.CallTicket {
	return &pb.CallTicket{
		Generation: ticket.Generation, Journal: uint64(ticket.Journal),
		JournalRevision: ticket.JournalRevision, SettingsRevision: ticket.SettingsRevision,
	}
}

// DecodeTicket is the inverse of EncodeTicket.
func DecodeTicket(message *pb.CallTicket) cluster.Ticket {
	return cluster.Ticket{
		Generation: message.Generation, Journal: cluster.JournalID(message.Journal),
		JournalRevision: message.JournalRevision, SettingsRevision: message.SettingsRevision,
	}
}
