//go:build e2e

package operationstest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/process/etcdmember"
)

var coordinators = []string{localcluster.CoordinatorName(0), localcluster.CoordinatorName(1), localcluster.CoordinatorName(2)}

// listVoters returns the etcd member ID of each voter by name.
func (c *testCluster) listVoters() map[string]uint64 {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	listing, err := c.DialEtcd().MemberList(ctx)
	require.NoError(c.t, err)
	voters := map[string]uint64{}
	for _, member := range listing.Members {
		if !member.IsLearner {
			voters[member.Name] = member.ID
		}
	}
	return voters
}

// overwriteFile inverts bytes of the one file that matches pattern.
func overwriteFile(t *testing.T, pattern string, start, end int) {
	t.Helper()
	paths, _ := filepath.Glob(pattern)
	if len(paths) != 1 {
		t.Fatalf("pattern %s matches %v, expected one file", pattern, paths)
	}
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for offset := start; offset < min(end, len(content)); offset++ {
		content[offset] ^= 0xff
	}
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

// snapshotDisk returns a copy of the data directory of a running process.
func (c *testCluster) snapshotDisk(name string) string {
	c.t.Helper()
	snapshot := c.t.TempDir()
	c.Apply(c.PauseAndWait, name)
	copyDirectory(c.t, c.GetProcess(name).DataDirectory, snapshot)
	c.Apply(c.Resume, name)
	return snapshot
}

// listDiskFaults returns, for each kind of fault, a function that damages the directory of a stopped member.
func listDiskFaults(t *testing.T, oldDisk string) map[string]func(directory string) {
	return map[string]func(string){
		"intact":           func(string) {},
		"empty":            func(directory string) { require.NoError(t, os.RemoveAll(directory)) },
		"old":              func(directory string) { copyDirectory(t, oldDisk, directory) },
		"corrupt log":      func(directory string) { overwriteFile(t, filepath.Join(directory, "member/wal/*.wal"), 100, 101) },
		"corrupt database": func(directory string) { overwriteFile(t, filepath.Join(directory, "member/snap/db"), 8192, 1<<30) },
	}
}

func TestCoordinatorRejoinsWithNewMemberIDAfterEachDiskFault(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	c.waitUntilHealthy(coordinators...)
	name := coordinators[0]
	for fault, damage := range listDiskFaults(t, c.snapshotDisk(name)) {
		before := c.listVoters()
		c.Apply(c.Kill, name)
		damage(c.GetProcess(name).DataDirectory)
		startedAt := time.Now()
		c.Apply(c.Restart, name)
		c.waitUntilHealthy(name)
		t.Logf("disk %s: voter after %v", fault, time.Since(startedAt))
		if after := c.listVoters(); len(after) != 3 || after[name] == before[name] {
			t.Fatalf("disk %s: voters are %x, expected three, and for %s another ID than %x", fault, after, name, before[name])
		}
	}
	// This takeover needs the vote of the rejoined member.
	c.Apply(c.Kill, coordinators[1], localcluster.NodeName(0))
	writes.verify()
}

// Only the members 0 and 2 store the key. Member 0 forgets it, so it must not form a quorum with member 1.
func TestCommittedWriteSurvivesRestartOfAllCoordinatorsWithOneDiskFault(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	for fault := range listDiskFaults(t, "") {
		c.waitUntilHealthy(coordinators...)
		oldDisk := c.snapshotDisk(coordinators[0])
		c.Apply(c.Kill, coordinators[1])
		c.putKey(fault, "stored")
		c.Apply(c.Kill, coordinators[0], coordinators[2])
		listDiskFaults(t, oldDisk)[fault](c.GetProcess(coordinators[0]).DataDirectory)

		c.Apply(c.Restart, coordinators[0], coordinators[1])
		if time.Sleep(time.Second); c.IsHealthy(coordinators[0]) || c.IsHealthy(coordinators[1]) {
			t.Fatalf("disk %s: two restarted members formed a quorum without the third", fault)
		}
		startedAt := time.Now()
		c.Apply(c.Restart, coordinators[2])
		c.waitUntilHealthy(coordinators...)
		t.Logf("disk %s: three voters after %v", fault, time.Since(startedAt))
		response, err := c.DialEtcd().Get(t.Context(), fault)
		if err != nil || len(response.Kvs) != 1 {
			t.Fatalf("disk %s: Get returned %v and %v, expected the committed key", fault, response, err)
		}
	}
	c.Apply(c.Kill, localcluster.NodeName(0))
	writes.verify()
}

func (c *testCluster) putKey(key, value string) {
	c.t.Helper()
	etcd := c.DialEtcd()
	waitUntil(c.t, "key "+key+" is stored", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		_, err := etcd.Put(ctx, key, value)
		return err == nil
	})
}

