// Package cpupool shares the CPUs of a host among the tests that have time limits, in all processes.
package cpupool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
)

const (
	pollInterval    = 50 * time.Millisecond
	measurementTime = 300 * time.Millisecond
	// A quarter of the CPUs stays free, because the host of a virtual machine can withhold that much.
	freeShareDivisor = 4
)

// pool is a counting semaphore that processes share. Each unit is the lock
// of a file in directory, so a process that crashes releases its units.
type pool struct {
	directory string
	// cpus has the number of each unit, so processes with disjoint affinities do not wait for each other.
	cpus []uint64
	// countIdleCPUs waits for a measurement.
	countIdleCPUs func() float64
}

// Reserve waits until cpuCount CPUs are unreserved and idle. The race detector adds a half.
func Reserve(cpuCount int) (Reservation, error) {
	if buildinfo.HasRaceDetector() {
		cpuCount += cpuCount / 2
	}
	cpus := listAllowedCPUs()
	hostPool := &pool{
		directory: fmt.Sprintf("/tmp/phasordb-test-cpus-%d", os.Getuid()), // Runs can differ in TMPDIR.
		cpus:      cpus[:len(cpus)-len(cpus)/freeShareDivisor],
		countIdleCPUs: func() float64 {
			usage := StartMeasurement()
			time.Sleep(measurementTime)
			return usage().IdleShare * float64(len(cpus))
		},
	}
	return hostPool.reserve(cpuCount)
}

// listAllowedCPUs returns the affinity of this process, or the first numbers on a system without /proc.
func listAllowedCPUs() (cpus []uint64) {
	if process, err := procfs.Self(); err == nil {
		if status, err := process.NewStatus(); err == nil && len(status.CpusAllowedList) > 0 {
			return status.CpusAllowedList[:min(len(status.CpusAllowedList), runtime.GOMAXPROCS(0))]
		}
	}
	for cpu := range uint64(runtime.GOMAXPROCS(0)) {
		cpus = append(cpus, cpu)
	}
	return cpus
}

// reserve waits for count units, or for all of a smaller pool. Unless it is the only
// holder, it also waits until that many CPUs are idle, because other tests can exceed their reservations.
func (p *pool) reserve(count int) (Reservation, error) {
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return nil, err
	}
	queueLock, err := p.lockFile(fmt.Sprint("queue-", p.cpus[0]), unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer queueLock.Close()
	count = min(count, len(p.cpus))
	for ; ; time.Sleep(pollInterval) {
		free, err := p.lockFreeUnits()
		if err != nil {
			return nil, err
		}
		if len(free) == len(p.cpus) || len(free) >= count && p.countIdleCPUs() >= float64(count) {
			free[count:].Release()
			return free[:count], nil
		}
		free.Release()
	}
}

func (p *pool) lockFreeUnits() (locks Reservation, _ error) {
	for _, cpu := range p.cpus {
		lock, err := p.lockFile(strconv.FormatUint(cpu, 10), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			locks = append(locks, lock)
		} else if !errors.Is(err, unix.EWOULDBLOCK) {
			locks.Release()
			return nil, err
		}
	}
	return locks, nil
}

func (p *pool) lockFile(name string, operation int) (*os.File, error) {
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

// Reservation has one locked file for each CPU.
type Reservation []*os.File

// Release ends the reservation.
func (r Reservation) Release() {
	for _, file := range r {
		file.Close()
	}
}
