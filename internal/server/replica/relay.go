package replica

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/experiment"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// Batches leave before and after each sync. With a slow disk, they leave after maxBatchDelay.
	maxBatchDelay = time.Millisecond
	// A link drops its batches while its socket is this far behind.
	maxLinkBacklogBytes = 1 << 20
	// A link keeps maxUnsentEntries while it connects.
	maxUnsentEntries = 256
	linkRedialDelay  = protocol.HeartbeatInterval
)

// relay exchanges records and acknowledgements with the other members of the group, as
// protocol/relay.go describes. It never retries, and drops whatever it cannot deliver.
type relay struct {
	scheduler task.Scheduler
	// sessions maps a cluster.JournalID to its newest *appendSession.
	sessions sync.Map
	// links is indexed by member, and nil for this replica.
	links []*relayLink
}

// relayLink sends batches to one member.
type relayLink struct {
	sourceMember int
	isNeeded     task.Signal

	mutex    sync.Mutex
	conn     transport.Stream // Nil while disconnected.
	batch    pb.RelayBatch
	queuedAt time.Time // Of the first record of batch.
}

// startRelay starts tasks that end with ctx.
func (r *Replica) startRelay(ctx context.Context) {
	r.relay = &relay{scheduler: r.scheduler, links: make([]*relayLink, r.config.GroupSize)}
	for member := range r.relay.links {
		if member == r.config.ID.Member {
			continue
		}
		link := &relayLink{sourceMember: r.config.ID.Member, isNeeded: task.NewSignal()}
		r.relay.links[member] = link
		r.scheduler.Go(func() {
			for r.scheduler.Wait(ctx, link.isNeeded) {
				r.runLink(ctx, link, cluster.ReplicaID{Group: r.config.ID.Group, Member: member})
				r.scheduler.Sleep(ctx, linkRedialDelay)
			}
		})
	}
}

// runLink keeps one connection open until it has been unused or unanswered for protocol.ReplicaTimeout.
func (r *Replica) runLink(ctx context.Context, link *relayLink, target cluster.ReplicaID) {
	defer link.disconnect()
	registered := r.configStore.Snapshot().Replicas[target]
	if registered == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := r.scheduler.AfterFunc(protocol.ReplicaTimeout, cancel)
	defer timeout.Stop()
	conn, err := r.network.DialAppends(ctx, registered.Address)
	if err != nil {
		return
	}
	conn.Send(&pb.AppendRequest{Batch: &pb.RelayBatch{}})
	link.connect(conn)
	_ = transport.ReceiveEach(conn, func(*pb.AppendResponse, bool) error {
		timeout.Reset(protocol.ReplicaTimeout)
		return nil
	})
}

// serveLink handles the batches of another member, and responds once in each heartbeat interval.
func (r *relay) serveLink(conn transport.Stream) {
	var respondedAt time.Time
	_ = transport.ReceiveEach(conn, func(request *pb.AppendRequest, _ bool) error {
		member := int(request.Batch.GetMember())
		if request.Batch == nil || member >= len(r.links) || r.links[member] == nil {
			return series.Errorf(series.CodeInvalid, "request has no batch of another member, member=%d", member)
		}
		r.handleBatch(member, request.Batch)
		if now := r.scheduler.Now(); now.Sub(respondedAt) >= protocol.HeartbeatInterval {
			respondedAt = now
			conn.Send(&pb.AppendResponse{})
		}
		return nil
	})
}

func (r *relay) handleBatch(member int, batch *pb.RelayBatch) {
	for _, relayed := range batch.Records {
		if session := r.findSession(relayed.Journal); session != nil && session.id == relayed.Session && relayed.Record != nil {
			relayed.Record.Body = bytes.Clone(relayed.Record.Body) // It would keep the whole batch in memory.
			session.handleRelayed(member, relayed.Record)
		}
	}
	for _, relayed := range batch.Acknowledgements {
		if session := r.findSession(relayed.Journal); session != nil {
			session.mergeAcknowledgement(member, relayed)
		}
	}
}

// findSession returns nil if the journal's writer is not connected.
func (r *relay) findSession(journal uint64) *appendSession {
	value, _ := r.sessions.Load(cluster.JournalID(journal))
	session, _ := value.(*appendSession)
	return session
}

// forwardRecord adds record to the batch of each other member. sessions is indexed by member.
func (r *relay) forwardRecord(journal cluster.JournalID, record *pb.Record, sessions []uint64) {
	now := r.scheduler.Now()
	for member, link := range r.links {
		if link != nil {
			link.addRecord(now, &pb.RelayedRecord{Journal: uint64(journal), Session: sessions[member], Record: record})
		}
	}
}

func (r *relay) sendBatches() {
	for _, link := range r.links {
		if link != nil {
			link.mutex.Lock()
			link.sendBatch()
			link.mutex.Unlock()
		}
	}
}

func (l *relayLink) disconnect() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conn = nil
	l.batch.Reset()
}

func (l *relayLink) connect(conn transport.Stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conn = conn
	task.TryReceive(l.isNeeded)
	l.sendBatch()
}

func (l *relayLink) addRecord(now time.Time, relayed *pb.RelayedRecord) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.batch.Records) == 0 {
		l.queuedAt = now
	}
	l.batch.Records = append(l.batch.Records, relayed)
	if now.Sub(l.queuedAt) >= maxBatchDelay || (experiment.EarlyBatches && now.Sub(l.queuedAt) >= maxBatchDelay/5) {
		l.sendBatch()
	}
}

func (l *relayLink) addAcknowledgement(relayed *pb.RelayedAcknowledgement) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batch.Acknowledgements = append(l.batch.Acknowledgements, relayed)
}

// sendBatch requires the mutex, which keeps the batches in order.
func (l *relayLink) sendBatch() {
	batch := &l.batch
	entryCount := len(batch.Records) + len(batch.Acknowledgements)
	if entryCount == 0 {
		return
	}
	if l.conn == nil {
		l.isNeeded.Notify()
		if entryCount < maxUnsentEntries {
			return
		}
	} else if l.conn.BacklogBytes() <= maxLinkBacklogBytes {
		batch.Member = uint32(l.sourceMember)
		l.conn.Send(&pb.AppendRequest{Batch: batch})
	}
	clear(batch.Records)
	batch.Records, batch.Acknowledgements = batch.Records[:0], batch.Acknowledgements[:0]
}
