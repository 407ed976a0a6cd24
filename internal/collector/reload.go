package collector

import (
	"time"

	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
)

// Reload replaces the devices by the result of loadDevices, and logs the outcome. After a failure, nothing has changed.
// A device whose connection settings are the same loses no frame.
func (c *Collector) Reload(loadDevices func() ([]c37118source.Device, error)) {
	devices, err := loadDevices()
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if c.isStopping {
		return
	}
	var change c37118source.Change
	if err == nil {
		change, err = c.devices.Update(devices)
	}
	if c.hasReloadFailed.Store(err != nil); err != nil {
		c.options.Logger.Error("cannot reload the device file: the previous devices remain", "error", err)
		return
	}
	c.options.Logger.Info("reloaded the device file", "devices", len(devices),
		"added", change.AddedCount, "removed", change.RemovedCount, "reconnected", change.ReconnectedCount)
}

func (c *Collector) stopReception() {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	c.isStopping = true
	c.devices.Close()
}

// restoreHeldFrames gives r the frames that waited for a configuration when an earlier process ended.
func (c *Collector) restoreHeldFrames(r *c37118source.Receiver) {
	name := r.GetDeviceName()
	if c.restoredNames[name] {
		return
	}
	c.restoredNames[name] = true
	if content, err := c.spool.ReadHeldFile(name); err != nil {
		c.options.Logger.Error("cannot recover the frames that waited for a configuration", "device", name, "error", err)
	} else {
		r.RestoreHeldFrames(content, time.Now())
	}
}

// finishReceivers keeps the last frames of the receivers that a reload has removed.
func (c *Collector) finishReceivers(receivers []*c37118source.Receiver) {
	c.spoolOutput(receivers, true)
	for _, r := range receivers {
		r.LogProblems(time.Now(), 0)
	}
}
