package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/clientcore/subscriber"
	"github.com/phasordb/phasordb/internal/clientcore/writequeue"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const checkDelivery = "a subscriber receives every write before its cursor, and reaches the stored state"

// subscriberClient follows streams. It often disconnects, and resumes from its cursor.
type subscriberClient struct {
	cluster   *Cluster
	scheduler task.Scheduler
	config    subscriber.Config
	mirrors   []*streamMirror
	// batchCounts are the choices for the number of batches after which it disconnects.
	batchCounts []int
	// startedAt is the time of its first cursor.
	startedAt time.Duration
	// obligations are in the order of their bounds.
	obligations []obligation
}

// streamMirror is what a subscriber has received of a stream.
type streamMirror struct {
	*stream
	content model.Content
	// positions has, for each timestamp, the latest write that any received mutation can be.
	positions [model.TimeCount]cluster.Position
}

// obligation lists, for each mirror, writes that have stamps below bound. A position would not
// identify them, because a restore can add writes before it that a seal had discarded.
type obligation struct {
	bound  stamp.Stamp
	writes [][]*journaledWrite
}

// StartSubscriber adds a client that subscribes to most streams, and checks what it receives.
func (c *Cluster) StartSubscriber() { c.startSubscriber(3, 30, 300) }

func (c *Cluster) startSubscriber(batchCounts ...int) {
	c.workload.subscriber = &subscriberClient{cluster: c, batchCounts: batchCounts}
	c.ClientHosts[0].addServer("subscriber", c.workload.subscriber.run)
}

func (s *subscriberClient) run(ctx context.Context, endpoint *network.Endpoint) {
	c := s.cluster
	s.scheduler = endpoint.Process.GetScheduler()
	var routes []writequeue.Route
	var routesChanged task.Broadcast
	hasRoutes := routesChanged.Next()
	c.watchRoutes(ctx, endpoint, func(changed []writequeue.Route) {
		routes = changed
		routesChanged.Notify()
	})
	if !s.scheduler.Wait(ctx, hasRoutes) {
		return
	}
	s.config = subscriber.Config{
		Scheduler: s.scheduler,
		OnFailure: func(address string, failure *series.Error) {
			c.Log("the subscription to %s fails: %v", address, failure)
			c.count("subscription retries: " + string(failure.Code))
		},
		WatchRoutes: func() ([]writequeue.Route, <-chan struct{}) { return routes, routesChanged.Next() },
		Subscribe: func(ctx context.Context, address string, request *pb.SubscribeRequest, consume func(*pb.SubscribeResponse) error) error {
			return network.CallStream(ctx, endpoint, address, (*nodeService).Subscribe, request, consume)
		},
	}
	s.drawSelection(c.workload.streams)
	for c.requireNoError(s.receiveChanges(ctx)) {
		s.scheduler.Sleep(ctx, choose(c.random, 0, 100*time.Millisecond, 2*time.Second))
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
	if isFirst && series.HasCode(err, series.CodeInvalid) && c.Settings.StartsAtVersion1 {
		return nil
	} else if err != nil {
		return err
	}
	if isFirst {
		s.config.Cursor, s.startedAt = cursor, c.Now()
	}
	for range choose(c.random, s.batchCounts...) {
		batch, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		for _, change := range batch.Changes {
			s.applyChange(change)
		}
		s.config.Cursor = batch.Cursor
		s.checkCursor()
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

func (s *subscriberClient) applyMutation(mirror *streamMirror, received model.Mutation) {
	s.cluster.count("delivered mutations")
	mirror.content.Apply(received)
	var explainedTimes uint64
	for _, write := range mirror.writes {
		if write.mutation.Value != received.Value || !s.cluster.checker.isReplayed(mirror.stream, write) {
			continue
		}
		explainedTimes |= write.mutation.Times
		for time := range mirror.positions {
			if (write.mutation.Times&received.Times)>>time&1 == 1 && mirror.positions[time].Before(write.position) {
				mirror.positions[time] = write.position
			}
		}
	}
	if received.Value != 0 && received.Times&explainedTimes == 0 {
		s.cluster.Fail(checkDelivery, "stream %d has no write of the received %+v", mirror.index, received)
	}
}

// addObligation uses the highest stamp that any node can have issued.
func (s *subscriberClient) addObligation() {
	c := s.cluster
	var added obligation
	for _, r := range c.GetState().Ranges {
		added.bound.EpochSum += r.Epoch
	}
	for _, host := range c.Hosts {
		added.bound.Time = max(added.bound.Time, virtual.StartTime.Add(c.Now()+host.maxClockOffset+time.Millisecond).UnixNano())
	}
	for _, mirror := range s.mirrors {
		added.writes = append(added.writes, s.listEffectiveWrites(mirror.stream, mirror.visiblePosition))
	}
	s.obligations = append(s.obligations, added)
}

func (s *subscriberClient) checkCursor() {
	cursor, err := subscriber.ParseCursor(s.config.ClusterID, s.config.Cursor)
	s.cluster.requireNoError(err)
	for ; len(s.obligations) > 0 && s.obligations[0].bound.Before(cursor); s.obligations = s.obligations[1:] {
		s.cluster.count("checked cursors")
		for index, mirror := range s.mirrors {
			if obstacle := s.describeMissingWrite(mirror, s.obligations[0].writes[index]); obstacle != "" {
				s.cluster.Fail(checkDelivery, "at the cursor %+v, %s", cursor, obstacle)
			}
		}
	}
}

// describeMissingWrite expects the last of writes for each timestamp, or a later write.
func (s *subscriberClient) describeMissingWrite(mirror *streamMirror, writes []*journaledWrite) string {
	var overwrittenTimes uint64
	for _, write := range slices.Backward(writes) {
		times := write.mutation.Times &^ overwrittenTimes
		overwrittenTimes |= times
		for time, received := range mirror.positions {
			if times>>time&1 == 1 && write.sentAt > s.startedAt && received.Before(write.position) {
				return fmt.Sprintf("stream %d lacks time=%d of %+v at %v", mirror.index, time, write.mutation, write.position)
			}
		}
	}
	return ""
}

// listEffectiveWrites omits the deletions in a stream that does not exist, which are not delivered.
func (s *subscriberClient) listEffectiveWrites(target *stream, position cluster.Position) (writes []*journaledWrite) {
	exists := false
	for _, write := range target.writes[:target.countWritesUpTo(position)] {
		if s.cluster.checker.isReplayed(target, write) && (exists || write.mutation.Value != 0) {
			writes = append(writes, write)
			exists = write.mutation != model.Mutation{Times: model.AllTimes}
		}
	}
	return writes
}

// describeDifference compares the mirrors with the roots, which must hold every write.
func (s *subscriberClient) describeDifference() string {
	if !s.cluster.GetState().Permits(cluster.FormatVersion2) {
		return ""
	}
	if s.config.Cursor == "" {
		return "the subscription has not started"
	}
	for _, mirror := range s.mirrors {
		flushed := s.listEffectiveWrites(mirror.stream, s.cluster.GetState().Ranges[mirror.rangeIndex].Flushed)
		if obstacle := s.describeMissingWrite(mirror, flushed); obstacle != "" {
			return obstacle
		}
		for time, expected := range s.cluster.checker.readRoot(mirror.stream) {
			if actual := mirror.content[time]; actual != expected && mirror.positions[time] != (cluster.Position{}) {
				return fmt.Sprintf("stream %d has value=%d at time=%d, expected %d", mirror.index, actual, time, expected)
			}
		}
	}
	return ""
}
