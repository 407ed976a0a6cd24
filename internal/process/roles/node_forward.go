package roles

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/server"
)

// serveForwarding lets clients reach the nodes that have an open journal through this one.
func serveForwarding(env *server.Environment) {
	forwarder := &transport.Forwarder{IsPermitted: func(address string) bool {
		journals := env.Config.Snapshot().ListOpenJournals()
		return slices.ContainsFunc(journals, func(journal *cluster.Journal) bool { return journal.Address == address })
	}}
	env.Mux.Handle(transport.ForwardPath, forwarder)
	env.ExportMetrics(func(samples server.Samples) {
		samples.AddGauge("node_forwarded_connections", "Connections that this node forwards from clients to other nodes.",
			float64(forwarder.CountTunnels()))
	})
}
