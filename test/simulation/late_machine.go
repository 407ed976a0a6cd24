package simulation

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// isNewDisk reports whether the machine has no identity, or one that it gives up when the coordinators are lost.
func (r *Replica) isNewDisk() bool {
	_, names := r.listFiles()
	saved, err := r.readCheckpoint()
	return !slices.Contains(names, identityFileName) || (err == nil && !saved.IsUsed())
}

// hasLateMachine reports whether a replaced machine of the member id can still register, as a new disk.
func (c *Cluster) hasLateMachine(id cluster.ReplicaID) bool {
	for _, r := range c.replicasByAddress {
		if r.ID == id && r.isRetired && (r.IsRunning() || !r.isDisabled) && r.isNewDisk() {
			return true
		}
	}
	return false
}

// acceptLateMachine makes the machine at address the member again, if it was replaced and has now registered as a new disk.
// No server can tell that from a replacement by the operator.
func (c *Cluster) acceptLateMachine(address string) (isAccepted bool) {
	late := c.replicasByAddress[address]
	if !late.isRetired || !late.isNewDisk() {
		return false
	}
	index := slices.IndexFunc(c.Replicas, func(r *Replica) bool { return r.ID == late.ID })
	c.Log("%s replaces its replacement %s", late.Name, c.Replicas[index].Name)
	c.count("late machines")
	c.Replicas[index].isRetired = true
	c.Replicas[index], late.isRetired, late.isJoining = late, false, true
	c.loop.Schedule(0, late.Enable)
	return true
}
