//go:build e2e

package compatibilitytest

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestClusterStartsOnReleasedDataAndCollectorDrainsReleasedSpool(t *testing.T) {
	runOnEachFixture(t, func(c *fixtureCluster) {
		c.loadConfigStore()
		c.applyToRoles(c.Restart, localcluster.Roles...)
		c.requireStoredData()

		// A collector writes runs, which need format version 5.
		c.requireCommandSucceeds("finalize", "--wait", "1m")
		c.drainSpool(filepath.Join(c.Directory, spoolDirectoryName))
		expected := maps.Clone(c.manifest.Stored)
		maps.Copy(expected, c.manifest.Spooled)
		actual := c.readDataset()
		for id, stream := range c.manifest.Spooled {
			// The collector gives each new stream of a channel a tag that earlier releases lack.
			if (stream.Tags["channel"] != "" || stream.Tags["kind"] == "digital") && stream.Tags["definition"] == "" {
				require.Contains(c.t, actual, id, stream.Name)
				require.NotEmpty(c.t, actual[id].Tags["definition"], stream.Name)
				delete(actual[id].Tags, "definition")
			}
		}
		c.requireEqualDatasets(expected, actual)
	})
}

func TestRestoreOfReleasedBackupLosesNothing(t *testing.T) {
	runOnEachFixture(t, func(c *fixtureCluster) {
		c.applyToRoles(c.Restart, localcluster.RoleCoordinator, localcluster.RoleJournal)
		c.requireCommandSucceeds("restore", "--backup", filepath.Join(c.Directory, backupFileName),
			"--object-store", localcluster.FileURL(c.GetObjectDirectory()))
		c.applyToRoles(c.Restart, localcluster.RoleNode)
		c.requireStoredData()
	})
}

// fixtureCluster runs the current code on the files of a fixture.
type fixtureCluster struct {
	testCluster
	manifest manifest
}

// runOnEachArchive calls test with the directory into which it has extracted a fixture.
func runOnEachArchive(t *testing.T, test func(t *testing.T, directory string, description manifest)) {
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	archivePaths := listFiles("testdata", "*.tar.zst")
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			directory := t.TempDir()
			test(t, directory, extractFixture(t, archivePath, directory))
		})
	}
}

// runOnEachFixture calls test with a stopped cluster whose coordinators have empty disks.
func runOnEachFixture(t *testing.T, test func(*fixtureCluster)) {
	runOnEachArchive(t, func(t *testing.T, extractedDirectory string, description manifest) {
		c := &fixtureCluster{testCluster{t: t}, description}
		// The first start only reserves ports.
		c.Cluster = clustertest.Start(t, localcluster.Config{
			Restart: true, NodeCount: c.manifest.NodeCount, RangeCount: c.manifest.RangeCount,
		})
		c.applyToRoles(c.Wipe, localcluster.Roles...)
		require.NoError(t, os.RemoveAll(c.GetObjectDirectory()))
		require.NoError(t, os.CopyFS(c.Directory, os.DirFS(extractedDirectory)))
		c.replaceCheckpointAddresses()
		test(c)
	})
}

// replaceAddresses substitutes this cluster's addresses for those of the generating run, which
// may now belong to other programs. It decodes nothing, so all other bytes remain the release's.
func (c *fixtureCluster) replaceAddresses(encoded []byte) string {
	var pairs []string
	for _, process := range c.Processes() {
		storedAddress := c.manifest.Addresses[process.Name]
		require.Len(c.t, process.Address(), len(storedAddress), "length prefixes must remain valid")
		pairs = append(pairs, storedAddress, process.Address())
	}
	return strings.NewReplacer(pairs...).Replace(string(encoded))
}

// replaceCheckpointAddresses applies replaceAddresses to every checkpoint, and updates its checksum.
func (c *fixtureCluster) replaceCheckpointAddresses() {
	table := crc32.MakeTable(crc32.Castagnoli)
	paths := slices.Concat(listFiles(c.Directory, backupFileName), listFiles(c.Directory, "journal-*/checkpoint"),
		listFiles(c.GetObjectDirectory(), "checkpoints/*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		content = []byte(c.replaceAddresses(content[:len(content)-crc32.Size]))
		content = binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, table))
		require.NoError(c.t, os.WriteFile(path, content, 0o644))
	}
}

// requireStoredData waits for the replay of the journals, and checks every point, every tree and the history.
func (c *fixtureCluster) requireStoredData() {
	require.NoError(c.t, c.WaitUntilReady(c.newTimeoutContext()))
	c.requireDataset(c.manifest.Stored)
	connection := c.ConnectClient(c.newTimeoutContext())
	defer connection.Close()
	verification, err := connection.Verify(c.newTimeoutContext(), client.VerifyOptions{})
	require.NoError(c.t, err)
	require.Empty(c.t, verification.Damages)
	c.requireHistory()
	c.requireMigrated(connection)
}

// getFormatVersion returns that of the fixture.
func (c *fixtureCluster) getFormatVersion() cluster.FormatVersion {
	var config pb.ClusterConfig
	require.NoError(c.t, config.UnmarshalVT(c.manifest.ConfigStore[clusterKey]))
	return cluster.FormatVersion(config.FormatVersion)
}

// requireMigrated requires the second copy of every catalog, and that only the cursors by tag of an old version have expired.
func (c *fixtureCluster) requireMigrated(connection *client.Client) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status, err := connection.Status(c.t.Context())
		require.NoError(t, err)
		require.EqualValues(t, max(c.getFormatVersion(), cluster.OldestServedFormatVersion), status.FormatVersion)
		require.Empty(t, status.Problems)
	}, waitTimeout, pollInterval)
	path := filepath.Join(c.t.TempDir(), backupFileName)
	c.requireCommandSucceeds("backup", path)
	encoded, err := os.ReadFile(path)
	require.NoError(c.t, err)
	state, err := configstore.DecodeCheckpoint(encoded)
	require.NoError(c.t, err)
	require.False(c.t, slices.ContainsFunc(state.ListRoots(), tree.LacksSecondCopies))
	require.Equal(c.t, c.getFormatVersion() < cluster.FormatVersion3, state.Upgrade.MigratedEpochSum > 0)

	if c.getFormatVersion() == cluster.FormatVersion2 {
		options := client.SubscribeOptions{Cursor: c.manifest.History.Cursor, Filter: series.StreamFilter{Tags: map[string]string{"unit": "Hz"}}}
		_, err := connection.Subscribe(c.newTimeoutContext(), options)
		require.ErrorContains(c.t, err, "precedes the migration")
	}
}
