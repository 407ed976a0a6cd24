package etcdmember

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	syncProbeName     = "sync-probe"
	syncProbeInterval = 500 * time.Millisecond
	syncSampleCount   = 5
	// hungSyncTime is the time of half of the samples.
	hungSyncTime = syncSampleCount * syncProbeInterval / 2
)

// diskMeter measures fdatasync on the file system of the WAL. etcd's own measurements
// do not suffice: an idle member has none, and its next write is the start of a takeover.
type diskMeter struct {
	syncFile func(*os.File) error

	mutex sync.Mutex
	// samples has the newest last.
	samples []time.Duration
	// probeStart is zero while no probe runs.
	probeStart time.Time
	// path is nil until run has created the file.
	path atomic.Pointer[string]
}

func newDiskMeter() *diskMeter { return &diskMeter{syncFile: fileutil.Fdatasync} }

func (m *diskMeter) run(ctx context.Context, directory string) {
	path := filepath.Join(directory, syncProbeName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		slog.Warn("cannot measure the latency of the etcd member's disk", "error", err)
		return
	}
	m.path.Store(&path)
	for task.System.Sleep(ctx, syncProbeInterval) {
		m.beginProbe()
		m.endProbe(m.syncOneByte())
	}
}

func (m *diskMeter) syncOneByte() error {
	path := m.path.Load()
	if path == nil {
		return os.ErrNotExist
	}
	file, err := os.OpenFile(*path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte{0}, 0); err != nil {
		return err
	}
	return m.syncFile(file)
}

// measureLatency returns the duration of a new sync, but at least the result of getLatency.
func (m *diskMeter) measureLatency() time.Duration {
	startTime := time.Now()
	_ = m.syncOneByte() // etcd stops if the disk fails.
	latency, _ := m.getLatency()
	return max(latency, time.Since(startTime))
}

func (m *diskMeter) beginProbe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.probeStart = time.Now()
}

func (m *diskMeter) endProbe(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, time.Since(m.probeStart))
	m.samples = m.samples[max(len(m.samples)-syncSampleCount, 0):]
	m.probeStart = time.Time{}
	if err != nil {
		m.samples = nil // A disk that fails quickly is not fast.
	}
}

// getLatency returns the median of the samples, or the age of a probe that has outlasted half of them.
func (m *diskMeter) getLatency() (latency time.Duration, isKnown bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if age := time.Since(m.probeStart); !m.probeStart.IsZero() && age > hungSyncTime {
		return age, true
	}
	if len(m.samples) < syncSampleCount {
		return 0, false
	}
	return slices.Sorted(slices.Values(m.samples))[syncSampleCount/2], true
}

// isHung reports whether the running probe or the last one has exceeded hungSyncTime.
func (m *diskMeter) isHung() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return (!m.probeStart.IsZero() && time.Since(m.probeStart) > hungSyncTime) || (len(m.samples) > 0 && m.samples[len(m.samples)-1] > hungSyncTime)
}

// reportLatency returns nanoseconds, or zero if the latency is unknown. It makes a new sync, because
// the median is still low if this disk became slow together with the leader's.
func (m *diskMeter) reportLatency() uint64 {
	if _, isKnown := m.getLatency(); !isKnown {
		return 0
	}
	return uint64(max(m.measureLatency(), time.Nanosecond))
}
