//go:build e2e && fixture

package compatibilitytest

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

var (
	releasedBinary = flag.String("released-binary", "", "the absolute path of the phasordb that writes a new fixture")
	creatingBinary = flag.String("creating-binary", "", "an earlier phasordb that creates the cluster, which is then never finalized")
	fixtureName    = flag.String("fixture-name", "", "the version of -released-binary, which names the new fixture")
)

const (
	nodeCount  = 2
	rangeCount = 8
)

func TestGenerateFixture(t *testing.T) {
	require.NotEmpty(t, *releasedBinary, "-released-binary is not set")
	require.NotEmpty(t, *fixtureName, "-fixture-name is not set")
	archivePath := filepath.Join("testdata", *fixtureName+".tar.zst")
	require.NoFileExists(t, archivePath, "a fixture is never regenerated")
	description := manifest{
		NodeCount: nodeCount, RangeCount: rangeCount,
		Addresses: map[string]string{}, Stored: dataset{},
		History: &history{Snapshots: map[string]dataset{}, Undone: dataset{}},
	}
	dataDirectory, outputDirectory := t.TempDir(), t.TempDir()

	if *creatingBinary != "" {
		config := localcluster.Config{
			Binary: *creatingBinary, DataDirectory: dataDirectory, NodeCount: nodeCount, RangeCount: rangeCount,
			CommandPrefix: clustertest.GetUnprivilegedPrefix(),
		}
		require.NoError(t, clustertest.Start(t, config).Stop())
	}

	// Rounds 0 and 1 are in the trees.
	c := startReleasedCluster(t, dataDirectory, "300ms")
	for round := range 2 {
		c.writeRound(round, description.Stored)
		c.writeHistoryRound(round, description)
		c.waitUntilFlushed()
		c.createSnapshots(round, description)
		c.backUpData(filepath.Join(outputDirectory, dataBackupDirectoryName), description)
	}
	c.recordCursor(description)
	require.NoError(t, c.Stop())

	// Round 2 is only in segment files, because replicas rewrite a journal as soon as it is sealed.
	c = startReleasedCluster(t, dataDirectory, "1h")
	unblockFlushes := clustertest.BlockFlushes(t, c.GetObjectDirectory())
	c.writeRound(2, description.Stored)
	c.writeHistoryRound(2, description)
	c.sealJournals()
	areLogsDeleted := func() bool { return len(listFiles(dataDirectory, "journal-*/log-*")) == 0 }
	require.Eventually(t, areLogsDeleted, waitTimeout, pollInterval, "a log still has a copy of the segments")

	// Round 3 is only in the shared log.
	c.writeRound(3, description.Stored)
	c.writeHistoryRound(3, description)
	description.History.AuditLog = c.readAuditLog()
	description.History.omitExpiringStreams()
	c.requireCommandSucceeds("backup", filepath.Join(outputDirectory, backupFileName))
	c.applyToRoles(c.Kill, localcluster.RoleJournal)
	c.applyToRoles(c.Kill, localcluster.RoleNode)
	c.dumpConfigStore(&description)
	unblockFlushes()

	for _, process := range c.Processes() {
		description.Addresses[process.Name] = process.Address()
	}
	for _, replica := range c.Processes(localcluster.RoleJournal) {
		require.NotEmpty(t, listFiles(replica.DataDirectory, "segment-*"), "round 2 was flushed")
		require.NoError(t, os.Rename(replica.DataDirectory, filepath.Join(outputDirectory, replica.Name)))
	}
	require.NoError(t, os.Rename(c.GetObjectDirectory(), filepath.Join(outputDirectory, localcluster.ObjectDirectoryName)))

	spoolDirectory := filepath.Join(outputDirectory, spoolDirectoryName)
	c.fillSpool(spoolDirectory)
	description.Spooled = readSpool(t, spoolDirectory)
	writeFixture(t, archivePath, outputDirectory, description)
}

func startReleasedCluster(t *testing.T, directory, flushInterval string) *testCluster {
	return &testCluster{t: t, Cluster: clustertest.Start(t, localcluster.Config{
		Binary: *releasedBinary, DataDirectory: directory, NodeCount: nodeCount, RangeCount: rangeCount,
		CommandPrefix: clustertest.GetUnprivilegedPrefix(),
		ExtraArgs:     map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval", flushInterval}},
	})}
}

// readSpool returns what the released collector stores from a copy of spoolDirectory.
func readSpool(t *testing.T, spoolDirectory string) dataset {
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(spoolDirectory)))
	c := startReleasedCluster(t, t.TempDir(), "1h")
	c.drainSpool(copyDirectory)
	spooled := c.readDataset()
	devices := map[string]bool{}
	for _, stream := range spooled {
		require.Len(t, stream.ValueBits, spooledFrameCount, stream.Name)
		devices[stream.Tags["device"]] = true
	}
	require.Len(t, devices, 2)
	return spooled
}

func (c *testCluster) waitUntilFlushed() {
	connection := c.ConnectClient(c.newTimeoutContext())
	defer connection.Close()
	hasUnflushedWrites := func(node series.NodeStatus) bool {
		return !node.Reachable || node.BufferedBytes > 0 || node.UnflushedJournalBytes > 0
	}
	isFlushed := func() bool {
		status, err := connection.Status(c.t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, hasUnflushedWrites)
	}
	require.Eventually(c.t, isFlushed, waitTimeout, pollInterval, "a node has unflushed writes")
}

// sealJournals crashes and restarts each node, and waits until every replica has a segment file of its journal.
func (c *testCluster) sealJournals() {
	connection := c.ConnectClient(c.newTimeoutContext())
	defer connection.Close()
	status, err := connection.Status(c.newTimeoutContext())
	require.NoError(c.t, err)
	for _, node := range status.Nodes {
		require.NoError(c.t, c.Kill(node.Name))
		for _, replica := range c.Processes(localcluster.RoleJournal) {
			waitForFile(c.t, replica.DataDirectory, "segment-"+node.Journal+"-*[0-9]")
		}
		require.NoError(c.t, c.Restart(node.Name))
		c.waitUntilHealthy(localcluster.RoleNode)
	}
}

func (c *testCluster) dumpConfigStore(description *manifest) {
	etcd := c.DialEtcd()
	defer etcd.Close()
	response, err := etcd.Get(c.newTimeoutContext(), "/phasordb/state/", clientv3.WithPrefix())
	require.NoError(c.t, err)
	description.Revision = response.Header.Revision
	description.ConfigStore, description.CreateRevisions = map[string][]byte{}, map[string]int64{}
	for _, entry := range response.Kvs {
		description.ConfigStore[string(entry.Key)] = entry.Value
		description.CreateRevisions[string(entry.Key)] = entry.CreateRevision
	}
}
