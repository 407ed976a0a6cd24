package collector

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/series"
)

// reportHealth samples the health of the devices, for the metrics and for the cluster.
func (c *Collector) reportHealth(ctx context.Context) {
	report := series.CollectorReport{Name: c.options.Name, StartTime: c.createdAt.UnixNano(), SpoolBytes: c.spool.GetUsage().SyncedBytes}
	for _, r := range c.devices.ListReceivers() {
		report.Devices = append(report.Devices, r.SampleHealth(time.Now()))
	}
	c.health.Store(&report.Devices)
	reportCtx, cancel := context.WithTimeout(ctx, series.DeviceReportInterval)
	defer cancel()
	if err := c.options.Store.ReportDevices(reportCtx, report); ctx.Err() == nil {
		c.log.LogError("cannot report the health of the devices: the cluster lists this collector as down, or not at all", err)
	}
}
