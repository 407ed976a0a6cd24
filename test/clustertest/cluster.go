package clustertest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Cluster is the cluster of one test. Its own methods end the test if they fail and return no error.
// The connections that they open are closed when the test ends.
type Cluster struct {
	*localcluster.Cluster
	Directory string
	// Binary is the executable of RunCommand. It starts as that of the servers.
	Binary string

	t testing.TB
}

// GetObjectDirectory returns the path of the default object store.
func (c *Cluster) GetObjectDirectory() string {
	return filepath.Join(c.Directory, localcluster.ObjectDirectoryName)
}

// GetProcess returns the process called name.
func (c *Cluster) GetProcess(name string) localcluster.Process {
	c.t.Helper()
	process, err := c.Process(name)
	require.NoError(c.t, err)
	return process
}

// ListNames returns the names of the processes of roles, or of all processes.
func (c *Cluster) ListNames(roles ...localcluster.Role) (names []string) {
	for _, process := range c.Processes(roles...) {
		names = append(names, process.Name)
	}
	return names
}

// Apply calls a method of the cluster, such as Kill, for one named process after another.
func (c *Cluster) Apply(method func(name string) error, names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, method(name))
	}
}

// IsHealthy reports whether the process passes its health check.
func (c *Cluster) IsHealthy(name string) bool {
	return GetPage(c.GetProcess(name).HTTPURL+"/healthz") != ""
}

// CountLogEntries counts the occurrences of text in the log of a process.
func (c *Cluster) CountLogEntries(name, text string) int {
	c.t.Helper()
	content, err := os.ReadFile(c.GetProcess(name).LogFile)
	require.NoError(c.t, err)
	return strings.Count(string(content), text)
}

// ConnectClient returns a client with the default options, and so without TLS.
func (c *Cluster) ConnectClient(ctx context.Context) *client.Client {
	c.t.Helper()
	connection, err := client.Connect(ctx, c.URL(), client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(connection.Close)
	return connection
}

// DialEtcd returns a client of all members of the config store.
func (c *Cluster) DialEtcd() *clientv3.Client {
	c.t.Helper()
	tlsConfig := c.Credentials().Identity.NewMutualConfig()
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.EtcdEndpoints(), TLS: tlsConfig, Logger: zap.NewNop()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = etcd.Close() })
	return etcd
}

// LoadConfigStore returns a Store whose mirror does not continue past a restore.
func (c *Cluster) LoadConfigStore(ctx context.Context) *configstore.Store {
	c.t.Helper()
	store, err := configstore.Open(task.System, etcdclient.NewConnector(c.EtcdEndpoints(), c.Credentials().Identity.NewMutualConfig()))
	require.NoError(c.t, err)
	c.t.Cleanup(store.Close)
	require.NoError(c.t, store.Load(ctx))
	return store
}

// RunCommand runs c.Binary, and returns its standard output and standard error.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, c.Binary, arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0") // The default delays each exit by 1 s.
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("run phasordb %q: %w: %s", arguments, err, output)
	}
	return string(output), err
}

// RunConfigStoreCommand is RunCommand with the flag --etcd.
func (c *Cluster) RunConfigStoreCommand(ctx context.Context, arguments ...string) (string, error) {
	return c.RunCommand(ctx, slices.Concat(arguments, []string{"--etcd", strings.Join(c.EtcdEndpoints(), ",")})...)
}

// GetPage returns the body at url, or the empty string unless the status is 200.
func GetPage(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}

// GetMetric returns the value of a Prometheus series, or -1 if the server at url does not export it.
func GetMetric(url, series string) float64 {
	_, after, _ := strings.Cut(GetPage(url+"/metrics"), "\n"+series+" ")
	text, _, _ := strings.Cut(after, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return -1
	}
	return value
}
