package collector

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	// timesFileName holds overlapTracker.usedTimes by device name, for a clock that is behind at a restart.
	timesFileName     = "times.json"
	timesSaveInterval = time.Second
	// savedAtKey, which is no device's name, holds the time at which that file was written.
	savedAtKey = ""
	// recentFileName holds the last frames of each UDP device at a clean stop, whose duplicates can follow the next start.
	recentFileName = "recent.json"
)

// readStateFile leaves state unchanged if the file does not exist.
func readStateFile(directory vfs.FS, name string, state any) error {
	content, err := vfs.ReadFile(directory, name)
	if err == nil {
		err = json.Unmarshal(content, state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

// writeStateFile replaces a file atomically and durably.
func writeStateFile(directory vfs.FS, name string, state any) error {
	content, err := json.Marshal(state, json.Deterministic(true), jsontext.Multiline(true))
	if err != nil {
		return err
	}
	return vfs.PublishDurably(directory, name, content)
}

// loadUsedTimes must precede the first frame.
func (c *Collector) loadUsedTimes() error {
	var timesByDevice map[string][]timeSet
	if err := readStateFile(c.options.Spool, timesFileName, &timesByDevice); err != nil {
		return err
	}
	var recentByDevice map[string][]recentFrame
	if err := readStateFile(c.options.Spool, recentFileName, &recentByDevice); err != nil {
		return err
	}
	// The marker can be much older than the kill, because it includes the frames that waited for a configuration.
	savedAt := c.killedAt
	if bounds := slices.Concat(timesByDevice[savedAtKey]...); len(bounds) > 0 {
		savedAt = time.Unix(0, bounds[0])
	}
	for _, r := range c.receivers {
		usedTimes := timesByDevice[r.device.Name]
		if slices.ContainsFunc(usedTimes, func(times timeSet) bool { return !times.isValid() }) {
			return fmt.Errorf("read %s: the times of device %q are not increasing pairs", timesFileName, r.device.Name)
		}
		copy(r.overlaps.usedTimes[:], usedTimes)
		r.overlaps.restoreRecentFrames(recentByDevice[r.device.Name])
		c.channels.collectedDevices[r.device.Name] = len(usedTimes) > 0
		r.overlaps.historyEnd = c.createdAt.UnixNano()
		if c.uncleanStopCount > 0 {
			r.overlaps.downtime = max(min(c.createdAt.Sub(savedAt), c.createdAt.Sub(c.killedAt)), 1)
		}
	}
	if c.uncleanStopCount > 0 {
		c.loadSpooledTimes()
	}
	return nil
}

func (c *Collector) writeUsedTimes() error {
	now := time.Now().UnixNano()
	timesByDevice := map[string][]timeSet{savedAtKey: {{now, now + 1}}}
	for _, r := range c.receivers {
		timesByDevice[r.device.Name] = r.copyUsedTimes()
	}
	return writeStateFile(c.options.Spool, timesFileName, timesByDevice)
}

// writeRecentFrames must follow the last frame.
func (c *Collector) writeRecentFrames() error {
	recentByDevice := map[string][]recentFrame{}
	for _, r := range c.receivers {
		if r.matcher.reorderWindow > 0 {
			recentByDevice[r.device.Name] = r.overlaps.listRecentFrames()
		}
	}
	if len(recentByDevice) == 0 {
		return nil
	}
	return writeStateFile(c.options.Spool, recentFileName, recentByDevice)
}

// saveUsedTimes saves periodically until ctx ends, and then once more.
func (c *Collector) saveUsedTimes(ctx context.Context) {
	var failures throttledLog
	for isRunning := true; isRunning; {
		isRunning = task.System.Sleep(ctx, timesSaveInterval)
		if err := c.writeUsedTimes(); err != nil {
			failures.logError(c.options.Logger, "cannot save the times of the devices: after a restart, a late clock could overwrite points", err)
		}
	}
}
