package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/fault"
	"github.com/phasordb/phasordb/test/bench/host"
	"github.com/phasordb/phasordb/test/bench/link"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/s3proxy"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/faultplan"
)

const (
	startTimeout = 3 * time.Minute
	// queryClientIndex follows the indexes of the collectors.
	queryClientIndex = fault.MaxClientCount - 1
)

// environment is the cluster under test, with the connections to it.
type environment struct {
	url           string
	clientOptions client.Options
	client        *client.Client
	dialer        *transport.Dialer
	// monitor is nil for an existing cluster whose etcd endpoints are unknown.
	monitor *monitor.Monitor

	// The remaining fields are zero for an existing cluster.
	local       *localcluster.Cluster
	objectStore fault.ObjectStore
	serverCores int
	locations   workload.Locations
	// removeDelays, if not nil, removes the links between the sites.
	removeDelays func() error
	// machine applies the episodes, if the run has any.
	machine *fault.Machine
	// clientAddressCount, if positive, is the number of addresses from which the clients connect in turn.
	clientAddressCount int
}

// getClientOptions returns the options of the client with the given index.
func (e *environment) getClientOptions(index int) client.Options {
	options := e.clientOptions
	if e.clientAddressCount > 0 {
		options.DialContext = fault.NewClientDialFunc(index % e.clientAddressCount)
	}
	return options
}

// open starts a cluster unless options names one, and connects to it. The
// caller calls close even if open fails.
func (e *environment) open(ctx context.Context, w workload.Workload, options Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	e.url, e.clientOptions, e.dialer = options.URL, options.Client, transport.NewDialer(options.Client.TLS, options.Client.Token)
	etcdEndpoints := options.EtcdEndpoints
	if options.URL == "" {
		if err := e.startCluster(ctx, w, options); err != nil {
			return err
		}
		e.url, etcdEndpoints = e.local.URL(), e.local.EtcdEndpoints()
		// The load authenticates as an application does. Etcd accepts only a certificate.
		credentials := e.local.Credentials()
		e.clientOptions = client.Options{TLS: credentials.Identity.NewAnonymousConfig(), Token: credentials.AdminToken}
		e.dialer = transport.NewDialer(credentials.Identity.NewMutualConfig(), "")
	}
	if e.client, err = client.Connect(ctx, e.url, e.getClientOptions(queryClientIndex)); err != nil {
		return err
	}
	if w.Cluster.Retention > 0 { // The checks allow for expired points.
		e.client = e.client.WithExpiryObserver(func(series.StreamID, int64) {})
	}
	if e.local != nil && w.Cluster.Retention > 0 {
		if err := e.client.SetRetention(ctx, time.Duration(w.Cluster.Retention)); err != nil {
			return err
		}
	}
	if len(etcdEndpoints) > 0 {
		e.monitor, err = monitor.Start(ctx, e.dialer, etcdEndpoints, e.local)
	}
	return err
}

// EnterPrivateNetwork must precede the run of a workload that degrades a link.
// It executes this program again, as link.EnterPrivateNamespace describes.
func EnterPrivateNetwork(ctx context.Context) error {
	// A build in the namespace cannot download modules. Without Go or the source, there is no build.
	_ = exec.CommandContext(ctx, "go", "list", "-deps", "github.com/phasordb/phasordb/cmd/phasordb").Run()
	return link.EnterPrivateNamespace()
}

// checkRequirements returns an error if this process cannot apply the faults of w.
func checkRequirements(w workload.Workload) (err error) {
	if w.FiltersPackets() {
		err = fault.CheckPacketFilter()
	}
	if err == nil && w.EmulatesLinks() {
		err = link.CheckSupport()
	}
	return err
}

