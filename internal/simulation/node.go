package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/placement"
	tasks "github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/series"
)

const (
	writerTickInterval = 2 * protocol.HeartbeatInterval
	queryTimeout       = 5 * time.Second
	bufferLimitBytes   = 1 << 20
)

// node is one incarnation of a node. It drives a protocol.Appender and a writebuffer.Set.
type node struct {
	*process
	journal     *cluster.Journal
	appender    *protocol.Appender
	connections []*connection
	buffers     *writebuffer.Set
	// ranges is indexed by range, and is nil where the node is not the owner.
	ranges []*ownedRange
	// uncut holds the writes of the next record.
	uncut          []*journaledWrite
	unflushedBytes int64
	status         pb.NodeStatus
}

type ownedRange struct {
	buffer  *writebuffer.Range
	layouts map[*stream]*boundLayout
}

type boundLayout struct {
	journaled *record.Layout
	columns   *writebuffer.Columns
	// generation is the producer's latest attempt. Earlier ones are refused.
	generation int
}

func bootNode(p *process) {
	p.loadMirror()
	n := &node{process: p, buffers: writebuffer.NewSet(tasks.System, bufferLimitBytes, 1),
		ranges: make([]*ownedRange, p.settings.rangeCount), connections: make([]*connection, p.settings.groupSize)}
	for n.journal == nil {
		journal := &cluster.Journal{ID: cluster.JournalID(p.random.Uint64()), Node: p.host.name}
		p.waitUntil(noTimeout, func() bool {
			journal.Group = placement.ChooseGroup(p.mirror, p.host.index)
			return journal.Group != ""
		})
		p.journals[journal.ID] = &journalHistory{writer: p.host}
		p.commit(p.mirror, []cluster.Step{{Journal: journal}})
		p.waitUntil(time.Second, func() bool { return p.mirror.Journals[journal.ID] != nil })
		n.journal = p.mirror.Journals[journal.ID]
	}
	n.appender = protocol.NewAppender(p.settings.groupSize, p.settings.maxSegmentBytes, protocol.Output{SendHeartbeat: n.broadcast,
		SendRecord: func(draft *record.Draft) { n.broadcast(&pb.AppendRequest{Record: draft.Encode()}) }})
	p.server, p.onMirror = n, n.applyState
	for member := range n.connections {
		p.spawn(func() { n.runMember(member) })
		p.onExit = append(p.onExit, func() { n.connections[member].closeAtNode() })
	}
	p.spawnLoop(writerTickInterval, n.tick)
	p.spawn(n.runFlushes)
	p.spawn(n.runReplay)
	n.applyState()
}

func (n *node) broadcast(request *pb.AppendRequest) {
	if request.Record != nil {
		n.recordPositions(n.uncut, request.Record.Sequence)
		n.uncut = nil
	}
	for _, c := range n.connections {
		c.sendRequest(request)
	}
}

func (n *node) tick() {
	n.appender.SendHeartbeat()
	if n.appender.HasOpenSegment() && n.drawChance(0.15) {
		n.appender.CloseSegment(func(uint64) {})
	}
	for _, c := range n.connections {
		if c != nil {
			if c.silentTime += writerTickInterval; c.silentTime > protocol.ReplicaTimeout {
				c.closeAtNode()
			}
		}
	}
}

func (n *node) applyState() {
	if !n.mirror.IsOpen(n.journal.ID) {
		n.exit(0)
		return
	}
	for index, current := range n.mirror.Ranges {
		if owned := n.ranges[index]; owned != nil && owned.buffer.Epoch != current.Epoch {
			n.ranges[index] = nil
			n.buffers.Remove(owned.buffer)
		}
		if n.ranges[index] == nil && current.Owner == n.journal.ID {
			buffer := n.buffers.Add(cluster.RangeEpoch{Range: current.Index, Epoch: current.Epoch})
			n.ranges[index] = &ownedRange{buffer: buffer, layouts: map[*stream]*boundLayout{}}
		}
	}
	n.status.Revision = n.mirror.Revision
}

