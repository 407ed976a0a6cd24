package simulation

import (
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	checkSnapshotContent = "a snapshot holds the writes before its request, and none after its reply"
	checkSnapshotKept    = "a snapshot stays readable and unchanged until its deletion"
)

// snapshotOperations are drawn like faults, because their flushes hide defects of the replay.
var snapshotOperations = []fault{
	makeFault("whole snapshot", func(c *Cluster) { c.startOperation(func() { c.CreateSnapshot(nil) }) }),
	makeFault("partial snapshot", func(c *Cluster) { c.startOperation(func() { c.CreateSnapshot(c.drawSelection()) }) }),
	{"deletion of a snapshot", (*Cluster).deleteOldestSnapshot},
	undoOperation,
	runsOperation,
	backupOperation,
}

// namedSnapshot is a snapshot whose creation was acknowledged.
type namedSnapshot struct {
	series.Snapshot
	contents []model.Content // By stream index.
}

func (s *nodeService) createSnapshot(ctx context.Context, request *pb.CreateSnapshotRequest) (*pb.Snapshot, error) {
	return s.GetSnapshotService().CreateSnapshot(ctx, request)
}

func (s *nodeService) deleteSnapshot(ctx context.Context, request *pb.DeleteSnapshotRequest) (*pb.DeleteSnapshotResponse, error) {
	return s.GetSnapshotService().DeleteSnapshot(ctx, request)
}

