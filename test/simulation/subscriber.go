package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/subscriber"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// subscriberClient follows streams. It often disconnects, and resumes from one of its last cursors.
type subscriberClient struct {
	cluster *Cluster
	config  subscriber.Config
	mirrors []*streamMirror
	// batchCounts are the choices for the number of batches after which it disconnects.
	batchCounts []int
	// shouldDisconnect, if not nil, is called after each applied change.
	shouldDisconnect func(series.Change) bool
	// It does not connect before resumeAt.
	resumeAt time.Duration
	// cursors lacks those that follow one from which it has resumed.
	cursors []string
	// startedAt is the time of its first cursor.
	startedAt time.Duration
	// obligations are in the order of their bounds.
	obligations []obligation
}

// StartSubscriber adds a client that subscribes to most streams, and checks what it receives.
func (c *Cluster) StartSubscriber() {
	c.startSubscriber(3, 30, 300).shouldDisconnect = func(change series.Change) bool {
		return change.Kind != series.PointsWritten && !c.workload.isIngestStopped && c.loop.DrawChance(0.1)
	}
}

func (c *Cluster) startSubscriber(batchCounts ...int) *subscriberClient {
	c.workload.subscriber = &subscriberClient{cluster: c, batchCounts: batchCounts}
	c.ClientHosts[0].addServer("subscriber", c.workload.subscriber.run)
	return c.workload.subscriber
}

// serveSubscriber adds the caller, as the guard of a real server does.
func (s *nodeService) serveSubscriber(ctx context.Context, request *pb.SubscribeRequest, send func(*pb.SubscribeResponse) error) error {
	return s.Subscribe(security.WithCaller(ctx, security.Caller{}), request, send)
}

// makeSubscriberConfig returns once there are routes, or ctx has ended.
func (c *Cluster) makeSubscriberConfig(ctx context.Context, endpoint *network.Endpoint) subscriber.Config {
	scheduler := endpoint.Process.GetScheduler()
	var routes *producer.RouteTable
	var routesChanged task.Broadcast
	hasRoutes := routesChanged.Next()
	c.watchRoutes(ctx, endpoint, func(changed *producer.RouteTable) {
		routes = changed
		routesChanged.Notify()
	})
	scheduler.Wait(ctx, hasRoutes)
	return subscriber.Config{
		Scheduler: scheduler,
		OnFailure: func(address string, failure *series.Error) {
			c.Log("the subscription to %s fails: %v", address, failure)
			c.count("subscription retries: " + string(failure.Code))
		},
		WatchRoutes: func() (*producer.RouteTable, <-chan struct{}) { return routes, routesChanged.Next() },
		Subscribe: func(ctx context.Context, address string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
			return network.CallStream(ctx, endpoint, address, (*nodeService).serveSubscriber, request, consume)
		},
	}
}

func (s *subscriberClient) run(ctx context.Context, endpoint *network.Endpoint) {
	c := s.cluster
	s.config = c.makeSubscriberConfig(ctx, endpoint)
	s.drawSelection(c.workload.streams)
	for ctx.Err() == nil && c.requireNoError(s.receiveChanges(ctx)) {
		endpoint.Process.Sleep(ctx, max(choose(c.random, 0, 100*time.Millisecond, 2*time.Second), s.resumeAt-c.Now()))
		if len(s.cursors) > 0 {
			// A program can have applied changes after the last cursor that it has saved.
			s.cursors = s.cursors[:max(len(s.cursors)-choose(c.random, 0, 0, 0, 1, 2), 1)]
			s.config.Cursor = s.cursors[len(s.cursors)-1]
		}
		c.count("resumed subscriptions")
	}
}

func (s *subscriberClient) drawSelection(streams []*stream) {
	loop := s.cluster.loop
	usesFilter := loop.DrawChance(0.5)
	s.config.Filter.Contains = streams[0].Name[1:2]
	for index, target := range streams {
		if usesFilter && !s.config.Filter.Matches(target.Stream) || !usesFilter && index > 0 && loop.DrawChance(0.2) {
			continue
		}
		s.mirrors = append(s.mirrors, &streamMirror{stream: target})
		if !usesFilter {
			s.config.IDs = append(s.config.IDs, target.ID)
		}
	}
}

// receiveChanges returns after a random number of batches.
func (s *subscriberClient) receiveChanges(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, isFirst := s.cluster, s.config.Cursor == ""
	subscription, err := subscriber.Start(ctx, s.config)
	if err != nil {
		return err
	}
	cursor, err := subscription.WaitUntilStarted(ctx)
	if err != nil {
		return err
	}
	if isFirst {
		s.cursors, s.startedAt = []string{cursor}, c.Now()
	}
	for range choose(c.random, s.batchCounts...) {
		batch, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			s.applyChange(change)
			if s.shouldDisconnect != nil && s.shouldDisconnect(change) {
				return nil
			}
		}
		s.checkCursor(s.parseCursor(s.cursors[len(s.cursors)-1]), s.parseCursor(batch.Cursor))
		s.cursors = append(s.cursors, batch.Cursor)
		s.addObligation()
	}
	return nil
}

func (s *subscriberClient) applyChange(change series.Change) {
	for column, changed := range change.Streams {
		index := slices.IndexFunc(s.mirrors, func(mirror *streamMirror) bool { return mirror.ID == changed.ID })
		isUnnamedDeletion := change.Kind == series.StreamDeleted && changed.Name == ""
		if !isUnnamedDeletion && (index < 0 || changed.Name != s.mirrors[index].Name) {
			s.cluster.Fail(checkDelivery, "it received the stream %+v, which is not selected", changed)
		}
		if index < 0 {
			continue
		}
		for frame, time := range change.Times {
			value := change.Values[frame*len(change.Streams)+column]
			s.applyMutation(s.mirrors[index], model.Mutation{Times: makeTimeSet([]int64{time}), Value: uint32(value)})
		}
		if change.Kind != series.PointsWritten {
			s.applyMutation(s.mirrors[index], model.Mutation{Times: makeClippedSet(change.Interval)})
		}
	}
}
