package fault

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/link"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// MaxClientCount is the number of clients that a packet filter can distinguish.
const MaxClientCount = 1 << 16

func getClientAddress(index int) net.IP { return net.IPv4(127, 1, byte(index>>8), byte(index)) }

// NewClientDialFunc returns the dial function of the client with the given index. It
// connects from a loopback address of its own, by which blockClients recognizes the client.
func NewClientDialFunc(index int) func(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: getClientAddress(index)}}
	return dialer.DialContext
}

// undoStack undoes the parts of a fault in reverse order.
type undoStack []func() error

func (s undoStack) undo() (err error) {
	for _, undo := range slices.Backward(s) {
		err = errors.Join(err, undo())
	}
	return err
}

// applyToNetwork starts a fault that filters packets, for all of processes at once.
func (i *Injector) applyToNetwork(fault workload.Fault, processes []localcluster.Process) (func() error, error) {
	var endpoints []endpoint
	endpointsByHost := map[string][]endpoint{}
	for _, process := range processes {
		added := endpoint{process, i.Cluster.UnixGroupID(process.Name)}
		endpoints = append(endpoints, added)
		host := i.Locations.GetHost(process.Name)
		endpointsByHost[host] = append(endpointsByHost[host], added)
	}
	switch action := fault.Action; action {
	case workload.ActionBlockClients:
		return blockClients(endpoints, fault.Clients)
	case workload.ActionDegradeLink:
		var applied undoStack
		for _, host := range endpointsByHost {
			undo, err := degradeLink(host, fault.Link, i.Seed)
			if err != nil {
				return nil, errors.Join(err, applied.undo())
			}
			applied = append(applied, undo)
		}
		return applied.undo, nil
	default:
		return dropPackets(endpoints, action != workload.ActionDropReceived, action != workload.ActionDropSent)
	}
}

// blockClients silently drops the packets between endpoints and the first
// clientCount clients, or all clients if that is 0.
func blockClients(endpoints []endpoint, clientCount int) (undo func() error, err error) {
	table, err := newFilterTable(endpoints)
	if err != nil {
		return nil, err
	}
	if clientCount == 0 || clientCount > MaxClientCount {
		clientCount = MaxClientCount
	}
	clients := fmt.Sprintf("{ %s-%s }", getClientAddress(0), getClientAddress(clientCount-1))
	table.addDropRule(matchSent + " ip daddr " + clients)
	table.addDropRule(matchReceived + " ip saddr " + clients)
	return table.install()
}

// degradeLink sends the packets between the endpoints of host and all other
// processes through one emulated link for each direction.
func degradeLink(host []endpoint, config workload.Link, seed uint64) (undo func() error, err error) {
	table, err := newFilterTable(host)
	if err != nil {
		return nil, err
	}
	table.add("chain", "reroute { type route hook output priority 1; }")
	table.add("rule", "reroute %s %s accept", matchSent, matchReceived)
	var applied undoStack
	for _, match := range []string{matchSent, matchReceived} {
		mark, closeLink, err := link.Open(config, seed)
		if err != nil {
			return nil, errors.Join(err, applied.undo())
		}
		applied = append(applied, closeLink)
		table.add("rule", "reroute %s meta mark set %d", match, mark)
	}
	removeTable, err := table.install()
	if err != nil {
		return nil, errors.Join(err, applied.undo())
	}
	return append(applied, removeTable).undo, nil
}
