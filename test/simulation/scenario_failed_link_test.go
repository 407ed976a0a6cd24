//go:build e2e

package simulation

import (
	"testing"
	"time"
)

func TestScenarioReplicaWithAFailedLinkFreesReleasedSegments(t *testing.T) {
	const faultDuration = reclamationTimeout + 5*time.Second
	for name, inject := range map[string]func(*Cluster, *Host){
		"config store": func(_ *Cluster, host *Host) { host.HideConfigStore(faultDuration) },
		"config store, and a node dies": func(c *Cluster, host *Host) {
			host.HideConfigStore(faultDuration)
			c.Sleep(time.Second)
			c.FindOwner(c.workload.streams[0].rangeIndex).Crash(faultDuration)
		},
		"node": func(c *Cluster, host *Host) {
			blockBothLinks(host, c.FindOwner(c.workload.streams[0].rangeIndex).Host, faultDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, MakeDefaultSettings(), func(c *Cluster) {
				inject(c, c.Replicas[0].Host)
				c.Sleep(time.Second)
				c.workload.isIngestStopped = true
				waitUntilFreed(c, c.Replicas[0])
				c.workload.isIngestStopped = false
			})
		})
	}
}
