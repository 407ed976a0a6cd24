package simulation

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// readNewestCheckpoint reads the object stores without latency or faults.
func (c *Cluster) readNewestCheckpoint() (checkpoint.Entry, *cluster.State, error) {
	newest, saved, err := readHead(c.Bucket)
	for _, store := range c.SiteStores {
		if entry, head, headError := readHead(store.Bucket); headError == nil && (err != nil || cluster.CompareVersions(head, saved) > 0) {
			newest, saved, err = entry, head, nil
		}
	}
	return newest, saved, err
}

// readChainHead returns nil if the replicas may have freed records by the config store alone, or if the head is of another generation.
func (k *checker) readChainHead() *cluster.State {
	_, head, err := k.cluster.readNewestCheckpoint()
	if err != nil || head.Generation != k.state.Generation {
		return nil
	}
	for index, r := range head.Ranges {
		if k.lastVersion4State != nil && r.Flushed.Before(k.lastVersion4State.Ranges[index].Flushed) {
			return nil
		}
	}
	return head
}

// listOtherCheckpoints returns the readable checkpoints of the object store, and of all replicas but excluded.
func (c *Cluster) listOtherCheckpoints(excluded *Replica) (states []*cluster.State) {
	if _, saved, err := c.readNewestCheckpoint(); err == nil {
		states = append(states, saved)
	}
	for _, r := range c.Replicas {
		if saved, err := r.readCheckpoint(); err == nil && r != excluded {
			states = append(states, saved)
		}
	}
	return states
}

func (r *Replica) readCheckpoint() (*cluster.State, error) {
	directory, _ := r.listFiles()
	data, _ := vfs.ReadFile(directory, "checkpoint") // A missing file cannot be decoded.
	return configstore.DecodeCheckpoint(data)
}

// isRegisteredIn reports whether state has the address of this machine.
func (r *Replica) isRegisteredIn(state *cluster.State) bool {
	record := state.Replicas[r.ID]
	return record != nil && record.Address == r.Name
}
