package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/workload"
)

func TestVictimsTakeDistinctHostsOfTheirRack(t *testing.T) {
	chooser := victimChooser{locations: workload.Cluster{Nodes: 12, NodesPerHost: 2, Racks: 3}.AssignLocations()}
	for index := range 12 {
		chooser.candidates = append(chooser.candidates, client.Owner{Node: localcluster.NodeName(index)})
	}
	takeNames := func(victim workload.Victim, rack string) (names []string) {
		nodes, err := chooser.takeNodes(victim, rack)
		require.NoError(t, err)
		for _, node := range nodes {
			names = append(names, node.Node)
		}
		return names
	}
	require.Equal(t, []string{"node-2", "node-3", "node-8", "node-9"}, takeNames(workload.Victim{Hosts: 2}, "rack-1"))
	require.Equal(t, []string{"node-0", "node-4"}, takeNames(workload.Victim{Hosts: 2, Count: 1}, ""))
	require.Equal(t, []string{"node-6"}, takeNames(workload.Victim{Count: 1}, ""))
	require.Equal(t, []string{"node-7", "node-10", "node-11"}, takeNames(workload.Victim{AllRemaining: true}, ""))
	_, err := chooser.takeNodes(workload.Victim{Hosts: 1}, "")
	require.ErrorContains(t, err, "0 remain")
}