func TestAttestedCoordinatorResumesWhileAnotherIsDown(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	writes := startLoad(t, c.URL())
	c.waitUntilHealthy(coordinators...)
	c.Apply(c.Kill, coordinators[0], coordinators[1], localcluster.NodeName(0))
	c.Apply(c.Restart, coordinators[0])
	require.NoError(t, os.WriteFile(filepath.Join(c.GetProcess(coordinators[0]).DataDirectory, etcdmember.AttestFileName), nil, 0o600))
	writes.verify()
}

func TestConfigStoreClearsItsQuotaAlarm(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleCoordinator: {"--etcd-quota", "4MiB"}}})
	writes := startLoad(t, c.URL())
	for range 40 {
		c.putKey("history", strings.Repeat("x", 256<<10))
	}
	if !slices.ContainsFunc(coordinators, func(name string) bool { return c.CountLogEntries(name, "reached its quota") > 0 }) {
		t.Fatal("10 MiB of history did not raise the alarm of a 4 MiB quota")
	}
	c.Apply(c.Kill, localcluster.NodeName(0))
	writes.verify()
}

func TestConfigStoreCompactsItsHistory(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleCoordinator: {"--etcd-history", "1s"}}})
	const valueCount, valueBytes = 32, 256 << 10
	for range valueCount {
		c.putKey("history", strings.Repeat("x", valueBytes))
	}
	etcd := c.DialEtcd()
	waitUntil(t, fmt.Sprintf("a quarter of %d bytes of history is in use", valueCount*valueBytes), func() bool {
		c.putKey("revision", "") // The compactor acts only on a store that changes.
		status, err := etcd.Status(t.Context(), c.EtcdEndpoints()[0])
		return err == nil && status.DbSizeInUse < valueCount*valueBytes/4
	})
}

// The crashes interrupt rejoins and resumptions at random steps.
func TestCoordinatorsRecoverFromOverlappingCrashes(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 6} {
		t.Run(fmt.Sprint(count, " members"), func(t *testing.T) {
			crashCoordinators(t, startCluster(t, localcluster.Config{NodeCount: 1, CoordinatorCount: count}))
		})
	}
}

func crashCoordinators(t *testing.T, c *testCluster) {
	const roundCount, crashCount = 3, 6
	names := c.ListNames(localcluster.RoleCoordinator)
	for round := range roundCount {
		c.putKey(fmt.Sprint("round/", round), "")
		for range crashCount {
			var victims []string
			for _, index := range rand.Perm(len(names))[:1+rand.N(len(names))] {
				victims = append(victims, names[index])
			}
			delay := rand.N(700 * time.Millisecond)
			t.Logf("round %d: kill %v, restart, and wait %v", round, victims, delay)
			c.Apply(c.Kill, victims...)
			c.Apply(c.Restart, victims...)
			time.Sleep(delay)
		}
		c.waitUntilHealthy(names...)
		response, err := c.DialEtcd().Get(t.Context(), "round/", clientv3.WithPrefix())
		require.NoError(t, err)
		if voters := c.listVoters(); len(response.Kvs) != round+1 || len(voters) != len(names) {
			t.Fatalf("round %d: the store has %d keys and the voters %x, expected %d and %d", round, len(response.Kvs), voters, round+1, len(names))
		}
	}
}
