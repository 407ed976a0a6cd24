package clustertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
)

// The CPUs that a cluster and its clients need. The race detector adds a half.
const (
	LightLoadCPUCount = 2
	FullLoadCPUCount  = 4
)

const cpuPollInterval = 50 * time.Millisecond

// cpuPool is a counting semaphore that processes share. Each unit is the lock
// of a file in directory, so a process that crashes releases its units.
type cpuPool struct {
	directory string
	size      int
}

// waiterMutex admits one waiter for each process, so a package with many tests does not starve the others.
var waiterMutex sync.Mutex

// A quarter of the CPUs stays free, because the host of a virtual machine can withhold that much.
var machineCPUs = &cpuPool{
	directory: filepath.Join(os.TempDir(), fmt.Sprintf("phasordb-test-cpus-%d-%d", os.Getuid(), runtime.GOMAXPROCS(0))),
	size:      runtime.GOMAXPROCS(0) - runtime.GOMAXPROCS(0)/4,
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
	locks, err := reserveMachineCPUs(cpuCount)
	require.NoError(t, err)
	t.Cleanup(locks.release)
	t.Logf("reserved %d CPUs", len(locks))
}

func reserveMachineCPUs(cpuCount int) (fileLocks, error) {
	if buildinfo.HasRaceDetector() {
		cpuCount += cpuCount / 2
	}
	return machineCPUs.reserve(cpuCount)
}

// reserve waits for count units, or for all of a smaller pool.
func (p *cpuPool) reserve(count int) (locks fileLocks, _ error) {
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return nil, err
	}
	// Two processes that each held a part of their units could deadlock.
	queueLock, err := p.lockFile("queue", unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer fileLocks{queueLock}.release()
	for index := 0; len(locks) < min(count, p.size); index++ {
		if index == p.size {
			time.Sleep(cpuPollInterval)
			index = 0
		}
		lock, err := p.lockFile(strconv.Itoa(index), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			locks = append(locks, lock)
		} else if !errors.Is(err, unix.EWOULDBLOCK) {
			locks.release()
			return nil, err
		}
	}
	return locks, nil
}

func (p *cpuPool) lockFile(name string, operation int) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(p.directory, name), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), operation)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

type fileLocks []*os.File

func (l fileLocks) release() {
	for _, file := range l {
		file.Close()
	}
}
