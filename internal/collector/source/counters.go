package source

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// ReportInterval is the minimum time between two log messages about one counter of one device.
const ReportInterval = 10 * time.Second

// Counter identifies a count that is kept for each device.
type Counter int

// The counters. counterDefinitions describes them.
const (
	ReceivedFrames Counter = iota
	RepeatedFrames
	MissingFrames
	ClockJumps
	BackwardSteps
	OverwritingFrames
	FractionOverflows
	CorruptBytes
	ForeignFrames
	UnusedConfigs
	UndecodableFrames
	SuspectFrames
	DroppedFrames
	ConnectionFailures
	counterCount
)

// counterDefinitions holds the metric name and the description of each counter,
// and the level at which an increase is logged.
var counterDefinitions = [counterCount]struct {
	name, description string
	level             slog.Level
}{
	ReceivedFrames:     {"received_frames", "data frames received", slog.LevelDebug},
	RepeatedFrames:     {"repeated_frames", "data frames are not later than their predecessor", slog.LevelWarn},
	MissingFrames:      {"missing_frames", "data frames were skipped by the timestamps", slog.LevelWarn},
	ClockJumps:         {"clock_jumps", "the device's clock jumped: frames are stored at the times that it sent", slog.LevelWarn},
	BackwardSteps:      {"backward_steps", "the device's clock went back by over 1 s: frames at repeated times are stored as further versions", slog.LevelWarn},
	OverwritingFrames:  {"overwriting_frames", "data frames were kept undecoded, because the device's clock has stopped", slog.LevelError},
	FractionOverflows:  {"fraction_overflows", "data frames have wrong times: FRACSEC exceeds TIME_BASE", slog.LevelWarn},
	CorruptBytes:       {"corrupt_bytes", "bytes were discarded: no frame with a correct CRC contains them", slog.LevelWarn},
	ForeignFrames:      {"foreign_frames", "frames were ignored: their IDCODE is not configured", slog.LevelWarn},
	UnusedConfigs:      {"unused_configurations", "configuration frames were not used", slog.LevelWarn},
	UndecodableFrames:  {"undecodable_frames", "data frames were not stored: their configuration is unknown", slog.LevelError},
	SuspectFrames:      {"suspect_frames", "stored data frames can have wrong values: the next configuration differs from the unconfirmed one that decoded them", slog.LevelError},
	DroppedFrames:      {"dropped_frames", "data frames were lost: the buffer is full", slog.LevelError},
	ConnectionFailures: {"connection_failures", "sessions with the device failed", slog.LevelWarn},
}

// Counters counts the events of one device, for its metrics and its log.
type Counters struct {
	totals [counterCount]atomic.Int64

	mutex   sync.Mutex
	reports [counterCount]struct {
		total  int64
		time   time.Time
		detail string // Describes the first event that is not yet reported.
	}
}

// Get returns the total of a counter.
func (c *Counters) Get(kind Counter) int64 { return c.totals[kind].Load() }

// Add increases a counter.
func (c *Counters) Add(kind Counter, count int) {
	if count > 0 {
		c.totals[kind].Add(int64(count))
	}
}

// RecordProblem is Add with a description of the event.
func (c *Counters) RecordProblem(kind Counter, count int, detail string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.Add(kind, count); c.reports[kind].detail == "" {
		c.reports[kind].detail = detail
	}
}

// LogIncreases logs each counter that increased, unless it was logged within minInterval.
func (c *Counters) LogIncreases(logger *slog.Logger, now time.Time, minInterval time.Duration) {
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

// ListProblems describes each counter of problems that is not 0.
func (c *Counters) ListProblems() (problems []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for kind, definition := range counterDefinitions {
		if total := c.totals[kind].Load(); total > 0 && definition.level >= slog.LevelWarn {
			problems = append(problems, fmt.Sprintf("%s (count: %d, first: %s)", definition.description, total, c.reports[kind].detail))
		}
	}
	return problems
}

// GetDescription returns what c counts.
func (c Counter) GetDescription() string { return counterDefinitions[c].description }

// ExportCounters sends a metric for each counter of each device. Its name starts with prefix.
func ExportCounters(metrics chan<- prometheus.Metric, prefix string, countersByDevice map[string]*Counters) {
	for kind, definition := range counterDefinitions {
		description := prometheus.NewDesc(prefix+definition.name+"_total", "Count of: "+definition.description+".", []string{"device"}, nil)
		for device, counters := range countersByDevice {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counters.totals[kind].Load()), device)
		}
	}
}

// ThrottledLog logs each recurring error at most once in ReportInterval. It is safe for concurrent use.
type ThrottledLog struct {
	logger   *slog.Logger
	mutex    sync.Mutex
	loggedAt map[string]time.Time
}

// NewThrottledLog returns a log that writes to logger.
func NewThrottledLog(logger *slog.Logger) *ThrottledLog {
	return &ThrottledLog{logger: logger, loggedAt: map[string]time.Time{}}
}

// LogError logs err, unless it is nil. message is a constant.
func (l *ThrottledLog) LogError(message string, err error) {
	if err == nil {
		return
	}
	l.mutex.Lock()
	isDue := time.Since(l.loggedAt[message]) >= ReportInterval
	if isDue {
		l.loggedAt[message] = time.Now()
	}
	l.mutex.Unlock()
	if isDue {
		l.logger.Error(message, "error", err)
	}
}
