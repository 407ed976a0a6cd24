package configstore

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// CoordinatorAnswer is a member that has described itself.
type CoordinatorAnswer struct {
	etcd.Coordinator
	Report *pb.CoordinatorReport
}

// unlistedMembers has the connections to the voters that are not among the endpoints of a Store.
type unlistedMembers struct {
	mutex      sync.Mutex
	byEndpoint map[string]etcd.Coordinator
	isClosed   bool
}

// getConnection returns nil if endpoint is invalid, or after closeAll.
func (u *unlistedMembers) getConnection(template etcd.Coordinator, endpoint string) etcd.Coordinator {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byEndpoint[endpoint] == nil && !u.isClosed {
		if connection, err := template.ConnectTo(endpoint); err == nil {
			u.byEndpoint[endpoint] = connection
		}
	}
	return u.byEndpoint[endpoint]
}

func (u *unlistedMembers) closeAll() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, connection := range u.byEndpoint {
		connection.Close()
	}
	u.isClosed = true
}

// DescribeCoordinators needs no quorum. It asks the endpoints, and the other voters that those list, until ctx ends.
// It returns one answer for each member, in the order of the endpoints' names.
func (s *Store) DescribeCoordinators(ctx context.Context) (answers []CoordinatorAnswer) {
	var listed []etcd.Coordinator
	isAsked := map[string]bool{}
	for _, member := range s.pool.members {
		if coordinator, isCoordinator := member.(etcd.Coordinator); isCoordinator {
			listed, isAsked[coordinator.Endpoint()] = append(listed, coordinator), true
		}
	}
	var mutex sync.Mutex
	var describeAll func([]etcd.Coordinator)
	describeAll = func(coordinators []etcd.Coordinator) {
		calls := task.StartCalls(s.scheduler, len(coordinators), func(index int) error {
			report, err := coordinators[index].Describe(ctx)
			if err != nil {
				return err
			}
			var unlisted []etcd.Coordinator
			mutex.Lock()
			if !slices.ContainsFunc(answers, func(other CoordinatorAnswer) bool { return report.Member != 0 && other.Report.Member == report.Member }) {
				answers = append(answers, CoordinatorAnswer{coordinators[index], report})
			}
			for _, voter := range report.GetLastMembership().GetVoters() {
				if voter.Member != report.Member && voter.Endpoint != "" && !isAsked[voter.Endpoint] {
					isAsked[voter.Endpoint] = true
					unlisted = append(unlisted, s.unlisted.getConnection(coordinators[index], voter.Endpoint))
				}
			}
			mutex.Unlock()
			describeAll(slices.DeleteFunc(unlisted, func(connection etcd.Coordinator) bool { return connection == nil }))
			return nil
		})
		for range coordinators {
			_, _ = calls.Next() // A member that fails has no answer.
		}
	}
	describeAll(listed)
	slices.SortFunc(answers, func(a, b CoordinatorAnswer) int { return cmp.Compare(a.Endpoint(), b.Endpoint()) })
	return answers
}

// ListReports returns the report of each of answers.
func ListReports(answers []CoordinatorAnswer) (reports []*pb.CoordinatorReport) {
	for _, answer := range answers {
		reports = append(reports, answer.Report)
	}
	return reports
}
