package monitor

import (
	"context"
	"maps"
	"net/http"
	"os"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// RoleGenerator is the role of the benchmark's own process in a Usage.
const RoleGenerator localcluster.Role = "generator"

// Usage is the resources that the processes of one role have used.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakRSSBytes is the largest resident set of any one process since its start.
	PeakRSSBytes int64 `json:"peak_rss_bytes"`
}

// UsageMeter accumulates the usage of a local cluster and of this process. The
// CPU time of a process between the last Sample and its exit is not counted.
type UsageMeter struct {
	cluster *localcluster.Cluster

	mutex      sync.Mutex
	cpuSeconds map[int]float64 // At the last sample, by process ID.
	usage      map[localcluster.Role]Usage
}

// NewUsageMeter returns a meter that starts now. local may be nil.
func NewUsageMeter(local *localcluster.Cluster) *UsageMeter {
	meter := &UsageMeter{cluster: local, cpuSeconds: map[int]float64{}, usage: map[localcluster.Role]Usage{}}
	meter.Sample()
	clear(meter.usage)
	return meter
}

// Sample reads /proc, and returns the usage by role.
func (m *UsageMeter) Sample() map[localcluster.Role]Usage {
	processes := []localcluster.Process{{Role: RoleGenerator, PID: os.Getpid()}}
	if m.cluster != nil {
		processes = append(processes, m.cluster.Processes()...)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, description := range processes {
		process, err := procfs.NewProc(description.PID)
		if err != nil {
			continue
		}
		usage := m.usage[description.Role]
		if stat, err := process.Stat(); err == nil {
			usage.CPUSeconds += stat.CPUTime() - m.cpuSeconds[process.PID]
			m.cpuSeconds[process.PID] = stat.CPUTime()
		}
		if status, err := process.NewStatus(); err == nil {
			usage.PeakRSSBytes = max(usage.PeakRSSBytes, int64(status.VmHWM))
		}
		m.usage[description.Role] = usage
	}
	return maps.Clone(m.usage)
}

// RoleResources is the mean over the processes of one role that answered.
type RoleResources struct {
	ProcessCount int   `json:"process_count"`
	RSSBytes     int64 `json:"rss_bytes"`
	Goroutines   int64 `json:"goroutines"`
	Descriptors  int64 `json:"descriptors"`
}

// Resources is the state of a cluster at one time.
type Resources struct {
	Roles map[localcluster.Role]RoleResources `json:"roles"`
	// JournalBytes is the most quota that any replica uses.
	JournalBytes int64 `json:"journal_bytes"`
	EtcdBytes    int64 `json:"etcd_bytes"`
}

// GetResources reads the metrics of each of processes.
func (m *Monitor) GetResources(ctx context.Context, processes []localcluster.Process) Resources {
	result := Resources{Roles: map[localcluster.Role]RoleResources{}}
	for _, process := range processes {
		if gauges := m.GetGauges(ctx, process); gauges != nil {
			sum := result.Roles[process.Role]
			result.Roles[process.Role] = RoleResources{
				sum.ProcessCount + 1, sum.RSSBytes + gauges["process_resident_memory_bytes"],
				sum.Goroutines + gauges["go_goroutines"], sum.Descriptors + gauges["process_open_fds"],
			}
		}
	}
	for role, sum := range result.Roles {
		count := int64(sum.ProcessCount)
		result.Roles[role] = RoleResources{sum.ProcessCount, sum.RSSBytes / count, sum.Goroutines / count, sum.Descriptors / count}
	}
	for _, status := range m.GetReplicaStatuses(ctx) {
		result.JournalBytes = max(result.JournalBytes, status.GetUsage().GetUsedBytes())
	}
	etcd, _ := m.GetEtcdStatus(ctx)
	result.EtcdBytes = etcd.DatabaseBytes
	return result
}

// GetGauges returns nil if process does not answer.
func (m *Monitor) GetGauges(ctx context.Context, process localcluster.Process) (gauges map[string]int64) {
	m.get(ctx, process, "/metrics", func(response *http.Response) {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		if err != nil {
			return
		}
		gauges = map[string]int64{}
		for name, family := range families {
			for _, metric := range family.Metric {
				gauges[name] += int64(metric.GetGauge().GetValue())
			}
		}
	})
	return gauges
}

// IsHealthy reports whether the health check of process succeeds.
func (m *Monitor) IsHealthy(ctx context.Context, process localcluster.Process) (isHealthy bool) {
	m.get(ctx, process, "/healthz", func(*http.Response) { isHealthy = true })
	return isHealthy
}

// get calls onSuccess if a GET of path returns 200.
func (m *Monitor) get(ctx context.Context, process localcluster.Process, path string, onSuccess func(*http.Response)) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, process.HTTPURL+path, nil)
	if err != nil {
		return
	}
	response, err := m.dialer.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		onSuccess(response)
	}
}
