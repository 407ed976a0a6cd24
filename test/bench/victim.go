package bench

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// maxPreloadingNodes keeps the preload of a whole cluster from overloading it.
const maxPreloadingNodes = 8

// prepareVictims chooses and preloads the victims.
func (r *run) prepareVictims(ctx context.Context) error {
	rates, candidates := r.load.GetNodeRates(), r.client.Owners()
	r.nodeCount = len(candidates)
	slices.SortStableFunc(candidates, func(a, b client.Owner) int {
		getRank := func(owner client.Owner) uint { return uint(slices.Index(r.options.Victims, owner.Node)) }
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(rates[b.Node], rates[a.Node]))
	})
	chooser := victimChooser{candidates: candidates, locations: r.locations}
	if r.local == nil {
		// Options.Victims lists the nodes of an existing cluster host by host.
		chooser.locations = workload.Locations{}
		for index, node := range candidates {
			chooser.locations[node.Node] = workload.Location{Host: strconv.Itoa(index / r.workload.Cluster.NodesPerHost)}
		}
	}
	preloads := map[client.Owner]workload.Victim{}
	for _, victim := range r.workload.Victims {
		var rack string
		if victim.InLeaderRack && r.local != nil {
			status, err := r.monitor.GetEtcdStatus(ctx)
			if err != nil {
				return err
			}
			rack = r.locations[localcluster.CoordinatorName(status.LeaderIndex)].Rack
			r.victims[victim.Name] = r.listReplicas(rack)
		}
		nodes, err := chooser.takeNodes(victim, rack)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			slog.Info("chose a victim", "victim", victim.Name, "node", node.Node,
				"points_per_second", rates[node.Node], "preload", victim.Preload)
			r.victims[victim.Name] = append(r.victims[victim.Name], node.Node)
			r.load.MarkVictim(node.Node)
			if victim.Preload > 0 {
				preloads[node] = victim
			}
		}
	}
	preloading, ctx := errgroup.WithContext(ctx)
	preloading.SetLimit(maxPreloadingNodes)
	for node, victim := range preloads {
		preloading.Go(func() error { return r.preload(ctx, node, victim) })
	}
	return preloading.Wait()
}

func (r *run) listReplicas(rack string) (names []string) {
	for _, replica := range r.local.Processes(localcluster.RoleJournal) {
		if r.locations[replica.Name].Rack == rack {
			names = append(names, replica.Name)
		}
	}
	return names
}

// victimChooser assigns each node to at most one victim.
type victimChooser struct {
	// candidates holds the remaining nodes, with the preferred ones first.
	candidates []client.Owner
	locations  workload.Locations
}

// takeNodes returns the nodes of victim. Its hosts are in rack, unless that is empty.
func (c *victimChooser) takeNodes(victim workload.Victim, rack string) (nodes []client.Owner, err error) {
	if victim.Hosts == 0 {
		// Count is 0 only with AllRemaining.
		count := cmp.Or(victim.Count, len(c.candidates))
		if count > len(c.candidates) {
			return nil, fmt.Errorf("victim %q needs %d nodes, and %d remain", victim.Name, count, len(c.candidates))
		}
		nodes, c.candidates = c.candidates[:count], c.candidates[count:]
		return nodes, nil
	}
	for hostCount := range victim.Hosts {
		host := c.takeHost(rack)
		if len(host) == 0 {
			return nil, fmt.Errorf("victim %q needs %d hosts, and %d remain", victim.Name, victim.Hosts, hostCount)
		}
		if victim.Count > 0 {
			host = host[:min(victim.Count, len(host))]
		}
		nodes = append(nodes, host...)
	}
	return nodes, nil
}

// takeHost removes and returns the candidates that share a host with the first one in rack.
func (c *victimChooser) takeHost(rack string) (nodes []client.Owner) {
	var remaining []client.Owner
	var host string
	for _, node := range c.candidates {
		location := c.locations[node.Node]
		if host == "" && (rack == "" || location.Rack == rack) {
			host = location.Host
		}
		if location.Host == host {
			nodes = append(nodes, node)
		} else {
			remaining = append(remaining, node)
		}
	}
	c.candidates = remaining
	return nodes
}

// preload flushes node first, which restarts its flush timer.
func (r *run) preload(ctx context.Context, node client.Owner, victim workload.Victim) error {
	if err := r.flushNode(ctx, node); err != nil {
		return err
	}
	flushCount := monitor.GetNodeStatus(ctx, r.dialer, node.Address).GetFlushCount()
	r.flushCounts.Store(node.Node, flushCount)
	inspect := func() (status *pb.NodeStatus, journalBytes int64) {
		status = monitor.GetNodeStatus(ctx, r.dialer, node.Address)
		if r.monitor == nil {
			return status, status.GetUnflushedJournalBytes()
		}
		return status, r.monitor.GetJournalBytes(ctx, cluster.JournalID(status.GetJournal()))
	}
	err := r.load.Preload(ctx, node.Node, victim.Preload, func() bool {
		if victim.PreloadJournalBytes == 0 {
			return false
		}
		status, journalBytes := inspect()
		// A node that has flushed once would do so again before its journal has that size.
		return journalBytes >= int64(victim.PreloadJournalBytes) || status.GetFlushCount() > flushCount
	})
	if status, _ := inspect(); err == nil && r.monitor != nil && !victim.IsBackfill {
		// The preload stands for history that arrived at the live rate, which the replicas would have rewritten by now.
		ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
		defer cancel()
		r.monitor.WaitForRewrites(ctx, cluster.JournalID(status.GetJournal()))
	}
	status, journalBytes := inspect()
	slog.Info("preloaded", "node", node.Node, "points", status.GetAcceptedPointCount(), "journal_bytes", journalBytes, "buffered_bytes", status.GetBufferedBytes())
	return err
}
