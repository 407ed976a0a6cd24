// Package clustertest starts clusters of real processes in tests. A package
// that uses it declares:
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"cmp"
	"context"
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest/cpupool"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

const (
	startTimeout = 2 * time.Minute
	rangeCount   = 64
)

var binaryPath string

var buildOnce = sync.OnceValue(func() error { return localcluster.BuildBinary(context.Background(), binaryPath) })

// Main runs the tests of a package that has one cluster at a time. It first waits for the CPUs
// of that cluster, so the wait counts against no timeout of a test.
func Main(m *testing.M) {
	reservation, err := cpupool.Reserve(packageCPUCount)
	if err != nil {
		log.Fatal(err)
	}
	defer reservation.Release()
	runTests(m)
}

// MainParallel runs tests that each call t.Parallel and ReserveCPUs. A test with parallel subtests must also
// call t.Parallel, or no other test of the package runs until those have had their CPUs.
func MainParallel(m *testing.M) {
	// The reservations limit the tests. With the default, those that wait would block ReserveCPUsEarly.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		log.Fatal(err)
	}
	runTests(m)
}

// runTests deletes the binary that the tests have built.
func runTests(m *testing.M) {
	directory, err := os.MkdirTemp("", "phasordb-binary-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "phasordb")
	m.Run()
}

// Binary returns the path of a phasordb executable, which the first call builds.
func Binary(t testing.TB) string {
	t.Helper()
	if binaryPath == "" {
		t.Fatal("TestMain did not call clustertest.Main")
	}
	if err := buildOnce(); err != nil {
		t.Fatal(err)
	}
	return binaryPath
}

// Start starts a cluster that is killed when the test ends. config defaults to
// a temporary data directory and 64 ranges.
func Start(t testing.TB, config localcluster.Config) *Cluster {
	t.Helper()
	config.Binary = cmp.Or(config.Binary, Binary(t))
	config.DataDirectory = cmp.Or(config.DataDirectory, t.TempDir())
	config.RangeCount = cmp.Or(config.RangeCount, rangeCount)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	measureUsage := cpupool.StartMeasurement()
	t.Cleanup(func() {
		if usage := measureUsage(); t.Failed() {
			t.Logf("since the start of the cluster, the CPUs were %.0f%% idle, and their host withheld %.0f%%", 100*usage.IdleShare, 100*usage.StolenShare)
		}
	})
	cluster, err := localcluster.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	testport.RetainBlocks(t, cluster.ListPortBlocks())
	t.Cleanup(func() {
		if err := cluster.KillAll(); err != nil {
			t.Error(err)
		}
		CheckLogs(t, config.DataDirectory)
	})
	return &Cluster{Cluster: cluster, Directory: config.DataDirectory, Binary: config.Binary, t: t}
}

// CheckLogs fails the test if a server in dataDirectory reported a data race or
// a panic, and prints the end of each log if the test has failed.
func CheckLogs(t testing.TB, dataDirectory string) {
	t.Helper()
	const excerptBytes = 8 << 10
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "*", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for _, marker := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: "} {
			if _, after, found := strings.Cut("\n"+string(content), marker); found {
				t.Errorf("%s contains %s%.*s", path, marker, excerptBytes, after)
			}
		}
	}
	if t.Failed() {
		for _, path := range paths {
			t.Logf("%s ends with:\n%s", filepath.Base(path), localcluster.Process{LogFile: path}.ReadLogTail())
		}
	}
}
