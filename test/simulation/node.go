package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/internal/server/node/aggregator"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

const (
	maxScanDuration      = 1500 * time.Millisecond
	countReplayedQueries = "queries that a replay overtook"
)

// Node is the server of a storage node.
type Node struct {
	*Server
	// Bucket is the object store of its next process.
	Bucket *remotestore.Bucket
}

// nodeService receives the calls to a node.
type nodeService struct {
	*node.Node
	cluster  *Cluster
	endpoint *network.Endpoint
	// The query service finds the owners of ranges with configStore, and recognizes this node by address.
	configStore *configstore.Store
	address     string

	aggregator *aggregator.Aggregator // Nil before its first producer.
}

func (c *Cluster) addNodes() {
	var host *Host
	for index := range c.Settings.NodeCount {
		if index%c.Settings.NodesPerHost == 0 {
			host = c.addHost(fmt.Sprint("host", index/c.Settings.NodesPerHost))
			host.Rack = c.getRackName(index / c.Settings.NodesPerHost)
			host.setSite(c.Settings.Sites.getNodeSite(index / c.Settings.NodesPerHost))
		}
		added := &Node{Bucket: c.Bucket}
		added.Server = host.addServer(fmt.Sprint("node", index), added.runProcess)
		added.stepCost = c.Settings.StepCost
		c.Nodes = append(c.Nodes, added)
	}
}

// FindOwner returns the node that owns a range, or nil if the owner's journal is not open.
func (c *Cluster) FindOwner(rangeIndex uint32) *Node {
	state := c.GetState()
	owner := state.Ranges[rangeIndex].Owner
	for _, candidate := range c.Nodes {
		if state.IsOpen(owner) && candidate.Name == state.Journals[owner].Node {
			return candidate
		}
	}
	return nil
}

func (n *Node) runProcess(ctx context.Context, endpoint *network.Endpoint) {
	c, bucket := n.cluster, n.Bucket
	stores := c.connectStores(n.Host, endpoint, bucket)
	for index := range stores {
		stores[index].Objects = chargedStore{stores[index].Objects, endpoint.Process, c.Settings.UploadedByteCost}
	}
	err := c.runWithConfigStore(ctx, endpoint, func(ctx context.Context, store *configstore.Store) error {
		return n.runComponent(ctx, endpoint, store, stores)
	})
	if errors.Is(err, storeidentity.ErrWrongStore) && bucket != c.Bucket && len(stores) == 1 {
		c.count("nodes that refused a copy of the object store")
	} else if err != nil {
		c.Fail(checkNoError, "%s exits: %v", n.Name, err)
	}
}

func (n *Node) runComponent(
	ctx context.Context, endpoint *network.Endpoint, store *configstore.Store, stores []storeset.Config,
) (err error) {
	scheduler, service := endpoint.Process.GetScheduler(), &nodeService{cluster: n.cluster, endpoint: endpoint, configStore: store, address: n.Name}
	dependencies := node.Dependencies{
		Scheduler:   scheduler,
		Network:     tappedNetwork{endpoint, n.cluster.checker},
		ConfigStore: store,
		Stores:      stores,
		NewTreeStore: func(objects objectstore.Store, _ int64) node.TreeStore {
			return n.cluster.Settings.Sizes.newTreeStore(scheduler, objects)
		},
		OpenBackupStore: func(context.Context, string) (objectstore.Store, error) {
			return n.Host.objectRoute.Connect(endpoint.Process, n.cluster.BackupBucket), nil
		},
		ReadFlags: func(ctx context.Context, streams []series.Stream, interval series.Interval) ([]*rollup.Flags, error) {
			return n.cluster.readFlags(service, ctx, streams, interval)
		},
		NewPresenceCheck: func(objects objectstore.Store) storeidentity.PresenceCheck { return presenceCheck{scheduler, objects} },
	}
	config := n.cluster.Settings.Node
	config.Name, config.Address = n.Name, n.Name
	config.Location = n.Host.getLocation()
	config.ApplyWorkerCount = cmp.Or(config.ApplyWorkerCount, 2)
	config.SubscriptionLimits = n.cluster.Settings.Sizes.Subscription
	service.Node, err = node.Open(ctx, dependencies, config)
	if err != nil {
		return err
	}
	endpoint.Listen(n.Name, service)
	return service.Run(ctx)
}

// queryStream is a raw query of all times.
func (s *nodeService) queryStream(ctx context.Context, id *series.StreamID) (*model.Content, error) {
	states, release, err := s.SnapshotStreams(ctx, []series.StreamID{*id})
	if err != nil {
		return nil, err
	}
	defer release()
	c := s.cluster
	if states[0].Pending != nil {
		c.count("queries of pending slices")
		// A long scan reads its last section much later than its snapshot, so the replay can overtake it.
		s.endpoint.Process.Sleep(ctx, choose(c.random, 0, 0, c.loop.DrawDuration(0, maxScanDuration)))
	}
	content, err := readContent(ctx, s.GetTreeStore().(*tree.Store), states[0], *id)
	if errors.Is(err, tree.ErrPendingReplayed) {
		c.count(countReplayedQueries)
	}
	return &content, err
}

func (s *nodeService) serveWriteStream(stream transport.Stream) {
	s.ServeWrites(context.Background(), stream, ingest.Unrestricted)
}

// tappedNetwork shows the checker each record that a node sends.
type tappedNetwork struct {
	*network.Endpoint
	checker *checker
}

func (n tappedNetwork) DialAppends(ctx context.Context, address string) (transport.Stream, error) {
	stream, err := n.Endpoint.DialAppends(ctx, address)
	if err == nil {
		stream.(*network.Stream).OnSend = n.checker.newAppendObserver()
	}
	return stream, err
}

// presenceCheck implements storeidentity.PresenceCheck for concurrent tasks.
type presenceCheck struct {
	scheduler task.Scheduler
	objects   objectstore.Store
}

func (p presenceCheck) CheckRoot(ctx context.Context, root []byte) error {
	return tree.NewSerialPresenceCheck(p.scheduler, p.objects).CheckRoot(ctx, root)
}

func (p presenceCheck) CheckChanges(ctx context.Context, root, base []byte) error {
	return tree.NewSerialPresenceCheck(p.scheduler, p.objects).CheckChanges(ctx, root, base)
}
