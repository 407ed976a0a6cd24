package localcluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/security"
)

// Role is the subcommand that a server process runs.
type Role string

// The server roles.
const (
	RoleCoordinator Role = "coordinator"
	RoleJournal     Role = "journal"
	RoleNode        Role = "node"
)

// Roles lists the roles in the order in which they stop.
var Roles = []Role{RoleNode, RoleJournal, RoleCoordinator}

// CoordinatorCount is the default size of the config store and of a journal group, in one site.
const CoordinatorCount = 3

const (
	defaultNodeCount     = 4
	defaultNodesPerSite  = 2
	defaultRangesPerNode = 256

	etcdSuffix = "/etcd"
	peerSuffix = "/peer"
)

// Process describes a server process. It is an element of cluster.json.
type Process struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Location is the value of --location.
	Location cluster.Location `json:"location"`
	// PID is 0 while the process is down.
	PID int `json:"pid"`
	// Args is the full command line that starts the process.
	Args    []string `json:"args"`
	HTTPURL string   `json:"http_url"`
	// DataDirectory is empty for a node, which has no local state.
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
}

// Address returns the host and port on which the process listens.
func (p Process) Address() string {
	_, address, _ := strings.Cut(p.HTTPURL, "://")
	return address
}

// UnixGroupID returns the group of the process under Config.SeparateUnixGroups.
func (p Process) UnixGroupID() uint32 {
	address, _ := netip.ParseAddrPort(p.Address())
	return firstUnixGroupID + uint32(address.Port())
}

// CoordinatorName returns the process name of a coordinator.
func CoordinatorName(index int) string { return fmt.Sprintf("coordinator-%d", index) }

// JournalName returns the process name of a journal replica.
func JournalName(group, member int) string { return fmt.Sprintf("journal-%d-%d", group, member) }

// NodeName returns the name of a node and of its process.
func NodeName(index int) string { return fmt.Sprintf("node-%d", index) }

// FileURL returns the object store URL of the absolute path directory.
func FileURL(directory string) string { return (&url.URL{Scheme: "file", Path: directory}).String() }

func (l *layout) etcdEndpoints() []string {
	var endpoints []string
	for index := range l.CoordinatorCount {
		endpoints = append(endpoints, l.address(CoordinatorName(index)+etcdSuffix))
	}
	return endpoints
}

// describeProcesses returns every process of the cluster, without process IDs.
func (l *layout) describeProcesses(config Config, credentials security.LocalCredentials) []Process {
	scheme, securityArgs := "http://", []string(nil)
	if config.Secure {
		scheme, securityArgs = "https://", []string{"--tls-dir", credentials.Identity.Directory, "--tokens-file", credentials.TokensFile}
	}
	var processes []Process
	add := func(role Role, index int, name string, args ...string) {
		process := Process{
			Name: name, Role: role, HTTPURL: scheme + l.address(name),
			Location: cluster.Location(cmp.Or(config.Locations[name], l.Sites.formatLocation(role, index, name))),
			LogFile:  filepath.Join(config.DataDirectory, LogDirectoryName, name+".log"),
		}
		if role != RoleNode {
			process.DataDirectory = filepath.Join(config.DataDirectory, name)
			args = append(args, "--data-dir", process.DataDirectory)
		}
		if !config.OmitsLocations {
			args = append(args, "--location", string(process.Location))
		}
		process.Args = slices.Concat(config.CommandPrefix,
			[]string{config.Binary, string(role), "--listen", l.address(name)}, args, securityArgs, config.ExtraArgs[role])
		processes = append(processes, process)
	}

	var peers []string
	for index := range l.CoordinatorCount {
		name := CoordinatorName(index)
		peers = append(peers, name+"="+l.address(name+peerSuffix))
	}
	for index := range l.CoordinatorCount {
		name := CoordinatorName(index)
		add(RoleCoordinator, index, name, "--name", name, "--etcd-listen", l.address(name+etcdSuffix),
			"--peer-listen", l.address(name+peerSuffix), "--peers", strings.Join(peers, ","),
			"--ranges", strconv.Itoa(l.RangeCount))
	}
	etcd := strings.Join(l.etcdEndpoints(), ",")
	for group := range l.JournalGroupCount {
		for member := range l.JournalGroupSize {
			add(RoleJournal, member, JournalName(group, member), "--group", fmt.Sprintf("group-%d", group),
				"--member", strconv.Itoa(member), "--group-size", strconv.Itoa(l.JournalGroupSize), "--etcd", etcd)
		}
	}
	objectStore := config.getObjectStoreURL(l.Sites)
	for index := range l.NodeCount {
		// The default limit assumes at most four nodes on a machine.
		add(RoleNode, index, NodeName(index), "--name", NodeName(index), "--etcd", etcd, "--object-store", objectStore, "--buffer-limit", "512MiB")
	}
	return processes
}
