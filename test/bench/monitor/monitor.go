// Package monitor observes a cluster from outside: its takeovers through the
// config store, reclaimed space through the replicas and their directories,
// and resources through /proc.
package monitor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const statusTimeout = time.Second

// Takeover is the history of a journal that stopped being open. A time is zero
// until its stage is reached.
type Takeover struct {
	Node    string
	Journal cluster.JournalID
	// JournalBytes is the largest size on any replica at DetectedAt.
	JournalBytes int64
	// The journal left the open state, got its end, lost its last range, and had its last slice released.
	DetectedAt, SealedAt, ReassignedAt, ReleasedAt time.Time
}

// Monitor follows one cluster. It is safe for concurrent use.
type Monitor struct {
	store         atomic.Pointer[configstore.Store]
	closeStore    func()
	dialer        *transport.Dialer
	etcdEndpoints []string
	local         *localcluster.Cluster
	stop          context.CancelFunc
	running       sync.WaitGroup

	mutex     sync.Mutex
	open      map[cluster.JournalID]string // The node of each open journal.
	takeovers []*Takeover
	reclaims  []*Reclaim
}

// Start returns a Monitor that records the takeovers that begin from now on.
// local is nil unless the cluster runs on this host. ctx bounds only the start.
func Start(ctx context.Context, dialer *transport.Dialer, etcdEndpoints []string, local *localcluster.Cluster) (*Monitor, error) {
	m := &Monitor{dialer: dialer, etcdEndpoints: etcdEndpoints, local: local, closeStore: func() {}}
	if err := m.LoadConfigStore(ctx); err != nil {
		return nil, err
	}
	ctx, m.stop = context.WithCancel(context.WithoutCancel(ctx))
	m.running.Go(func() { m.pollReclaims(ctx) })
	return m, nil
}

// LoadConfigStore starts to follow the present config store. Call it after a restore, whose
// seals do not count as takeovers. It must not run concurrently with itself or with Close.
func (m *Monitor) LoadConfigStore(ctx context.Context) error {
	store, err := configstore.Open(task.System, etcdclient.NewConnector(m.etcdEndpoints, m.dialer.TLSConfig()))
	if err != nil {
		return err
	}
	if err := store.Load(ctx); err != nil {
		store.Close()
		return fmt.Errorf("read the config store at %s: %w", m.etcdEndpoints, err)
	}
	m.closeStore()
	m.store.Store(store)
	m.open = map[cluster.JournalID]string{}

	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	m.observe(ctx, store.Snapshot())
	var following sync.WaitGroup
	following.Go(func() { store.Follow(ctx, func(state *cluster.State) { m.observe(ctx, state) }) })
	m.closeStore = func() {
		cancel()
		following.Wait()
		store.Close()
	}
	return nil
}

// Snapshot returns the latest known state of the cluster.
func (m *Monitor) Snapshot() *cluster.State { return m.store.Load().Snapshot() }

// Close stops the Monitor.
func (m *Monitor) Close() {
	m.stop()
	m.closeStore()
	m.running.Wait()
}

// findDirectory returns the data directory of the replica at address, if that is on this host.
func (m *Monitor) findDirectory(address string) (directory string, isLocal bool) {
	if m.local == nil {
		return "", false
	}
	for _, replica := range m.local.Processes(localcluster.RoleJournal) {
		if replica.Address() == address {
			return replica.DataDirectory, true
		}
	}
	return "", false
}

func (m *Monitor) observe(ctx context.Context, state *cluster.State) {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, node := range m.open {
		if !state.IsOpen(id) {
			delete(m.open, id)
			takeover := &Takeover{Node: node, Journal: id, DetectedAt: now}
			m.takeovers = append(m.takeovers, takeover)
			m.running.Go(func() {
				journalBytes := m.GetJournalBytes(ctx, id)
				m.mutex.Lock()
				defer m.mutex.Unlock()
				takeover.JournalBytes = journalBytes
			})
		}
	}
	for id, journal := range state.Journals {
		if journal.State == cluster.Open {
			m.open[id] = journal.Node
		}
	}
	for _, takeover := range m.takeovers {
		if takeover.ReleasedAt.IsZero() && takeover.advance(state, now) {
			m.reclaims = append(m.reclaims, &Reclaim{Journal: takeover.Journal, ReleasedAt: now})
		}
	}
}

func (t *Takeover) advance(state *cluster.State, now time.Time) (isReleased bool) {
	if journal := state.Journals[t.Journal]; journal != nil && journal.State != cluster.Sealed {
		return false
	}
	if t.SealedAt.IsZero() {
		t.SealedAt = now
	}
	if t.ReassignedAt.IsZero() {
		if slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool { return r.Owner == t.Journal }) {
			return false
		}
		t.ReassignedAt = now
	}
	for _, r := range state.Ranges {
		if slices.ContainsFunc(r.Pending, func(slice cluster.Slice) bool { return slice.Journal == t.Journal }) {
			return false
		}
	}
	t.ReleasedAt = now
	return true
}

// Takeovers returns the takeovers in the order of their detection.
func (m *Monitor) Takeovers() []Takeover { return copyRecords(&m.mutex, &m.takeovers) }

func copyRecords[T any](mutex *sync.Mutex, records *[]*T) (copies []T) {
	mutex.Lock()
	defer mutex.Unlock()
	for _, record := range *records {
		copies = append(copies, *record)
	}
	return copies
}

// GetReplicaStatuses returns the status of each replica that answers, by address.
func (m *Monitor) GetReplicaStatuses(ctx context.Context) map[string]*pb.ReplicaStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	statuses := map[string]*pb.ReplicaStatus{}
	for _, replica := range m.Snapshot().Replicas {
		calls.Go(func() {
			service := transport.NewClient(m.dialer, replica.Address, pbconnect.NewJournalServiceClient)
			if status, err := service.GetReplicaStatus(ctx, &pb.GetReplicaStatusRequest{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[replica.Address] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

// GetJournalBytes returns the largest size of a journal on any replica.
func (m *Monitor) GetJournalBytes(ctx context.Context, id cluster.JournalID) int64 {
	return findJournalBytes(m.GetReplicaStatuses(ctx), id)
}

func findJournalBytes(statuses map[string]*pb.ReplicaStatus, id cluster.JournalID) (maxBytes int64) {
	for _, status := range statuses {
		for _, journal := range status.Journals {
			if cluster.JournalID(journal.Journal) == id {
				maxBytes = max(maxBytes, journal.Bytes)
			}
		}
	}
	return maxBytes
}

// GetNodeStatus returns the status of the node at address, or nil if it does not answer.
func GetNodeStatus(ctx context.Context, dialer *transport.Dialer, address string) *pb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, _ := transport.NewClient(dialer, address, pbconnect.NewNodeServiceClient).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	return status
}