func (e *environment) startCluster(ctx context.Context, w workload.Workload, options Options) error {
	directory, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return err
	}
	if err := checkRequirements(w); err != nil {
		return err
	}
	e.locations = w.Cluster.AssignLocations()
	if w.HasAction(workload.ActionBlockClients) || w.Cluster.Sites != nil {
		e.clientAddressCount = fault.MaxClientCount
	}
	if options.Schedule != nil {
		if err := host.CheckControlGroups(directory); err != nil {
			return err
		}
		e.clientAddressCount = len(options.Schedule.ListNames(faultplan.RoleClient))
	}
	objectDirectory := filepath.Join(directory, localcluster.ObjectDirectoryName)
	if e.objectStore, err = startObjectStores(ctx, objectDirectory, w.Cluster, options.Seed); err != nil {
		return err
	}
	journalArgs := w.Cluster.JournalArgs
	if w.Cluster.JournalQuota > 0 {
		journalArgs = slices.Concat([]string{"--quota", strconv.FormatInt(int64(w.Cluster.JournalQuota), 10)}, journalArgs)
	}
	help, err := exec.CommandContext(ctx, options.Binary, string(localcluster.RoleNode), "--help").Output()
	if err != nil {
		return fmt.Errorf("list the flags of %s: %w", options.Binary, err)
	}
	config := localcluster.Config{
		Binary: options.Binary, DataDirectory: directory, ObjectStoreURL: e.objectStore.URL(),
		Sites: w.Cluster.Sites.GetLayout(), NodeCount: w.Cluster.Nodes, RangeCount: w.Cluster.Ranges,
		JournalGroupCount: w.Cluster.JournalGroups, JournalGroupSize: w.Cluster.JournalGroupSize,
		ExtraArgs: map[localcluster.Role][]string{
			localcluster.RoleNode: w.Cluster.NodeArgs, localcluster.RoleJournal: journalArgs, localcluster.RoleCoordinator: w.Cluster.CoordinatorArgs,
		},
		BeforeStart:        func(processes []localcluster.Process) error { return e.delaySites(w, processes) },
		SeparateUnixGroups: w.FiltersPackets(), Secure: options.Secure,
		Locations: e.locations.FormatFlags(), OmitsLocations: !bytes.Contains(help, []byte("--location")),
	}
	if w.Cluster.ServerCores > 0 {
		if config.CommandPrefix, err = host.ReserveCores(w.Cluster.ServerCores); err != nil {
			return err
		}
		if config.CommandPrefix != nil {
			e.serverCores = w.Cluster.ServerCores
		}
	}
	slog.Info("starting the cluster", "nodes", config.NodeCount, "directory", directory)
	e.local, err = localcluster.Start(ctx, config)
	if err == nil && options.Schedule != nil {
		e.machine = fault.NewLocalMachine(options.Schedule, e.local, e.objectStore)
	}
	return err
}

func (e *environment) delaySites(w workload.Workload, processes []localcluster.Process) (err error) {
	if w.Cluster.Sites == nil {
		return nil
	}
	if !w.DegradesLinks() {
		if err := link.UseLargePackets(); err != nil {
			return err
		}
	}
	e.removeDelays, err = fault.DelaySites(w.Cluster.Sites, processes)
	return err
}

func startObjectStores(ctx context.Context, directory string, config workload.Cluster, seed uint64) (fault.ObjectStore, error) {
	if config.Sites == nil {
		return startObjectStore(ctx, directory, config.S3, seed)
	}
	var stores fault.SiteStores
	for index := range config.Sites.GetLayout().GetFullSiteCount() {
		store, err := startObjectStore(ctx, directory+"-"+localcluster.SiteName(index), config.S3, seed)
		if err != nil {
			stores.Close()
			return nil, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

func startObjectStore(ctx context.Context, directory string, s3 *workload.S3Profile, seed uint64) (fault.ObjectStore, error) {
	if s3 == nil {
		return fault.CreateDirectoryStore(directory)
	}
	slog.Info("starting the S3 server")
	store, err := s3proxy.Start(ctx, directory, *s3, seed)
	if err != nil {
		return nil, err
	}
	return store, nil
}

func (e *environment) close() (err error) {
	if e.objectStore != nil {
		defer e.objectStore.Close()
	}
	if e.monitor != nil {
		e.monitor.Close()
	}
	if e.client != nil {
		e.client.Close()
	}
	e.dialer.Close()
	if e.local != nil {
		err = e.local.KillAll()
	}
	if e.machine != nil {
		err = errors.Join(err, e.machine.Close())
	}
	if e.removeDelays != nil {
		err = errors.Join(err, e.removeDelays())
	}
	return err
}

// flushNode returns when everything that the node has acknowledged is in tree storage.
func (e *environment) flushNode(ctx context.Context, node client.Owner) error {
	if _, err := transport.NewClient(e.dialer, node.Address, pbconnect.NewNodeServiceClient).Flush(ctx, &pb.FlushRequest{}); err != nil {
		return fmt.Errorf("flush %s: %w", node.Node, transport.FromRPCError(err))
	}
	return nil
}

// getReplayedBytes returns the journal bytes that each current owner has read
// for replays, by the ID of its own journal.
func (e *environment) getReplayedBytes(ctx context.Context) map[uint64]int64 {
	replayed := map[uint64]int64{}
	for _, status := range e.listOwnerStatuses(ctx) {
		replayed[status.Journal] = status.ReplayedBytes
	}
	return replayed
}

// getMaxQueueMs returns the longest time that a write has spent in a current owner, or nil if none reports that.
func (e *environment) getMaxQueueMs(ctx context.Context) (maxQueueMs *float64) {
	for _, status := range e.listOwnerStatuses(ctx) {
		raiseMaximum(&maxQueueMs, status.MaxWriteQueueMs)
	}
	return maxQueueMs
}

// listOwnerStatuses omits the owners that do not answer.
func (e *environment) listOwnerStatuses(ctx context.Context) (statuses []*pb.NodeStatus) {
	for _, owner := range e.client.Owners() {
		if status := monitor.GetNodeStatus(ctx, e.dialer, owner.Address); status != nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}