// write journals an operation, and replies once it is committed.
func (n *node) write(target *stream, op *operation, epoch uint64, generation int, reply func(*struct{})) {
	owned := n.ranges[target.rangeIndex]
	if owned == nil || !owned.buffer.IsServed() || owned.buffer.Epoch != epoch {
		reply(nil)
		return
	}
	layout := owned.layouts[target]
	if layout == nil {
		layout = &boundLayout{
			journaled: record.NewLayout([]*pb.Column{{Stream: pb.NewStream(target.Stream), Range: target.rangeIndex, Epoch: epoch}}),
			columns:   n.buffers.Bind([]*writebuffer.Range{owned.buffer}, []series.StreamID{target.ID})}
		owned.layouts[target] = layout
	}
	mutation := op.makeMutation()
	size := int64(mutation.SizeVT())
	admission := n.appender.Admit(size)
	if admission == protocol.QuotaFull {
		n.count("writes refused for quota")
	}
	if admission != protocol.Admit || generation < layout.generation {
		reply(nil)
		return
	}
	layout.generation = generation
	write := &journaledWrite{journal: n.journal.ID, stream: target, operation: op, position: cluster.Position{Epoch: epoch}, appendedAt: n.now}
	n.uncut = append(n.uncut, write)
	n.appender.Append([]protocol.Entry{{Layout: layout.journaled, Mutation: mutation}}, func() {
		n.buffers.Enqueue([]writebuffer.Mutation{{Mutation: mutation, Columns: layout.columns}}, size)
		n.unflushedBytes += size
		n.checkAcknowledgement(write)
		reply(&struct{}{})
	})
}

// query returns the content of a stream, or nil if the node refuses.
func (n *node) query(target *stream) *content {
	owned := n.ranges[target.rangeIndex]
	if owned == nil {
		return nil
	}
	waitUntil := func(condition func() bool) error {
		if !n.waitUntil(queryTimeout, condition) {
			return context.DeadlineExceeded
		}
		n.sleep(n.drawLatency(0, 10*time.Microsecond))
		return nil
	}
	snapshots, err := n.buffers.Read(writebuffer.Query{
		Ranges:   []*writebuffer.Range{owned.buffer},
		GetState: func(uint32) *cluster.State { return n.mirror },
		WaitForReplay: func(listReplaying func(*cluster.State) []uint32) error {
			return waitUntil(func() bool { return len(listReplaying(n.mirror)) == 0 })
		},
		ConfirmOpen: func() error {
			round := n.appender.RequestRound()
			return waitUntil(func() bool { return n.appender.ConfirmedRound() >= round })
		},
	})
	if err != nil {
		return nil
	}
	snapshot := snapshots[target.rangeIndex]
	return new(n.applyDeltas(n.getRoot(snapshot.Root)[target.index], target, snapshot.Deltas[target.ID]))
}

// closeSegment runs action with the segment's last sequence number, in journal order.
func (n *node) closeSegment(action func(last uint64)) {
	isDone := false
	n.appender.CloseSegment(func(last uint64) {
		action(last)
		isDone = true
	})
	n.waitUntil(noTimeout, func() bool { return isDone })
}

func (n *node) handOff(moves []cluster.Move) {
	moves = slices.DeleteFunc(slices.Clone(moves), func(move cluster.Move) bool {
		owned := n.ranges[move.Range]
		return owned == nil || owned.buffer.Epoch != move.Epoch || !owned.buffer.StopServing()
	})
	if len(moves) > 0 {
		var end uint64
		n.closeSegment(func(last uint64) { end = last })
		_ = n.update(cluster.HandOff(n.journal.ID, end, moves)) // ErrFenced ends the process.
	}
}

func (n *node) listOwnedRanges() []*cluster.Range {
	return slices.DeleteFunc(slices.Clone(n.mirror.Ranges), func(r *cluster.Range) bool { return r.Owner != n.journal.ID })
}

// drain hands off the ranges and exits, if necessary in the middle of that.
func (n *node) drain() {
	n.runAfter(time.Second, func() { n.exit(0) })
	_ = n.update(cluster.BeginDrain(n.journal.ID)) // This decision has no error.
	n.handOff(placement.Planner{}.Evacuate(n.mirror, n.journal.ID, n.listOwnedRanges()))
	n.exit(n.drawDowntime())
}