// callAnyNode is a command that makes up to two attempts, each on a random node.
func callAnyNode[Request, Response any](c *Cluster, name string,
	method func(*nodeService, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	for attempt := 0; attempt < 2 && response == nil; attempt++ {
		err = c.runCommand(name, commandTimeout, func(ctx context.Context, endpoint *network.Endpoint) (err error) {
			response, err = network.Call(ctx, endpoint, c.drawNode().Name, method, request)
			return err
		})
		isExpected := series.HasCode(err, series.CodeNotFound)
		if err != nil && !series.AsError(err).Retryable() && !isExpected {
			c.Fail(checkNoError, "the command %q failed: %v", name, err)
		}
	}
	return response, err
}

func (c *Cluster) drawSelection() *pb.SnapshotSelection {
	start := firstTime + c.random.Int64N(model.TimeCount/2)
	return &pb.SnapshotSelection{
		Streams:  [][]byte{choose(c.random, c.workload.streams...).ID[:], choose(c.random, c.workload.streams...).ID[:]},
		Interval: &pb.Interval{Start: start, End: start + 1 + c.random.Int64N(model.TimeCount/2)},
	}
}

// CreateSnapshot creates and checks a snapshot, and reports whether that was acknowledged. selection may be nil.
func (c *Cluster) CreateSnapshot(selection *pb.SnapshotSelection) bool {
	name := fmt.Sprint("running-data-backup-", c.random.Uint32()) // A backup must not mistake it for its own.
	request := &pb.CreateSnapshotRequest{Name: name, Request: c.random.Uint64(), Selection: selection}
	checkCut, finishedClients := c.checker.beginCut(), c.checker.undoClients
	response, err := callAnyNode(c, "snapshot create", (*nodeService).createSnapshot, request)
	if err != nil {
		return false
	}
	c.count("checked snapshots")
	created := &namedSnapshot{Snapshot: response.ToSeries()}
	created.contents = c.checker.readSnapshot(c.Bucket.Objects, created.ID)
	checkCut(created.contents, selection)
	if roots, err := snapshot.ReadManifest(context.Background(), c.Bucket.Objects, created.ID); err == nil && selection == nil { // readSnapshot has reported err.
		c.checker.checkStoredRuns(finishedClients, func(rangeIndex uint32) []byte { return roots[rangeIndex] })
	}
	c.checker.snapshots = append(c.checker.snapshots, created)
	return true
}

func (c *Cluster) deleteOldestSnapshot() bool {
	if len(c.checker.snapshots) == 0 {
		return false
	}
	request := &pb.DeleteSnapshotRequest{Id: uint64(c.checker.snapshots[0].ID)}
	c.checker.snapshots = c.checker.snapshots[1:]
	c.startOperation(func() { _, _ = callAnyNode(c, "snapshot delete", (*nodeService).deleteSnapshot, request) })
	return true
}

// beginCut returns a check that each stream has the selected part of its content at a position
// between the one that is visible now and the last one that is journaled at the check.
func (k *checker) beginCut() (check func([]model.Content, *pb.SnapshotSelection)) {
	var minPositions []cluster.Position
	for _, target := range k.streams {
		minPositions = append(minPositions, target.visiblePosition)
	}
	return func(contents []model.Content, selection *pb.SnapshotSelection) {
		for index, actual := range contents {
			target := k.streams[index]
			omitted := model.Mutation{Times: findOmittedTimes(target, selection)}
			expected := k.computeContent(target, minPositions[index])
			expected.Apply(omitted)
			for _, write := range target.writes[target.countWritesUpTo(minPositions[index]):] {
				if actual != expected && k.isReplayed(target, write) {
					expected.Apply(write.mutation)
					expected.Apply(omitted)
				}
			}
			if actual != expected {
				k.cluster.Fail(checkSnapshotContent, "stream %d has %v, expected %v or an earlier content", index, actual, expected)
			}
		}
	}
}

func findOmittedTimes(target *stream, selection *pb.SnapshotSelection) uint64 {
	switch {
	case selection == nil:
		return 0
	case slices.ContainsFunc(selection.Streams, func(id []byte) bool { return series.StreamID(id) == target.ID }):
		return model.AllTimes &^ makeIntervalSet(selection.Interval)
	default:
		return model.AllTimes
	}
}

func (k *checker) readSnapshot(objects objectstore.Store, id series.SnapshotID) []model.Content {
	roots, err := snapshot.ReadManifest(context.Background(), objects, id)
	if err != nil {
		k.cluster.Fail(checkSnapshotKept, "snapshot %v: %v", id, err)
		return nil
	}
	return k.readRoots(objects, roots)
}

// readRoots returns the content of each stream.
func (k *checker) readRoots(objects objectstore.Store, roots snapshot.Roots) (contents []model.Content) {
	trees := tree.NewSerialStore(k.cluster.operator.Process.GetScheduler(), objects)
	for _, target := range k.streams {
		content, err := readContent(context.Background(), trees, tree.RangeState{Root: roots[target.rangeIndex]}, target.ID)
		if err != nil {
			k.cluster.Fail(checkSnapshotKept, "stream %d is unreadable: %v", target.index, err)
		}
		contents = append(contents, content)
	}
	return contents
}

// checkNamedSnapshots follows each deletion of an object, and the recovery.
func (k *checker) checkNamedSnapshots() {
	for _, kept := range k.snapshots {
		if k.state.FindSnapshot(kept.ID) == nil {
			k.cluster.Fail(checkSnapshotKept, "the config store lacks snapshot %v", kept.ID)
		}
		if actual := k.readSnapshot(k.cluster.Bucket.Objects, kept.ID); !slices.Equal(actual, kept.contents) {
			k.cluster.Fail(checkSnapshotKept, "snapshot %v has %v, expected %v", kept.ID, actual, kept.contents)
		}
	}
}

// describeUnreclaimedSnapshot expects no record of a failed creation, and no object without a record.
func (c *Cluster) describeUnreclaimedSnapshot() string {
	names, _ := snapshot.ListObjects(context.Background(), c.Bucket.Objects) // A store in memory does not fail.
	for _, record := range c.GetState().ListSnapshots() {
		if !record.IsComplete() {
			return fmt.Sprintf("snapshot %v is incomplete", record.ID)
		}
		delete(names, record.ID)
	}
	if len(names) > 0 {
		return fmt.Sprintf("the objects %v remain", names)
	}
	return ""
}
