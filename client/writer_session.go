package client

import (
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/series"
)

// sessionProtocol is the connectionProtocol of a session that has its own connection to the owner.
type sessionProtocol struct {
	writer  *Writer
	session *producer.Session
	request producer.Request
}

func (w *Writer) connectSession(session *producer.Session) *writeConnection {
	target := dialTarget{w.client.dialer.ForwardThrough(session.Forwarder), session.Address, transport.WritePath, session.StartAt, []pb.Message{session.Hello}}
	return w.startConnection(target, &sessionProtocol{writer: w, session: session})
}

func (p *sessionProtocol) receiveMessages(conn *transport.Conn) error {
	return transport.ReceiveEach(conn, func(response *pb.WriteResponse, mayBlock bool) error {
		if response.Refusal != nil && !mayBlock {
			return transport.ErrWouldBlock // A refusal can move many mutations.
		}
		return p.writer.applyResponse(mayBlock, func() { p.writer.queue.HandleResponse(time.Now(), p.session, response) })
	})
}

func (p *sessionProtocol) sendMessage(conn *transport.Conn) {
	var hasRequest bool
	p.writer.applyEvent(func() { hasRequest = p.writer.queue.TakeRequest(p.session, &p.request) })
	if hasRequest {
		p.writer.client.routes.writtenBytes.Add(p.request.GetSizeBytes())
		conn.Send(p.request.BuildMessage())
		p.request.Reset()
	}
}

func (p *sessionProtocol) reportFailure(failure *series.Error) {
	p.writer.queue.HandleDisconnect(time.Now(), p.session, failure)
}
