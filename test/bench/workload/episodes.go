package workload

import (
	"cmp"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/faultplan"
)

const (
	// ClientHostCount is the number of hosts over which the collectors are distributed in a schedule.
	ClientHostCount = 4
	// ObjectStoreName is the name of the object store, and of its host, in a schedule.
	ObjectStoreName = "object-store"
	// PreparationTime is the time before an episode in which its packet filters are
	// installed, and the needed CPU time and bandwidth are measured.
	PreparationTime = 3 * time.Second
)

// Episodes selects random episodes of faults. See faultplan.Schedule.
type Episodes struct {
	Control  Duration `json:"control"`
	Recovery Duration `json:"recovery"`
}

func (w *Workload) validateEpisodes() error {
	switch episodes := w.Episodes; {
	case episodes == nil:
	case len(w.Faults)+len(w.RandomFaults) > 0:
		return fmt.Errorf("episodes excludes faults and random_faults, which have %d and %d steps", len(w.Faults), len(w.RandomFaults))
	case w.Cluster.JournalGroups > 1:
		return fmt.Errorf("journal_groups=%d, expected 1 with episodes, because the cluster chooses each node's group", w.Cluster.JournalGroups)
	case min(episodes.Control, episodes.Recovery) < Duration(PreparationTime):
		return fmt.Errorf("episodes control=%s and recovery=%s, expected at least %s", episodes.Control, episodes.Recovery, PreparationTime)
	}
	return nil
}

// GetTopology returns the servers of c at their locations, the hosts of the clients, and the object store.
// With several sites, each is one rack of the topology, so that an episode can affect all of it.
func (c Cluster) GetTopology() faultplan.Topology {
	var topology faultplan.Topology
	locations, memberCount := c.AssignLocations(), c.Sites.GetLayout().GetDefaultMemberCount()
	addProcess := func(role faultplan.Role, name string) {
		process := faultplan.Process{Name: name, Role: role, Host: locations.GetHost(name), Rack: cmp.Or(locations[name].Site, locations[name].Rack)}
		topology.Processes = append(topology.Processes, process)
	}
	for index := range c.Nodes {
		addProcess(faultplan.RoleNode, localcluster.NodeName(index))
	}
	for member := range cmp.Or(c.JournalGroupSize, memberCount) {
		addProcess(faultplan.RoleReplica, localcluster.JournalName(0, member))
	}
	for index := range memberCount {
		addProcess(faultplan.RoleCoordinator, localcluster.CoordinatorName(index))
	}
	for index := range ClientHostCount {
		addProcess(faultplan.RoleClient, fmt.Sprintf("client-%d", index))
	}
	addProcess(faultplan.RoleObjectStore, ObjectStoreName)
	return topology
}

// DrawSchedule returns episodeCount episodes, or, if that is 0, as many as fill the duration of w.
func (w Workload) DrawSchedule(seed uint64, episodeCount int) (*faultplan.Schedule, error) {
	if w.Episodes == nil {
		return nil, fmt.Errorf("workload %q has no episodes", w.Name)
	}
	schedule := &faultplan.Schedule{
		Topology: w.Cluster.GetTopology(), Control: time.Duration(w.Episodes.Control), Recovery: time.Duration(w.Episodes.Recovery),
	}
	for {
		episode, err := schedule.DrawEpisode(seed, len(schedule.Episodes))
		if err != nil {
			return nil, err
		}
		schedule.Episodes = append(schedule.Episodes, episode)
		fillsDuration := schedule.GetDuration() >= time.Duration(w.Duration)
		if len(schedule.Episodes) == episodeCount || (episodeCount == 0 && fillsDuration) {
			return schedule, nil
		}
	}
}
