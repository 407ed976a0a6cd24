package collector

import (
	"encoding/binary"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// maxSavedFileCount bounds the files without unsaved times that loadSpooledTimes reads. One is too few: mirror files can repeat older frames.
const maxSavedFileCount = 64

// loadSpooledTimes sets killRecovery.spooledTimes from the newest spool files. It must follow the loading of usedTimes.
func (c *Collector) loadSpooledTimes() {
	trackers := map[string]*overlapTracker{}
	for _, r := range c.receivers {
		trackers[r.device.Name] = &r.overlaps
	}
	savedFileCount, savedBytes := 0, 0
	for _, e := range slices.Backward(c.queue.entries) {
		// The sender reports an unreadable or corrupt file.
		content, _ := vfs.ReadFile(c.options.Spool, e.fileName)
		batches, _ := decodeSpoolFile(content)
		hasUnsavedTimes := false
		for _, next := range batches {
			hasUnsavedTimes = addSpooledTimes(trackers, next) || hasUnsavedTimes
		}
		if !hasUnsavedTimes {
			savedFileCount, savedBytes = savedFileCount+1, savedBytes+len(content)
		}
		if savedFileCount == maxSavedFileCount || savedBytes > 2*targetFileBytes {
			return
		}
	}
}

// addSpooledTimes records the times of spooled that its device's usedTimes lacks, and reports whether there are any.
func addSpooledTimes(trackers map[string]*overlapTracker, spooled batch) (hasUnsavedTimes bool) {
	device, config, err := decodeSource(spooled.source)
	deviceName, overlapNumber := parseOverlapName(device.Name)
	tracker := trackers[deviceName]
	if err != nil || tracker == nil || overlapNumber > maxOverlapNumber {
		return false
	}
	times := &tracker.recovery.spooledTimes[overlapNumber]
	for frame := range slices.Chunk(spooled.frames, frameHeaderBytes+config.DataBytes()) {
		if frameTime := int64(binary.LittleEndian.Uint64(frame)); !tracker.usedTimes[overlapNumber].containsTime(frameTime) {
			hasUnsavedTimes = true
			if !times.containsTime(frameTime) {
				*times = times.addTime(frameTime, computeMaxGap(config.FramePeriod()))
			}
		}
	}
	return hasUnsavedTimes
}
