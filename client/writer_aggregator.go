package client

import (
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/series"
)

// aggregatorProtocol is the connectionProtocol that carries many sessions through one node.
type aggregatorProtocol struct {
	writer     *Writer
	aggregator *producer.Aggregator
	batch      producer.Batch
}

func (w *Writer) connectAggregator(aggregator *producer.Aggregator) *writeConnection {
	target := dialTarget{w.client.dialer, aggregator.Address, transport.AggregatePath, aggregator.StartAt, nil}
	return w.startConnection(target, &aggregatorProtocol{writer: w, aggregator: aggregator})
}

func (p *aggregatorProtocol) receiveMessages(conn *transport.Conn) error {
	return multiplex.ReceiveBatches(conn, func(batch *pb.ChannelBatch, mayBlock bool) error {
		return p.writer.applyResponse(mayBlock, func() { p.writer.queue.HandleBatch(time.Now(), p.aggregator, batch) })
	})
}

func (p *aggregatorProtocol) sendMessage(conn *transport.Conn) {
	var hasBatch bool
	p.writer.applyEvent(func() { hasBatch = p.writer.queue.TakeBatch(time.Now(), p.aggregator, &p.batch) })
	if hasBatch {
		p.writer.client.routes.writtenBytes.Add(p.batch.GetSizeBytes())
		conn.Send(p.batch.BuildMessage())
		p.batch.Reset()
	}
}

func (p *aggregatorProtocol) reportFailure(failure *series.Error) {
	p.writer.queue.HandleAggregatorFailure(time.Now(), p.aggregator, failure)
}
