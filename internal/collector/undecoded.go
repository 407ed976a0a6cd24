package collector

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	// NUMBER.undecoded has data frames. NUMBER.before and NUMBER.after have the configuration frames around them.
	undecodedSuffix = ".undecoded"
	beforeSuffix    = ".before"
	afterSuffix     = ".after"
	// heldSuffix ends the name of a file of the frames that wait for a configuration.
	heldSuffix = ".held"
	// undecodedShareDivisor limits the part of the spool that a faulty device can fill with undecoded frames.
	undecodedShareDivisor = 10
)

// undecodedGroup is a sequence of frames that are stored in no stream, as their device sent them.
type undecodedGroup struct {
	before, after *configuration // Either can be nil.
	frames        []byte
}

// undecodedArchive keeps undecoded frames in files, for an operator who knows their configuration. It has one user at a time.
type undecodedArchive struct {
	queue      *queue
	nextNumber uint64
	// lastFiles holds each device's newest file, which also gets later frames between the same configurations.
	lastFiles map[*receiver]undecodedFile
}

type undecodedFile struct {
	before, after *configuration
	name          string
}

// measureFiles returns the size of the files, which an operator can remove at any time, and reserves it in the spool.
func (a *undecodedArchive) measureFiles() (totalBytes int64, names []string, err error) {
	if names, err = a.queue.directory.List(); err != nil {
		return 0, nil, err
	}
	for _, name := range names {
		numberText, suffix, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(numberText, 10, 64)
		if err == nil && slices.Contains([]string{undecodedSuffix, beforeSuffix, afterSuffix}, "."+suffix) {
			a.nextNumber, totalBytes = max(a.nextNumber, number+1), totalBytes+getFileSize(a.queue.directory, name)
		}
	}
	a.queue.reserveSpoolBytes(totalBytes)
	return totalBytes, names, nil
}

// saveFrames writes the undecoded frames of receivers.
func (a *undecodedArchive) saveFrames(receivers []*receiver) (result error) {
	var totalBytes int64
	var names []string
	isMeasured := false
	for _, r := range receivers {
		for _, group := range r.takeUndecodedFrames() {
			var err error
			if !isMeasured {
				if totalBytes, names, err = a.measureFiles(); err != nil {
					return err
				}
				isMeasured = true
			}
			if totalBytes += int64(len(group.frames)); totalBytes > a.queue.maxSpoolBytes/undecodedShareDivisor || !a.queue.reserveSpoolBytes(totalBytes) {
				err = fmt.Errorf("the spool or its share for %s files is full", undecodedSuffix)
			} else if last := a.lastFiles[r]; last.before == group.before && last.after == group.after && slices.Contains(names, last.name) {
				err = appendToFile(a.queue.directory, last.name, group.frames)
			} else {
				err = a.createFiles(r, group)
			}
			if err != nil {
				result = fmt.Errorf("device %q: %w", r.device.Name, err)
			}
		}
	}
	return result
}

func (a *undecodedArchive) createFiles(r *receiver, group undecodedGroup) error {
	number := a.nextNumber
	a.nextNumber++
	for suffix, config := range map[string]*configuration{beforeSuffix: group.before, afterSuffix: group.after} {
		if config != nil {
			if err := vfs.Publish(a.queue.directory, formatFileName(number, suffix), r.encodeConfig(config)); err != nil {
				return err
			}
		}
	}
	name := formatFileName(number, undecodedSuffix)
	if err := vfs.PublishDurably(a.queue.directory, name, group.frames); err != nil {
		return err
	}
	a.lastFiles[r] = undecodedFile{group.before, group.after, name}
	r.logger.Error("frames that are in no stream are kept in the spool directory, for 'phasordb import'", "file", name)
	return nil
}

func appendToFile(directory vfs.FS, name string, content []byte) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		_, err = file.WriteAt(content, size)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// saveUndecodedFrames saves periodically until ctx ends, and then once more.
func (c *Collector) saveUndecodedFrames(ctx context.Context) {
	var failures throttledLog
	archive := undecodedArchive{queue: c.queue, lastFiles: map[*receiver]undecodedFile{}}
	_, _, _ = archive.measureFiles() // saveFrames repeats this before it writes, and reports its error.
	for isRunning := true; isRunning; {
		isRunning = task.System.Sleep(ctx, c.options.SpoolDelay)
		if err := archive.saveFrames(c.receivers); err != nil {
			failures.logError(c.options.Logger, "cannot keep frames that are in no stream: they are lost", err)
		}
	}
}

func formatHeldName(device Device) string {
	return series.IDFromName(device.Name).String() + heldSuffix
}

// saveHeldFrames keeps the frames that wait for a configuration for the next start.
func (c *Collector) saveHeldFrames() (result error) {
	freeBytes := c.queue.getFreeSpoolBytes()
	for _, r := range c.receivers {
		content := r.encodeHeldFrames()
		if content == nil {
			if r.heldFile.exists {
				result = errors.Join(result, removeIfExists(c.options.Spool, formatHeldName(r.device)))
			}
			continue
		}
		err := errFullSpool
		if int64(len(content)) <= freeBytes {
			freeBytes, err = freeBytes-int64(len(content)), vfs.Publish(c.options.Spool, formatHeldName(r.device), content)
		}
		if err != nil {
			r.counters.recordProblem(droppedFrames, len(r.matcher.held), "they waited for a configuration at the stop")
			result = err
		}
	}
	return result
}

// loadHeldFrames must precede the first session.
func (c *Collector) loadHeldFrames() {
	for _, r := range c.receivers {
		name := formatHeldName(r.device)
		content, err := vfs.ReadFile(c.options.Spool, name)
		if err == nil {
			r.restoreHeldFrames(content, time.Now())
		}
		if r.heldFile = (heldFile{exists: err == nil, isUnreadable: err != nil && !errors.Is(err, fs.ErrNotExist)}); r.heldFile.isUnreadable {
			r.logger.Error("cannot recover the frames that waited for a configuration", "file", name, "error", err)
		}
	}
}
