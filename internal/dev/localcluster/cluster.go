// Package localcluster runs a whole cluster as processes on loopback, for
// development, tests and benchmarks.
//
// The data directory holds each server's data, the logs, the chosen ports and,
// while the cluster is ready, cluster.json. A second start keeps the data.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/platform/portblock"
	"github.com/phasordb/phasordb/internal/platform/security"
)

// Names in the data directory.
const (
	DescriptionFileName      = "cluster.json"
	ObjectDirectoryName      = "objects"
	LogDirectoryName         = "logs"
	CredentialsDirectoryName = "credentials"
)

const (
	terminateTimeout = 30 * time.Second
	stopTimeout      = 3 * time.Second
	firstUnixGroupID = 1 << 30
)

// Config describes a cluster. A count of 0 selects the value of the previous
// start, or else the default: one site, 4 nodes, 3 coordinators, one journal group
// of 3, and 256 ranges for each node. With several sites, the default is 2 nodes
// in each full site, 6 coordinators, and journal groups of 6.
type Config struct {
	// Binary is the path of the phasordb executable.
	Binary        string
	DataDirectory string

	Sites             Sites
	NodeCount         int
	CoordinatorCount  int
	JournalGroupCount int
	JournalGroupSize  int
	RangeCount        int

	// ObjectStoreURL is one URL, or a result of FormatSiteStores. It defaults to a directory in DataDirectory for each full site.
	ObjectStoreURL string
	// ExtraArgs is appended to the command lines of each role.
	ExtraArgs map[Role][]string
	// Locations has the --location of processes by name. By default, each process is a host of its own, in its site.
	Locations map[string]string
	// OmitsLocations is for a Binary that has no such flag.
	OmitsLocations bool
	// CommandPrefix precedes every command line. It must exec the remainder, as taskset does.
	CommandPrefix []string
	// Restart makes the cluster restart a process that exits, unless Kill or Terminate ended it.
	Restart bool
	// SeparateUnixGroups runs each process in its own Unix group, by which a
	// packet filter can identify its sockets. It requires root.
	SeparateUnixGroups bool
	// BeforeStart, if set, receives the processes once they have their addresses, and before any of them runs.
	BeforeStart func([]Process) error
	// Secure turns on TLS and tokens. See Cluster.Credentials.
	Secure bool
	// Finalize makes Start raise the format version of data that an older release has stored.
	Finalize bool
	// OpensBackup makes the first Start restore a new config store from the data backup in the object store.
	OpensBackup bool
	// URL is published in cluster.json. It defaults to the comma-separated URLs of the nodes.
	URL string
}

func (c Config) getObjectStoreURL(sites Sites) string {
	directory := filepath.Join(c.DataDirectory, ObjectDirectoryName)
	if sites.Count < 2 {
		return cmp.Or(c.ObjectStoreURL, FileURL(directory))
	}
	var storeURLs []string
	for index := range sites.GetFullSiteCount() {
		storeURLs = append(storeURLs, FileURL(directory+"-"+SiteName(index)))
	}
	return cmp.Or(c.ObjectStoreURL, FormatSiteStores(storeURLs...))
}

// FormatSiteStores returns the value of --object-store for a store in each of the first sites.
func FormatSiteStores(storeURLs ...string) string {
	fields := make([]string, len(storeURLs))
	for index, storeURL := range storeURLs {
		fields[index] = SiteName(index) + "=" + storeURL
	}
	return strings.Join(fields, " ")
}

// Description is the content of cluster.json.
type Description struct {
	URL       string    `json:"url"`
	Processes []Process `json:"processes"`
}

// Cluster is a set of supervised server processes. It is safe for concurrent use.
type Cluster struct {
	ProcessSet
	config      Config
	layout      *layout
	credentials security.LocalCredentials

	stopSupervising context.CancelFunc
	supervising     sync.WaitGroup
	isRestoring     atomic.Bool

	publishMutex sync.Mutex
	isPublished  bool
}

// Start starts every process, and returns when the cluster is ready (see
// WaitUntilReady). ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := prepareCluster(config)
	if err != nil {
		return nil, err
	}
	if config.BeforeStart != nil {
		if err := config.BeforeStart(cluster.Processes()); err != nil {
			return nil, errors.Join(err, cluster.KillAll())
		}
	}
	if config.OpensBackup && !cluster.layout.HasOpenedBackup {
		if err := cluster.openBackup(ctx); err != nil {
			return nil, errors.Join(err, cluster.KillAll())
		}
	}
	for _, supervisor := range cluster.supervisors {
		if err := supervisor.start(); err != nil {
			return nil, errors.Join(err, cluster.KillAll())
		}
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, errors.Join(err, cluster.KillAll())
	}
	if config.Finalize {
		// Every process that runs has config.Binary. Nodes of an earlier start may still be registered.
		if err := cluster.runConfigStoreCommand(ctx, "finalize", "--ignore-unreachable", "--wait", "1m"); err != nil {
			return nil, errors.Join(err, ctx.Err(), cluster.KillAll())
		}
	}
	if err := cluster.waitForObjectStores(ctx); err != nil {
		return nil, errors.Join(err, cluster.KillAll())
	}
	if err := cluster.setPublished(true); err != nil {
		return nil, errors.Join(err, cluster.KillAll())
	}
	ctx, cluster.stopSupervising = context.WithCancel(context.WithoutCancel(ctx))
	cluster.supervising.Go(func() { cluster.supervise(ctx) })
	return cluster, nil
}

