package simulation

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// producer executes the actions of a producer.Queue, as a client.Writer does. It watches the routes of every node.
type producerClient struct {
	cluster   *Cluster
	workload  *workload
	index     int
	endpoint  *network.Endpoint
	scheduler task.Scheduler

	queue        *producer.Queue
	connections  map[*producer.Session]*writeConnection
	aggregators  map[*producer.Aggregator]*aggregatorConnection
	counts       map[uint64]*countedMutations // By the first generation.
	pendingCount int
}

// writeConnection is the connection of a session.
type writeConnection struct {
	cancel  context.CancelFunc
	stream  transport.Stream
	hello   *pb.WriteHello
	decoder mutationDecoder
	// counted is nil until the handshake is complete.
	counted *countedMutations
}

// countedMutations belongs to the connections that continue one count.
type countedMutations struct {
	// The node has acknowledged the first durableCount of sent.
	sent         []sentMutation
	durableCount uint64
}

type sentMutation struct {
	parts    []streamMutation
	sentAt   time.Duration
	isResent bool
}

func newProducer(w *workload, index int, endpoint *network.Endpoint) *producerClient {
	config := w.cluster.Settings.Queue
	config.Producer = w.cluster.random.Uint64()
	return &producerClient{
		cluster: w.cluster, workload: w, index: index, endpoint: endpoint, scheduler: endpoint.Process.GetScheduler(),
		queue: producer.New(config, producer.NewUnassignedTable(w.cluster.Settings.RangeCount)), connections: map[*producer.Session]*writeConnection{},
		counts: map[uint64]*countedMutations{}, aggregators: map[*producer.Aggregator]*aggregatorConnection{},
	}
}

func (p *producerClient) run(ctx context.Context) {
	p.cluster.watchRoutes(ctx, p.endpoint, func(routes *producer.RouteTable) {
		p.queue.SetRoutes(p.scheduler.Now(), routes)
		p.executeActions()
	})
	p.scheduler.Go(func() {
		p.scheduler.Repeat(ctx, producer.TickInterval, func() {
			p.queue.Tick(p.scheduler.Now())
			p.executeActions()
		})
	})
	p.scheduler.Go(func() { p.cluster.reportProducer(ctx, p.endpoint, uint64(p.index)) })
	settings, sets := p.cluster.Settings, p.workload.drawStreamSets()
	for p.scheduler.Sleep(ctx, p.drawWriteDelay()) {
		if p.pendingCount < settings.MaxPendingWrites && !p.workload.isIngestStopped {
			write := p.workload.drawWrite(p.index, sets, p.queue.GetRouting())
			p.pendingCount++
			p.queue.Submit(p.scheduler.Now(), &write.queued)
			p.executeActions()
			for _, client := range p.workload.httpClients {
				p.submitAttempt(client, sets)
			}
		}
	}
}

// drawWriteDelay is often shorter than a round trip, so that writes are pipelined.
func (p *producerClient) drawWriteDelay() time.Duration {
	interval := p.cluster.Settings.WriteInterval
	return p.cluster.loop.DrawDuration(0, choose(p.cluster.random, time.Millisecond, 3*interval, 3*interval))
}

func (p *producerClient) executeActions() {
	for _, action := range p.queue.TakeActions() {
		switch action.Kind {
		case producer.OpenSession:
			p.openSession(action.Session)
		case producer.SendRequest:
			p.scheduler.Go(func() { p.sendRequest(action.Session) })
		case producer.StartProbe:
			p.scheduler.Go(func() { p.runProbe(action.Probe) })
		case producer.CloseSession:
			p.connections[action.Session].cancel()
			delete(p.connections, action.Session)
		case producer.OpenAggregator:
			p.openAggregator(action.Aggregator)
		case producer.SendBatch:
			p.scheduler.Go(func() { p.sendBatch(action.Aggregator) })
		case producer.CloseAggregator:
			p.aggregators[action.Aggregator].cancel()
			delete(p.aggregators, action.Aggregator)
		case producer.CompleteWrite:
			p.pendingCount--
			p.workload.completeWrite(action.Write.Token.(*clientWrite))
		}
	}
}

func (p *producerClient) openSession(session *producer.Session) {
	ctx, cancel := context.WithCancel(context.Background())
	connection := &writeConnection{cancel: cancel, hello: session.Hello, decoder: newMutationDecoder(p.workload.streams)}
	p.connections[session] = connection
	p.cluster.count("sessions")
	p.workload.forwarders[session.Address] = session.Forwarder
	if session.Forwarder != route.Direct {
		p.cluster.count("forwarded sessions")
		p.cluster.Log("producer%d connects to %s through %s", p.index, session.Address, session.Forwarder)
	}
	delay := session.StartAt.Sub(p.scheduler.Now())
	p.scheduler.AfterFunc(delay, func() {
		err := p.runSession(ctx, session, connection)
		p.queue.HandleDisconnect(p.scheduler.Now(), session, series.AsError(err))
		p.executeActions()
	})
}

func (p *producerClient) runSession(ctx context.Context, session *producer.Session, connection *writeConnection) (err error) {
	connection.stream, err = p.dialOwner(ctx, session.Address, session.Forwarder, (*nodeService).serveWriteStream)
	if err != nil {
		return err
	}
	connection.stream.Send(session.Hello)
	return transport.ReceiveEach(connection.stream, func(response *pb.WriteResponse, _ bool) error {
		p.checkResponse(connection, response)
		if response.Refusal != nil {
			p.cluster.count("writes refused as " + response.Refusal.Code)
		}
		p.queue.HandleResponse(p.scheduler.Now(), session, response)
		p.executeActions()
		return nil
	})
}

// checkResponse passes the mutations that response acknowledges to the checker.
func (p *producerClient) checkResponse(connection *writeConnection, response *pb.WriteResponse) {
	hello := connection.hello
	switch {
	case connection.counted != nil:
	case response.AcceptedCount != nil:
		connection.counted = p.counts[hello.FirstGeneration]
		p.cluster.count("continued sessions")
	default:
		connection.counted = new(countedMutations)
		p.counts[hello.Generation] = connection.counted
	}
	counted := connection.counted
	if response.DurableCount > counted.durableCount {
		p.cluster.checker.checkAcknowledgements(counted.sent[counted.durableCount:response.DurableCount])
		counted.durableCount = response.DurableCount
	}
	if response.AcceptedCount != nil {
		counted.sent = counted.sent[:*response.AcceptedCount]
	}
}

func (p *producerClient) sendRequest(session *producer.Session) {
	var request producer.Request
	hasRequest := p.queue.TakeRequest(session, &request)
	if !hasRequest {
		return
	}
	connection, message := p.connections[session], request.BuildMessage()
	p.recordRequest(connection, message)
	connection.stream.Send(message)
	p.executeActions()
}

func (p *producerClient) recordRequest(connection *writeConnection, message *pb.WriteRequest) {
	connection.decoder.defineLayouts(message.Layouts)
	for _, mutation := range message.Mutations {
		parts, err := connection.decoder.decodeMutation(mutation)
		p.cluster.requireNoError(err)
		connection.counted.sent = append(connection.counted.sent, sentMutation{parts, p.cluster.Now(), mutation.Resend != nil || mutation.Request != nil})
	}
}
