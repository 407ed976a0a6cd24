package memetcd

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	electionTimeout = 100 * time.Millisecond
	// A proposal can commit for proposalTimeout, even if its client has abandoned it.
	proposalTimeout = 7 * time.Second
	minRoundTime    = 100 * time.Microsecond
	maxRoundTime    = 3 * time.Millisecond
)

// server is one process of a member.
type server struct {
	cluster  *Cluster
	member   *member
	endpoint *network.Endpoint
	applied  task.Broadcast
}

type commitRequest struct {
	transaction etcd.Transaction
	// rollbackCount is that of the Cluster when the client sent the request.
	rollbackCount int
}

type watchRequest struct {
	keys          etcd.KeyRange
	startRevision int64
}

type watchResponse struct {
	etcd.WatchResponse
	isCompacted bool
}

func (s *server) isRunning() bool {
	return s != nil && !s.endpoint.Process.IsDead() && !s.endpoint.Process.IsPaused()
}

// listRoundTrips returns what the sites add to the round trip to each member that s reaches, itself included.
func (s *server) listRoundTrips() (roundTrips []time.Duration) {
	for _, other := range s.cluster.members {
		if !other.server.isRunning() {
			continue
		}
		local, remote := s.endpoint.Host, other.server.endpoint.Host
		if !local.GetLink(remote).IsBlocked() && !remote.GetLink(local).IsBlocked() {
			roundTrips = append(roundTrips, 2*local.GetLink(remote).GetSiteDelay())
		}
	}
	return roundTrips
}

func (s *server) hasQuorum() bool { return len(s.listRoundTrips()) > len(s.cluster.members)/2 }

// getQuorumRoundTrip returns zero without a quorum.
func (s *server) getQuorumRoundTrip() time.Duration {
	roundTrips := s.listRoundTrips()
	if len(roundTrips) <= len(s.cluster.members)/2 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[len(s.cluster.members)/2]
}

// waitForQuorum takes the time of a round of Raft messages.
func (s *server) waitForQuorum(ctx context.Context) error {
	delay := s.cluster.loop.DrawDuration(minRoundTime, maxRoundTime) + s.getQuorumRoundTrip()
	for s.endpoint.Process.Sleep(ctx, delay) {
		if s.hasQuorum() {
			return nil
		}
		delay = s.cluster.loop.DrawDuration(electionTimeout, 2*electionTimeout)
	}
	return ctx.Err()
}

func (s *server) catchUp() {
	if s.waitForQuorum(context.Background()) == nil {
		s.applyRevision(s.cluster.history.getRevision())
	}
}

func (s *server) applyRevision(revision int64) {
	if s.endpoint.Process.IsDead() || revision <= s.member.appliedRevision {
		return
	}
	if lag := s.member.lagsUntil - s.cluster.loop.Now(); lag > 0 {
		s.cluster.loop.Schedule(lag, func() { s.applyRevision(revision) })
		return
	}
	s.member.appliedRevision = revision
	s.applied.Notify()
	s.endpoint.Process.Wake()
}

func (s *server) waitUntilApplied(ctx context.Context, revision int64) error {
	for s.member.appliedRevision < revision && ctx.Err() == nil {
		s.endpoint.Process.Select(task.Channels{s.applied.Next(), ctx.Done()})
	}
	return ctx.Err()
}

func (s *server) makeHeader() etcd.Header {
	return etcd.Header{ClusterID: s.cluster.history.clusterID, Revision: s.member.appliedRevision}
}

// holdConnection confirms the connection, and keeps it until the client closes it.
func (s *server) holdConnection(ctx context.Context, request *struct{}, send func(*struct{}) error) error {
	err := send(request)
	s.endpoint.Process.Select(task.Channels{ctx.Done()})
	return err
}

func (s *server) getEntries(ctx context.Context, request *etcd.GetRequest) (*etcd.GetResponse, error) {
	if !request.IsSerializable {
		if err := s.waitForQuorum(ctx); err != nil {
			return nil, err
		}
		if err := s.waitUntilApplied(ctx, s.cluster.history.getRevision()); err != nil {
			return nil, err
		}
	}
	if request.Revision > s.member.appliedRevision {
		return nil, etcd.ErrFutureRevision
	}
	if request.Revision != 0 && request.Revision < s.member.compactedRevision {
		return nil, etcd.ErrCompacted
	}
	current := s.cluster.history.getVersion(cmp.Or(request.Revision, s.member.appliedRevision))
	start, end := current.findEntries(request.Key, request.IsPrefix)
	if request.End != "" {
		end, _ = current.findEntries(request.End, false)
	}
	return &etcd.GetResponse{Header: s.makeHeader(), Entries: current.entries[start:end:end]}, nil
}

func (s *server) commitTransaction(ctx context.Context, request *commitRequest) (*etcd.TransactionResponse, error) {
	proposalContext, cancel := s.endpoint.Process.WithTimeout(context.Background(), proposalTimeout)
	defer cancel()
	if err := s.waitForQuorum(proposalContext); err != nil {
		return nil, err
	}
	response := s.cluster.commit(s, request.transaction, request.rollbackCount < s.cluster.rollbackCount)
	return response, s.waitUntilApplied(ctx, response.Revision)
}

func (s *server) watchPrefix(ctx context.Context, request *watchRequest, send func(*watchResponse) error) error {
	nextRevision := request.startRevision
	if nextRevision == 0 {
		nextRevision = s.member.appliedRevision + 1
	}
	for {
		if err := s.waitUntilApplied(ctx, nextRevision); err != nil {
			return err
		}
		if nextRevision < s.member.compactedRevision {
			return send(&watchResponse{isCompacted: true})
		}
		changes := etcd.WatchResponse{Header: s.makeHeader()}
		for ; nextRevision <= s.member.appliedRevision; nextRevision++ {
			for _, event := range s.cluster.history.getVersion(nextRevision).events {
				if key := string(event.Kv.Key); request.keys.Start <= key && key < request.keys.End {
					changes.Events = append(changes.Events, event)
				}
			}
		}
		if len(changes.Events) == 0 {
			continue
		}
		if err := send(&watchResponse{WatchResponse: changes}); err != nil {
			return err
		}
	}
}