func prepareCluster(config Config) (cluster *Cluster, err error) {
	if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return nil, err
	}
	if config.Binary, err = filepath.Abs(config.Binary); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(config.DataDirectory, LogDirectoryName), 0o755); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	cluster = &Cluster{config: config, stopSupervising: func() {}}
	if cluster.layout, err = openLayout(config); err != nil {
		return nil, err
	}
	if config.Secure {
		if cluster.credentials, err = security.OpenLocalCredentials(filepath.Join(config.DataDirectory, CredentialsDirectoryName)); err != nil {
			cluster.layout.close()
			return nil, err
		}
	}
	for _, description := range cluster.layout.describeProcesses(config, cluster.credentials) {
		created := &supervisor{description: description, onChange: cluster.republish}
		created.defaultEnvironment = listDefaultEnvironment(description.Role, config.NodeCount, runtime.GOMAXPROCS(0))
		if config.SeparateUnixGroups {
			created.groupID = description.UnixGroupID()
		}
		cluster.supervisors = append(cluster.supervisors, created)
	}
	if err := cluster.setPublished(false); err != nil {
		cluster.layout.close()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) supervise(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
		for _, supervisor := range c.listSupervisors() {
			changed, err := supervisor.reconcile(c.isRestarting())
			if err != nil {
				slog.Error("restart failed", "error", err)
			}
			if changed {
				process := supervisor.describe()
				slog.Info("process is running again", "name", process.Name, "pid", process.PID, "log", process.LogFile)
				c.republish()
			}
		}
	}
}

// setPublished creates or removes cluster.json.
func (c *Cluster) setPublished(isPublished bool) error {
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	c.isPublished = isPublished
	return c.publishLocked()
}

// republish updates the process IDs in cluster.json.
func (c *Cluster) republish() {
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	if !c.isPublished {
		return
	}
	if err := c.publishLocked(); err != nil {
		slog.Error("update of the cluster description failed", "error", err)
	}
}

func (c *Cluster) publishLocked() error {
	path := filepath.Join(c.config.DataDirectory, DescriptionFileName)
	if !c.isPublished {
		return os.RemoveAll(path)
	}
	return writeJSON(path, Description{URL: cmp.Or(c.config.URL, c.URL()), Processes: c.Processes()})
}

// URL returns the comma-separated URLs of the nodes, which client.Connect accepts.
func (c *Cluster) URL() string {
	var urls []string
	for _, process := range c.Processes(RoleNode) {
		urls = append(urls, process.HTTPURL)
	}
	return strings.Join(urls, ",")
}

// Credentials returns the zero value unless Config.Secure is set.
func (c *Cluster) Credentials() security.LocalCredentials { return c.credentials }

// EtcdEndpoints returns the client address of each coordinator's etcd member.
func (c *Cluster) EtcdEndpoints() []string { return c.layout.etcdEndpoints() }

// ListPortBlocks returns the blocks that a later start in the same data directory needs.
func (c *Cluster) ListPortBlocks() []portblock.Block {
	c.layout.portsMutex.Lock()
	defer c.layout.portsMutex.Unlock()
	return slices.Clone(c.layout.PortBlocks)
}

// Stop terminates the nodes, then the journal replicas, then the coordinators.
func (c *Cluster) Stop() error { return c.stopAll(syscall.SIGTERM) }

// KillAll is Stop with SIGKILL.
func (c *Cluster) KillAll() error { return c.stopAll(syscall.SIGKILL) }

func (c *Cluster) stopAll(signal syscall.Signal) error {
	c.stopSupervising()
	c.supervising.Wait()
	defer c.layout.close()
	err := c.setPublished(false)
	for _, role := range Roles {
		var stopping errgroup.Group
		for _, supervisor := range c.listSupervisors() {
			if supervisor.description.Role == role {
				stopping.Go(func() error { return supervisor.stop(signal, stopTimeout) })
			}
		}
		err = errors.Join(err, stopping.Wait())
	}
	return err
}
