package clusterstatus

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// addKnownCoordinators completes the coordinators of a status in which some have failed. The config store has
// no record of those, and without a quorum it cannot list the others.
func (s *service) addKnownCoordinators(ctx context.Context, o *observation, status *series.ClusterStatus) {
	if o.registry != nil && len(status.DownCoordinators) == 0 {
		s.knownCoordinators = status.Coordinators
		return
	}
	known := slices.Clone(status.Coordinators)
	for _, coordinator := range s.knownCoordinators {
		if !containsCoordinator(known, coordinator.Address) {
			known = append(known, coordinator)
		}
	}
	slices.SortFunc(known, func(a, b series.CoordinatorStatus) int { return compareNames(a.Address, b.Address) })
	s.knownCoordinators = known

	running, failedAddresses := s.probeCoordinators(ctx, known)
	if len(failedAddresses) == len(status.DownCoordinators) {
		// Each failed member is one of these coordinators, which keeps the address that it had in the status.
		status.Coordinators, status.DownCoordinators = running, failedAddresses
	} else if o.registry == nil {
		status.Coordinators = running
	}
	if o.registry == nil && len(known) == 0 {
		for _, member := range o.members {
			if !isMemberDown(member) {
				status.Coordinators = append(status.Coordinators, series.CoordinatorStatus{Address: member.Endpoint})
			}
		}
	}
}

func (s *service) probeCoordinators(
	ctx context.Context, coordinators []series.CoordinatorStatus,
) (running []series.CoordinatorStatus, failedAddresses []string) {
	// These probes follow those of the observation, and together they must end within a second.
	ctx, cancel := s.dependencies.Scheduler.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	isRunning := make([]bool, len(coordinators))
	_ = s.dependencies.Scheduler.ForEach(ctx, len(coordinators), max(len(coordinators), 1), func(ctx context.Context, index int) error {
		address := coordinators[index].Address
		isRunning[index] = address == "" || s.dependencies.CheckHealth(ctx, address) == nil // The first release reports no address.
		return nil
	})
	for index, coordinator := range coordinators {
		if isRunning[index] {
			running = append(running, coordinator)
		} else {
			failedAddresses = append(failedAddresses, coordinator.Address)
		}
	}
	return running, failedAddresses
}
