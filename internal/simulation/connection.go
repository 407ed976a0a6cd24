package simulation

import (
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
)

const reconnectDelay = 100 * time.Millisecond

// connection is the append stream from a node to one replica of its journal.
type connection struct {
	node                *node
	replica             *replica
	member              int
	requests, responses pipe
	session             *store.Session
	silentTime          time.Duration

	isClosedAtNode, isClosedAtReplica bool
}

// runMember keeps a connection to one replica.
func (n *node) runMember(member int) {
	target := n.groups[n.journal.Group][member].host
	for ; ; n.sleep(reconnectDelay) {
		r := call(n.process, target, protocol.ReplicaTimeout, func(r *replica, reply func(*replica)) { reply(r) })
		if r == nil {
			continue
		}
		c := &connection{node: n, replica: r, member: member,
			requests: pipe{from: n.process, to: r.process}, responses: pipe{from: r.process, to: n.process}}
		n.connections[member] = c
		requests, drafts := n.appender.Connect(&pb.AppendRequest_Open{
			Journal: uint64(n.journal.ID), Revision: n.journal.CreateRevision, Group: n.journal.Group, Member: uint32(member),
			Target: protocol.MakeTarget(n.mirror, r.machine.id),
		})
		for _, request := range requests {
			c.sendRequest(request)
		}
		for _, draft := range drafts {
			c.sendRequest(&pb.AppendRequest{Record: draft.Encode()})
		}
		n.waitUntil(noTimeout, func() bool { return c.isClosedAtNode })
		n.connections[member] = nil
		n.appender.Reset(member)
	}
}

func (c *connection) sendRequest(request *pb.AppendRequest) {
	if c != nil && !c.isClosedAtNode {
		c.requests.send(func() { c.receiveRequest(request) })
	}
}

func (c *connection) closeAtNode() {
	if c != nil && !c.isClosedAtNode {
		c.isClosedAtNode = true
		c.requests.send(c.closeAtReplica)
	}
}

func (c *connection) receiveRequest(request *pb.AppendRequest) {
	if c.isClosedAtReplica {
		return
	}
	r := c.replica
	var response *pb.AppendResponse
	var err error
	if request.Open != nil {
		c.session, err = r.store.OpenSession(request.Open, c.sendResponse)
		r.onExit = append(r.onExit, c.sendClose)
	} else {
		response, err = r.store.Handle(c.session, request)
	}
	if errors.Is(err, store.ErrSealed) {
		r.count("requests refused by a seal")
		if r.drawChance(0.5) { // This message is best effort.
			c.sendResponse(&pb.AppendResponse{Sealed: true})
		}
	}
	if err != nil {
		c.closeAtReplica()
		return
	}
	r.liveness.Hear(c.node.journal.ID)
	if response != nil {
		c.sendResponse(response)
	}
	r.hasQueued = r.hasQueued || request.Record != nil
}

func (c *connection) sendResponse(response *pb.AppendResponse) {
	if !c.isClosedAtReplica {
		c.responses.send(func() { c.receiveResponse(response) })
	}
}

func (c *connection) sendClose() {
	if !c.isClosedAtReplica {
		c.isClosedAtReplica = true
		c.responses.send(c.closeAtNode)
	}
}

func (c *connection) closeAtReplica() {
	if r := c.replica; !c.isClosedAtReplica && c.session != nil && r.store.IsCurrent(c.session) {
		r.liveness.Disconnect(c.node.journal.ID)
		r.reportLiveness()
	}
	c.sendClose()
}

func (c *connection) receiveResponse(response *pb.AppendResponse) {
	n := c.node
	switch {
	case c.isClosedAtNode:
	case response.Sealed:
		n.exit(0)
	default:
		c.silentTime = 0
		for _, completion := range n.appender.Receive(c.member, response, nil) {
			completion()
		}
	}
}
