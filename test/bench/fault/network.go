package fault

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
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

// applyToNetwork starts a fault that filters packets, for all of endpoints at once.
func (i *Injector) applyToNetwork(fault workload.Fault, endpoints []localcluster.Process) (func() error, error) {
	endpointsByHost := map[string][]localcluster.Process{}
	for _, process := range endpoints {
		host := i.Locations.GetHost(process.Name)
		endpointsByHost[host] = append(endpointsByHost[host], process)
	}
	switch action := fault.Action; action {
	case workload.ActionBlockClients:
		return blockClients(endpoints, fault.Clients)
	case workload.ActionCutPower:
		return i.cutPower(endpoints)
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
func blockClients(endpoints []localcluster.Process, clientCount int) (undo func() error, err error) {
	table, flows, err := newLoopbackTable(endpoints)
	if err != nil {
		return nil, err
	}
	if clientCount == 0 || clientCount > MaxClientCount {
		clientCount = MaxClientCount
	}
	clients := matchClients(clientCount)
	table.addDropRule(flows.sent + " " + clients.received)
	table.addDropRule(flows.received + " " + clients.sent)
	return table.install()
}

// matchClients matches the packets of the first clientCount clients.
func matchClients(clientCount int) packetMatch {
	return matchAddresses([]string{fmt.Sprintf("%s-%s", getClientAddress(0), getClientAddress(clientCount-1))})
}

// cutPower kills processes after it has cut them off, so that no peer sees their connections close. A whole site loses its object store too.
func (i *Injector) cutPower(processes []localcluster.Process) (undo func() error, err error) {
	reconnect, err := dropPackets(processes, true, true)
	if err != nil {
		return nil, err
	}
	var killing errgroup.Group
	stores := i.selectSiteStores(processes)
	killing.Go(func() error { return stores.SetAvailable(false) })
	for _, process := range processes {
		killing.Go(func() error { return i.Cluster.Kill(process.Name) })
	}
	return func() error {
		err := errors.Join(killing.Wait(), stores.SetAvailable(true), reconnect())
		for _, process := range processes {
			err = errors.Join(err, i.Cluster.Restart(process.Name))
		}
		return err
	}, nil
}

// degradeLink sends the packets between the endpoints of host and all other
// processes through one emulated link for each direction.
func degradeLink(host []localcluster.Process, config workload.Link, seed uint64) (undo func() error, err error) {
	table, flows, err := newLoopbackTable(host)
	if err != nil {
		return nil, err
	}
	for _, match := range []string{flows.sent + " " + flows.notReceived, flows.received + " " + flows.notSent} {
		if err := table.addLink(config, seed, match); err != nil {
			return nil, errors.Join(err, table.release())
		}
	}
	return table.install()
}
