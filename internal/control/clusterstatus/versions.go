package clusterstatus

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// convertProgram takes the report of a server that has answered.
func convertProgram(program *pb.ProgramVersion) series.ProgramVersion {
	if program == nil {
		return series.ProgramVersion{Version: series.FirstRelease, Commit: "unknown", MaxFormatVersion: int(cluster.FormatVersion1)}
	}
	return series.ProgramVersion{Version: program.Version, Commit: program.Commit, MaxFormatVersion: int(program.MaxFormatVersion)}
}

func containsCoordinator(coordinators []series.CoordinatorStatus, address string) bool {
	return slices.ContainsFunc(coordinators, func(c series.CoordinatorStatus) bool { return c.Address == address })
}

// listCoordinators keeps only the newest lease of each address.
func (o *observation) listCoordinators() (coordinators []series.CoordinatorStatus) {
	if o.registry == nil {
		return nil
	}
	for _, candidate := range o.registry.Candidates {
		if candidate.Address == "" || !containsCoordinator(coordinators, candidate.Address) {
			coordinator := series.CoordinatorStatus{
				Address: candidate.Address, Location: candidate.Location, ProgramVersion: convertProgram(candidate.Program),
			}
			coordinators = append(coordinators, coordinator)
		}
	}
	slices.SortFunc(coordinators, func(a, b series.CoordinatorStatus) int { return compareNames(a.Address, b.Address) })
	return coordinators
}

// FinalizationBlockers has a description of each server that a finalization might stop.
type FinalizationBlockers struct {
	// Outdated servers do not support the target version.
	Outdated []string
	// Unreachable servers did not report their version. They have the same descriptions as in Upgraded.
	Unreachable []string
	// Upgraded servers support the target version.
	Upgraded []string
	// Unconfirmed nodes have not yet shown that their object store supports the target version.
	Unconfirmed []string
	// IsStale means that servers may be missing from both lists.
	IsStale bool

	target cluster.FormatVersion
}

// FindFinalizationBlockers asks every known server whether it supports target.
func FindFinalizationBlockers(ctx context.Context, dependencies Dependencies, target cluster.FormatVersion) FinalizationBlockers {
	return observeCurrentCluster(ctx, dependencies).findFinalizationBlockers(target)
}

func (o *observation) findFinalizationBlockers(target cluster.FormatVersion) FinalizationBlockers {
	if o.isStale() {
		return FinalizationBlockers{IsStale: true}
	}
	blockers := FinalizationBlockers{target: target}
	coordinators := o.listCoordinators()
	for _, coordinator := range coordinators {
		blockers.checkServer("a coordinator", coordinator.Address, coordinator.ProgramVersion)
	}
	for _, registration := range o.registry.Coordinators {
		if !containsCoordinator(coordinators, registration.Address) {
			blockers.addUnreachable("a coordinator", registration.Address)
		}
	}
	failedEndpoints := o.listFailedMembers()
	for _, member := range o.members {
		if slices.Contains(failedEndpoints, member.Endpoint) {
			blockers.addUnreachable("the config store member", member.Endpoint)
		} else { // Its coordinator has a lease, with its version.
			blockers.Upgraded = append(blockers.Upgraded, describeServer("the config store member", member.Endpoint))
		}
	}
	// The --etcd of a coordinator defaults to its own member.
	for _, voter := range o.listVoters() {
		switch description := "the voter " + voter.Name + " of the config store"; {
		case slices.Contains(failedEndpoints, voter.Endpoint):
		case voter.State == series.VoterRunning:
			blockers.Upgraded = append(blockers.Upgraded, description)
		default:
			blockers.Unreachable = append(blockers.Unreachable, description)
		}
	}
	for _, replica := range o.listReplicas() {
		name := fmt.Sprintf("replica %s/%d", replica.Group, replica.Member)
		blockers.checkServer(name, replica.Address, replica.ProgramVersion)
	}
	for _, node := range o.listNodes() {
		blockers.checkServer("node "+node.Name, node.Address, node.ProgramVersion)
	}
	for _, journal := range o.state.ListOpenJournals() {
		if o.nodes[journal.ID].GetPendingConfirmation() != nil {
			blockers.Unconfirmed = append(blockers.Unconfirmed, describeServer("node "+journal.Node, journal.Address))
		}
	}
	for _, node := range o.listNodesWithoutJournal() {
		blockers.addUnreachable("node "+node.Name, node.Address)
	}
	return blockers
}

func describeServer(name, address string) string {
	return name + " at " + cmp.Or(address, "an unknown address")
}

func (f *FinalizationBlockers) addUnreachable(name, address string) {
	f.Unreachable = append(f.Unreachable, describeServer(name, address))
}

func (f *FinalizationBlockers) checkServer(name, address string, program series.ProgramVersion) {
	switch {
	case program.Version == "":
		f.addUnreachable(name, address)
	case program.MaxFormatVersion < int(f.target):
		f.Outdated = append(f.Outdated, describeServer(name, address)+" runs the version "+program.Version)
	default:
		f.Upgraded = append(f.Upgraded, describeServer(name, address))
	}
}
