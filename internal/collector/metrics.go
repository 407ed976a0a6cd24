package collector

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/phasordb/phasordb/internal/collector/source"
)

const metricPrefix = "phasordb_collect_"

// Describe implements prometheus.Collector. It describes nothing, because the set of metrics changes.
func (c *Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *Collector) Collect(metrics chan<- prometheus.Metric) {
	source.ExportCounters(metrics, metricPrefix, mapCounters(c.devices.ListReceivers()))
	if health := c.health.Load(); health != nil {
		description := prometheus.NewDesc(metricPrefix+"device_state", "1 for the state in which this collector sees a device.", []string{"device", "state"}, nil)
		for _, device := range *health {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, 1, device.Name, string(device.State))
		}
	}
	addMetric := func(name, help string, valueType prometheus.ValueType, value int64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), valueType, float64(value))
	}
	var uncleanStopCount, failedReloadCount int64
	if c.hasReloadFailed.Load() {
		failedReloadCount = 1
	}
	if _, isUnclean := c.spool.GetUncleanStop(); isUnclean {
		uncleanStopCount = 1
	}
	usage := c.spool.GetUsage()
	addMetric("memory_bytes", "Recent or unacknowledged frames that are not yet in a synced spool file.", prometheus.GaugeValue, usage.MemoryBytes)
	addMetric("spool_bytes", "Size of the synced spool files.", prometheus.GaugeValue, usage.SyncedBytes)
	addMetric("corrupt_spool_files_total", "Spool files that failed their checksum.", prometheus.CounterValue, usage.CorruptFileCount)
	addMetric("unclean_stops_total", "1 if the previous collector was killed or failed.", prometheus.CounterValue, uncleanStopCount)
	addMetric("reload_failed", "1 if the last reload of the device file has failed.", prometheus.GaugeValue, failedReloadCount)
	addMetric("acknowledged_points_total", "Points that the cluster has made durable.", prometheus.CounterValue, c.sender.CountAcknowledgedPoints())
}
