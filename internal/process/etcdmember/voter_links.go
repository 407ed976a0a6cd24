package etcdmember

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const pingInterval = time.Second

// voterLinks keeps a connection to each other voter, so that an election waits for no handshake. It is safe for concurrent use.
type voterLinks struct {
	// server is set before run.
	server    *etcdserver.EtcdServer
	clientTLS *tls.Config
	meter     *diskMeter
	isStopped atomic.Bool

	mutex      sync.Mutex
	links      map[types.ID]*voterLink
	voterCount int
}

type voterLink struct {
	client     *clientv3.Client
	roundTrips cluster.RoundTripMeter
	// answeredAt is the time of the last answer.
	answeredAt time.Time
}

// run measures the round trips until ctx ends. It replaces a connection that fails, because gRPC would back off for minutes.
func (v *voterLinks) run(ctx context.Context) {
	for ok := true; ok; ok = task.System.Sleep(ctx, pingInterval) {
		ids := listSurvivors(v.server, v.server.MemberID())
		v.mutex.Lock()
		v.voterCount = len(ids) + 1
		v.mutex.Unlock()
		v.closeLinks(func(id types.ID) bool { return !slices.Contains(ids, id) })
		var pings sync.WaitGroup
		for _, id := range ids {
			pings.Go(func() {
				if v.ping(ctx, id) != nil {
					v.closeLinks(func(other types.ID) bool { return other == id })
				}
			})
		}
		pings.Wait()
	}
	v.isStopped.Store(true)
	v.closeLinks(func(types.ID) bool { return true })
}

func (v *voterLinks) closeLinks(isSelected func(types.ID) bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for id, link := range v.links {
		if isSelected(id) {
			_ = link.client.Close()
			delete(v.links, id)
		}
	}
}

// openLink does not wait for the connection.
func (v *voterLinks) openLink(id types.ID) (*voterLink, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isStopped.Load() {
		return nil, net.ErrClosed
	}
	if link := v.links[id]; link != nil {
		return link, nil
	}
	client, err := dialMember(v.server.Cluster().Member(id), v.clientTLS)
	if err != nil {
		return nil, err
	}
	v.links[id] = &voterLink{client: client}
	return v.links[id], nil
}

// fetchSuspect returns the leader that a voter suspects, or zero.
func (v *voterLinks) fetchSuspect(ctx context.Context, link *voterLink, options ...grpc.CallOption) (types.ID, error) {
	startTime := time.Now()
	suspect, err := fetchValue(ctx, link.client.ActiveConnection(), getSuspectMethod, options...)
	if err != nil {
		return 0, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	link.roundTrips.Record(time.Now(), time.Since(startTime))
	link.answeredAt = time.Now()
	return types.ID(suspect), nil
}

// isAgreeing reports whether a voter suspects leader, or knows no leader.
func (v *voterLinks) isAgreeing(ctx context.Context, id, leader types.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	link, err := v.openLink(id)
	if err != nil {
		return false
	}
	if suspect, _ := v.fetchSuspect(ctx, link); suspect == leader {
		return true
	}
	status, err := etcdserverpb.NewMaintenanceClient(link.client.ActiveConnection()).Status(ctx, new(etcdserverpb.StatusRequest))
	return err == nil && status.Leader == 0
}

// reachMajority reports whether this member has a leader, which may have just failed, and a majority of the voters answers it
// with a disk that does not hang.
func (v *voterLinks) reachMajority(ctx context.Context) bool {
	if v.isStopped.Load() || v.server.Leader() == 0 {
		return false
	}
	others := listSurvivors(v.server, v.server.MemberID())
	answers := task.StartCalls(task.System, len(others), func(index int) bool {
		var header metadata.MD
		return v.ping(ctx, others[index], grpc.Header(&header)) == nil && len(header.Get(hungDiskHeader)) == 0
	})
	missingCount := cluster.Majority(len(others) + 1)
	if !v.meter.isHung() {
		missingCount--
	}
	for remainingCount := len(others); missingCount > 0 && remainingCount > 0; remainingCount-- {
		if _, canCommit := answers.Next(); canCommit {
			missingCount--
		}
	}
	return missingCount == 0
}

func (v *voterLinks) ping(ctx context.Context, id types.ID, options ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	link, err := v.openLink(id)
	if err == nil {
		_, err = v.fetchSuspect(ctx, link, options...)
	}
	return err
}

// hasAnswered reports whether a voter has answered since startTime.
func (v *voterLinks) hasAnswered(id types.ID, startTime time.Time) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.links[id] != nil && !v.links[id].answeredAt.Before(startTime)
}

// getTiming returns the distance to the farthest voter other than leader, whose slow link must not become its own reference.
func (v *voterLinks) getTiming(leader types.ID) (timing cluster.Timing) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for id, link := range v.links {
		if id != leader {
			timing.RoundTrip = max(timing.RoundTrip, min(link.roundTrips.GetNormal(), cluster.MaxSiteRoundTrip))
		}
	}
	return timing
}

// getCommitDistance returns the normal time for a request to reach this member from a majority, and to be committed by it.
func (v *voterLinks) getCommitDistance() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	roundTrips := []time.Duration{0}
	for _, link := range v.links {
		if time.Since(link.answeredAt) < slowRequestTimeout+2*pingInterval {
			roundTrips = append(roundTrips, link.roundTrips.GetNormal())
		}
	}
	slices.Sort(roundTrips)
	return 2 * roundTrips[min(cluster.Majority(v.voterCount), len(roundTrips))-1]
}

// fetchLatency returns the result of getLatencyMethod, or zero.
func (v *voterLinks) fetchLatency(ctx context.Context, id types.ID) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	link, err := v.openLink(id)
	if err != nil {
		return 0
	}
	latency, _ := fetchValue(ctx, link.client.ActiveConnection(), getLatencyMethod)
	return time.Duration(latency)
}
