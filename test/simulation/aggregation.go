package simulation

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/server/node/aggregator"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const countAggregatedSessions = "aggregated sessions"

// aggregatorConnection is a producer's connection to an aggregator.
type aggregatorConnection struct {
	cancel context.CancelFunc
	stream transport.Stream
	// channels has what the checker knows of each open session.
	channels map[uint64]*writeConnection
}

func (s *nodeService) serveProducer(stream transport.Stream) {
	if s.aggregator == nil {
		s.aggregator = aggregator.New(aggregator.Dependencies{
			Scheduler:   s.endpoint.Process.GetScheduler(),
			IsPermitted: func(string) bool { return true },
			DialChannels: func(ctx context.Context, address string) (transport.Stream, error) {
				return network.DialStream(ctx, s.endpoint, address, (*nodeService).serveChannels)
			},
		})
	}
	s.aggregator.Serve(stream, &pb.ChannelCaller{IsUnrestricted: true})
}

func (s *nodeService) serveChannels(stream transport.Stream) {
	s.ServeChannels(stream, func(channel *multiplex.Channel, _ *pb.ChannelCaller) { s.serveWriteStream(channel) })
}

func (p *producerClient) openAggregator(opened *producer.Aggregator) {
	ctx, cancel := context.WithCancel(context.Background())
	connection := &aggregatorConnection{cancel: cancel, channels: map[uint64]*writeConnection{}}
	p.aggregators[opened] = connection
	p.scheduler.AfterFunc(opened.StartAt.Sub(p.scheduler.Now()), func() {
		err := p.receiveBatches(ctx, opened, connection)
		p.queue.HandleAggregatorFailure(p.scheduler.Now(), opened, series.AsError(err))
		p.executeActions()
	})
}

func (p *producerClient) receiveBatches(ctx context.Context, opened *producer.Aggregator, connection *aggregatorConnection) (err error) {
	connection.stream, err = network.DialStream(ctx, p.endpoint, opened.Address, (*nodeService).serveProducer)
	if err != nil {
		return err
	}
	return multiplex.ReceiveBatches(connection.stream, func(batch *pb.ChannelBatch, _ bool) error {
		for index, id := range batch.Channels {
			if channel := connection.channels[id]; channel != nil {
				var response pb.WriteResponse
				p.cluster.requireNoError(pb.Unmarshal(batch.Frames[index], &response))
				p.checkResponse(channel, &response)
			}
		}
		p.queue.HandleBatch(p.scheduler.Now(), opened, batch)
		p.executeActions()
		return nil
	})
}

func (p *producerClient) sendBatch(target *producer.Aggregator) {
	var batch producer.Batch
	hasBatch := p.queue.TakeBatch(p.scheduler.Now(), target, &batch)
	if !hasBatch {
		return
	}
	connection, message := p.aggregators[target], batch.BuildMessage()
	for _, open := range message.Opens {
		if !open.IsPing {
			connection.channels[open.Channel] = &writeConnection{decoder: newMutationDecoder(p.workload.streams)}
			p.workload.forwarders[open.Address] = target.Address
			p.cluster.count(countAggregatedSessions)
		}
	}
	for index, id := range message.Channels {
		p.recordFrame(connection.channels[id], message.Frames[index])
	}
	for _, id := range message.ClosedChannels {
		delete(connection.channels, id)
	}
	connection.stream.Send(message)
	p.executeActions()
}

func (p *producerClient) recordFrame(channel *writeConnection, frame []byte) {
	if channel.hello == nil {
		channel.hello = new(pb.WriteHello)
		p.cluster.requireNoError(pb.Unmarshal(frame, channel.hello))
		return
	}
	var request pb.WriteRequest
	p.cluster.requireNoError(pb.UnmarshalAliasing(frame, &request))
	p.recordRequest(channel, &request)
}
