package simulation

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const checkUndo = "an undo restores the deleted points, and keeps the later writes"

var undoOperation = fault{"undone deletion", func(c *Cluster) bool {
	c.startOperation(c.UndoDeletion)
	return true
}}

// undoClient is the only writer of its stream, and retries without a limit, so it knows the content exactly.
type undoClient struct {
	*producerClient
	stream series.Stream
	layout *producer.Layout
	// expected has all writes, and no deletion.
	expected model.Content
	// runs is set by writeRuns, and has all versions.
	runs *runContents
}

// UndoDeletion writes to a new stream before and after a deletion and during its undo, and checks the result.
func (c *Cluster) UndoDeletion() { c.runUndoClient((*undoClient).deleteAndUndo) }

// runUndoClient runs script with the client of a new stream.
func (c *Cluster) runUndoClient(script func(*undoClient, context.Context) error) {
	err := c.runCommand("undo", time.Hour, func(ctx context.Context, endpoint *network.Endpoint) error {
		return script(c.startUndoClient(ctx, endpoint), ctx)
	})
	if err != nil {
		c.Fail(checkUndo, "%v", err)
	}
}

func (c *Cluster) startUndoClient(ctx context.Context, endpoint *network.Endpoint) *undoClient {
	u := &undoClient{producerClient: newProducer(c.workload, c.Settings.ProducerCount, endpoint)}
	// No subscriber selects a name without digits.
	u.stream = series.Named(strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(c.random.Uint64())))
	u.layout = producer.NewLayout([]series.Stream{u.stream}, c.Settings.RangeCount)
	u.queue = producer.New(producer.Config{Producer: c.random.Uint64()}, producer.NewUnassignedTable(c.Settings.RangeCount))
	u.pendingCount = c.Settings.MaxPendingWrites // It draws no other writes.
	u.scheduler.Go(func() { u.run(ctx) })
	return u
}

func (u *undoClient) deleteAndUndo(ctx context.Context) error {
	c := u.cluster
	deletionID := c.random.Uint64()
	for _, add := range []func(*producer.Write){u.addPoints, u.addPoints, u.drawDeletion(deletionID), u.addPoints} {
		u.waitForWrite(ctx, u.submitWrite(add))
		u.scheduler.Sleep(ctx, choose(c.random, 0, c.loop.DrawDuration(0, time.Second)))
	}
	concurrentWrite := u.submitWrite(u.addPoints)
	if err := u.undoDeletion(ctx, deletionID); err != nil {
		return err
	}
	u.waitForWrite(ctx, concurrentWrite)
	return u.checkContent(ctx)
}

func (u *undoClient) undoDeletion(ctx context.Context, id uint64) error {
	request := &pb.UndoDeletionsRequest{Deletions: []*pb.Deletion{{Id: id, Stream: pb.NewStream(u.stream)}}}
	_, err := callUntilAnswered(ctx, u, (*nodeService).UndoDeletions, request)
	return err
}

// checkContent compares the stream with u.expected, now and after the recovery.
func (u *undoClient) checkContent(ctx context.Context) error {
	c := u.cluster
	actual, err := callUntilAnswered(ctx, u, (*nodeService).queryStream, &u.stream.ID)
	if err == nil && *actual != u.expected {
		return fmt.Errorf("stream %s has %v, expected %v", u.stream.ID, *actual, u.expected)
	}
	c.checker.undoClients = append(c.checker.undoClients, u)
	return err
}

func (u *undoClient) addPoints(write *producer.Write) {
	frames := u.workload.drawFrames(1, 12)
	write.AddFrames(u.layout, frames)
	u.expected.Apply(model.Mutation{Times: makeTimeSet(frames.Times), Value: uint32(frames.Values[0])})
}

func (u *undoClient) drawDeletion(id uint64) func(*producer.Write) {
	kind, interval := pb.Mutation_KIND_DELETE_INTERVAL, &pb.Interval{Start: firstTime + 8, End: firstTime + 40}
	if u.cluster.loop.DrawChance(0.5) {
		kind, interval = pb.Mutation_KIND_DELETE_STREAM, nil
	}
	return func(write *producer.Write) { write.AddDeletion(u.layout, kind, interval, id) }
}

func (u *undoClient) submitWrite(add func(*producer.Write)) *clientWrite {
	write := new(clientWrite)
	write.queued = producer.MakeWrite(u.queue.GetRouting(), write)
	add(&write.queued)
	u.pendingCount++
	u.queue.Submit(u.scheduler.Now(), &write.queued)
	u.executeActions()
	return write
}

func (u *undoClient) waitForWrite(ctx context.Context, write *clientWrite) {
	for !write.isComplete {
		u.scheduler.Sleep(ctx, 20*time.Millisecond)
	}
}

// callUntilAnswered calls random nodes until one succeeds, or fails with an error that is not retryable.
func callUntilAnswered[Request, Response any](ctx context.Context, u *undoClient,
	method func(*nodeService, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	for {
		callContext, cancel := u.scheduler.WithTimeout(ctx, commandTimeout)
		response, err := network.Call(callContext, u.endpoint, u.cluster.drawNode().Name, method, request)
		cancel()
		if err == nil || !series.AsError(err).Retryable() {
			return response, err
		}
		u.scheduler.Sleep(ctx, pollInterval)
	}
}

// checkUndoneStreams requires that everything is flushed.
func (k *checker) checkUndoneStreams() {
	k.checkStoredRuns(k.undoClients, func(rangeIndex uint32) []byte { return k.state.Ranges[rangeIndex].Root })
	trees := tree.NewSerialStore(k.cluster.operator.Process.GetScheduler(), k.cluster.Bucket.Objects)
	for _, u := range k.undoClients {
		root := k.state.Ranges[series.RangeOf(u.stream.ID, len(k.state.Ranges))].Root
		if actual, err := readContent(context.Background(), trees, tree.RangeState{Root: root}, u.stream.ID); actual != u.expected {
			k.cluster.Fail(checkUndo, "the last root of stream %s has %v (%v), expected %v", u.stream.ID, actual, err, u.expected)
		}
	}
}
