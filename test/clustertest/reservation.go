package clustertest

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest/cpupool"
)

// The CPUs that a default cluster and its clients need. The race detector adds a half.
const (
	LightLoadCPUCount = 2
	FullLoadCPUCount  = 4
	// packageCPUCount is for the sequential tests of a package, most of which have a light load.
	packageCPUCount = 3
)

// waiterMutex admits one waiter for each process, so a package with many tests does not starve the others.
var waiterMutex sync.Mutex

// ScaleCPUCount returns the CPUs for config, if the default cluster needs cpuCount. A smaller cluster gets as many, for its clients.
func ScaleCPUCount(cpuCount int, config localcluster.Config) int {
	defaultCount := localcluster.Config{}.CountProcesses()
	return max(cpuCount, (cpuCount*config.CountProcesses()+defaultCount/2)/defaultCount)
}

// ReserveCPUs waits until the tests of all packages leave cpuCount CPUs free, and reserves them until
// the test ends. The package must use MainParallel. A test that has called it, and its subtests,
// must not call it again, because that can deadlock.
func ReserveCPUs(t *testing.T, cpuCount int) {
	t.Helper()
	waiterMutex.Lock()
	defer waiterMutex.Unlock()
	ReserveCPUsEarly(t, cpuCount)
}

// ReserveCPUsEarly is ReserveCPUs for a test that takes minutes. It does not wait behind the other tests of its package.
func ReserveCPUsEarly(t *testing.T, cpuCount int) {
	t.Helper()
	reservation, err := cpupool.Reserve(cpuCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	t.Logf("reserved %d CPUs", len(reservation))
}
