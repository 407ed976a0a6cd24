package collector

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// reportInterval is the minimum time between two log messages about one counter of one device.
const reportInterval = 10 * time.Second

// counter identifies a count that is kept for each device.
type counter int

const (
	receivedFrames counter = iota
	repeatedFrames
	missingFrames
	clockJumps
	overlappingFrames
	overwritingFrames
	fractionOverflows
	corruptBytes
	foreignFrames
	unusedConfigs
	undecodableFrames
	droppedFrames
	connectionFailures
	counterCount
)

// counterDefinitions holds the metric name and the description of each counter,
// and the level at which an increase is logged.
var counterDefinitions = [counterCount]struct {
	name, description string
	level             slog.Level
}{
	receivedFrames:     {"received_frames", "data frames received", slog.LevelDebug},
	repeatedFrames:     {"repeated_frames", "data frames are not later than their predecessor", slog.LevelWarn},
	missingFrames:      {"missing_frames", "data frames were skipped by the timestamps", slog.LevelWarn},
	clockJumps:         {"clock_jumps", "the device's clock jumped: frames are stored at the times that it sent", slog.LevelWarn},
	overlappingFrames:  {"overlapping_frames", "data frames repeat times that are in use, so they are stored in separate streams", slog.LevelWarn},
	overwritingFrames:  {"overwriting_frames", "data frames were not stored, because they would overwrite others: their times are in use in all overlap streams", slog.LevelError},
	fractionOverflows:  {"fraction_overflows", "data frames have wrong times: FRACSEC exceeds TIME_BASE", slog.LevelWarn},
	corruptBytes:       {"corrupt_bytes", "bytes were discarded: no frame with a correct CRC contains them", slog.LevelWarn},
	foreignFrames:      {"foreign_frames", "frames were ignored: their IDCODE is not configured", slog.LevelWarn},
	unusedConfigs:      {"unused_configurations", "configuration frames were not used", slog.LevelWarn},
	undecodableFrames:  {"undecodable_frames", "data frames were not stored: their configuration is unknown", slog.LevelError},
	droppedFrames:      {"dropped_frames", "data frames were lost: the buffer is full", slog.LevelError},
	connectionFailures: {"connection_failures", "sessions with the device failed", slog.LevelWarn},
}

// deviceCounters counts the events of one device, for its metrics and its log.
type deviceCounters struct {
	totals [counterCount]atomic.Int64

	mutex   sync.Mutex
	reports [counterCount]struct {
		total  int64
		time   time.Time
		detail string // Describes the first event that is not yet reported.
	}
}

func (c *deviceCounters) add(kind counter, count int) {
	if count > 0 {
		c.totals[kind].Add(int64(count))
	}
}

// recordProblem is add with a description of the event.
func (c *deviceCounters) recordProblem(kind counter, count int, detail string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.add(kind, count); c.reports[kind].detail == "" {
		c.reports[kind].detail = detail
	}
}

// logIncreases logs each counter that increased, unless it was logged within minInterval.
func (c *deviceCounters) logIncreases(logger *slog.Logger, now time.Time, minInterval time.Duration) {
	for kind, definition := range counterDefinitions {
		c.mutex.Lock()
		report, total := &c.reports[kind], c.totals[kind].Load()
		var attributes []any
		if total > report.total && now.Sub(report.time) >= minInterval {
			attributes = []any{"count", total - report.total, "total", total}
			if report.detail != "" {
				attributes = append(attributes, "first", report.detail)
			}
			report.total, report.time, report.detail = total, now, ""
		}
		c.mutex.Unlock()
		if attributes != nil { // A blocked log must not block the device.
			logger.Log(context.Background(), definition.level, definition.description, attributes...)
		}
	}
}

// listProblems describes each counter of problems that is not 0.
func (c *deviceCounters) listProblems() (problems []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for kind, definition := range counterDefinitions {
		if total := c.totals[kind].Load(); total > 0 && definition.level >= slog.LevelWarn {
			problems = append(problems, fmt.Sprintf("%s (count: %d, first: %s)", definition.description, total, c.reports[kind].detail))
		}
	}
	return problems
}

// Describe implements prometheus.Collector.
func (c *Collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *Collector) Collect(metrics chan<- prometheus.Metric) {
	const prefix = "phasordb_collect_"
	for kind, definition := range counterDefinitions {
		description := prometheus.NewDesc(prefix+definition.name+"_total", "Count of: "+definition.description+".", []string{"device"}, nil)
		for _, r := range c.receivers {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(r.counters.totals[kind].Load()), r.device.Name)
		}
	}
	addMetric := func(name, help string, valueType prometheus.ValueType, value int64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, nil), valueType, float64(value))
	}
	usage := c.queue.getUsage()
	addMetric("memory_bytes", "Unacknowledged frames that are not yet in a spool file.", prometheus.GaugeValue, usage.memoryBytes)
	addMetric("spool_bytes", "Size of the spool files.", prometheus.GaugeValue, usage.spoolBytes)
	addMetric("corrupt_spool_files_total", "Spool files that failed their checksum.", prometheus.CounterValue, usage.corruptFileCount)
	addMetric("unclean_stops_total", "1 if the previous collector was killed or failed.", prometheus.CounterValue, c.uncleanStopCount)
	addMetric("acknowledged_points_total", "Points that the cluster has made durable.", prometheus.CounterValue, usage.acknowledgedPoints)
}
