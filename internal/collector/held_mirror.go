package collector

import (
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// heldWriteBytes is the size at which heldFile writes its buffer.
const heldWriteBytes = 1 << 20

// heldFile is the state of the unsynced copy of one device's held frames, which the next start reads after a kill.
type heldFile struct {
	exists bool
	// isUnreadable protects the file of an earlier process that loadHeldFrames could not read.
	isUnreadable bool
	// The file has config, unless that is nil, and the first frameCount frames that were held at releaseCount.
	config                   *configuration
	releaseCount, frameCount int
	size                     int64
}

// heldUpdate is the change that makes a heldFile current.
type heldUpdate struct {
	receiver     *receiver
	config       *configuration
	releaseCount int
	// frames starts at the held frame with firstIndex. If it is empty, the file is removed.
	firstIndex int
	frames     []dataFrame
}

// listHeldUpdates omits a released frame from a file only if it has passed enqueueBatches. Without hasSpace, the updates remove all files.
func (c *Collector) listHeldUpdates(hasSpace bool) (updates []heldUpdate) {
	for _, r := range c.receivers {
		c.enqueueMutex.Lock()
		update, isNeeded := r.getHeldUpdate(hasSpace)
		c.enqueueMutex.Unlock()
		if isNeeded {
			updates = append(updates, update)
		}
	}
	return updates
}

func (r *receiver) getHeldUpdate(hasSpace bool) (update heldUpdate, isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m, file := &r.matcher, r.heldFile
	update = heldUpdate{receiver: r, releaseCount: m.releaseCount}
	switch {
	case file.isUnreadable:
		return update, false
	case !hasSpace || m.isOverflowing: // Each rejection of the oldest frame would rewrite the file.
		return update, file.exists
	case m.releaseCount != r.takenReleaseCount:
		return update, false
	case len(m.held) == 0:
		return update, file.exists
	case file.releaseCount == m.releaseCount && file.frameCount == len(m.held):
		return update, false
	}
	if update.config = m.selectRestartConfig(); file.releaseCount == m.releaseCount && file.config == update.config {
		update.firstIndex = file.frameCount
	}
	update.frames = slices.Clone(m.held[update.firstIndex:])
	return update, true
}

// applyUpdate replaces the file atomically, or appends to it. After an error, the next update includes this one.
func (f *heldFile) applyUpdate(directory vfs.FS, update heldUpdate) error {
	name := formatHeldName(update.receiver.device)
	if len(update.frames) == 0 {
		err := removeIfExists(directory, name)
		*f = heldFile{exists: err != nil}
		return err
	}
	var size int64
	var err error
	if update.firstIndex > 0 {
		size, err = update.writeFrames(directory.Open, name, f.size)
	} else {
		temporaryName := name + vfs.TemporarySuffix
		if size, err = update.writeFrames(directory.Create, temporaryName, 0); err == nil {
			err = directory.Rename(temporaryName, name)
		}
		if err != nil {
			_ = directory.Remove(temporaryName) // err is the error to report.
		}
	}
	if err == nil {
		*f = heldFile{exists: true, config: update.config, releaseCount: update.releaseCount, frameCount: update.firstIndex + len(update.frames), size: size}
	}
	return err
}

// writeFrames returns the offset after the last frame.
func (u heldUpdate) writeFrames(openFile func(string) (vfs.File, error), name string, offset int64) (int64, error) {
	file, err := openFile(name)
	if err != nil {
		return 0, err
	}
	var buffer []byte
	if offset == 0 && u.config != nil {
		buffer = u.receiver.encodeConfig(u.config)
	}
	for index := 0; index < len(u.frames) && err == nil; index++ {
		if buffer = u.frames[index].AppendTo(buffer); len(buffer) >= heldWriteBytes || index == len(u.frames)-1 {
			_, err = file.WriteAt(buffer, offset)
			offset, buffer = offset+int64(len(buffer)), buffer[:0]
		}
	}
	return offset, errors.Join(err, file.Close())
}
