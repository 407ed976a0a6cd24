package collector

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

const (
	spoolSuffix   = ".spool"
	corruptSuffix = ".corrupt"
	// targetFileBytes bounds the memory that writing or reading one spool file needs.
	targetFileBytes = 16 << 20
	// maxExcessDuration is the time that the spool gets to absorb a burst that exceeds the memory limit.
	maxExcessDuration = 30 * time.Second
)

var (
	errCorruptSpool    = errors.New("spool file is corrupt")
	errUnreadableSpool = errors.New("spool file cannot be read")
)

// entry is a group of batches that is sent and acknowledged as a whole. Only
// submission changes after its creation.
type entry struct {
	// The batches are in memory, or in the spool file called fileName.
	batches  []batch
	fileName string
	size     int64
	addedAt  time.Time
	// submission is nil until the batches are passed to the destination.
	submission *submission
}

// submission is the outstanding writes of an entry.
type submission struct {
	acks       []Ack
	pointCount int64
}

// queueUsage is a snapshot of the totals of a queue.
type queueUsage struct {
	memoryBytes, spoolBytes              int64
	corruptFileCount, acknowledgedPoints int64
}

// queue holds every frame until the cluster has acknowledged it, in order.
//
// Invariants: spooled entries precede those in memory, and submitted entries
// precede the others. Each method has at most one caller at a time.
type queue struct {
	directory                     vfs.FS
	maxMemoryBytes, maxSpoolBytes int64
	hasUnsent                     task.Signal
	nextFileNumber                uint64

	mutex          sync.Mutex
	entries        []*entry
	submittedCount int
	// addedCount numbers the entries that are added to memory, from 0.
	addedCount uint64
	// reservedBytes is the part of the spool that holds undecoded frames.
	reservedBytes int64
	// hasSpoolFailed is set if the last attempt to write a spool file failed.
	hasSpoolFailed bool
	// excessSince is the time since which no added entry has fit in maxMemoryBytes, or zero.
	excessSince time.Time
	usage       queueUsage
}

func formatFileName(number uint64, suffix string) string {
	return fmt.Sprintf("%016d%s", number, suffix)
}

func removeIfExists(directory vfs.FS, name string) error {
	if err := directory.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getFileSize returns 1 for an unreadable file, because a spool with such a file is not empty.
func getFileSize(directory vfs.FS, name string) int64 {
	if file, err := directory.Open(name); err == nil {
		defer file.Close()
		if size, err := file.Size(); err == nil {
			return size
		}
	}
	return 1
}

// openQueue returns a queue that starts with the spool files in directory,
// followed by its mirror files.
func openQueue(directory vfs.FS, maxMemoryBytes, maxSpoolBytes int64) (*queue, error) {
	q := &queue{directory: directory, maxMemoryBytes: maxMemoryBytes, maxSpoolBytes: maxSpoolBytes, hasUnsent: task.NewSignal()}
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		numberText, suffix, isSpoolFile := strings.Cut(name, spoolSuffix)
		number, err := strconv.ParseUint(numberText, 10, 64)
		if !isSpoolFile || err != nil {
			continue
		}
		q.nextFileNumber = number + 1
		switch suffix {
		case vfs.TemporarySuffix:
			err = directory.Remove(name)
		case "":
			q.recoverFile(name)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		if strings.HasSuffix(name, mirrorSuffix) {
			if err := q.recoverMirrorFile(name); err != nil {
				return nil, err
			}
		}
	}
	return q, nil
}

// recoverMirrorFile turns a mirror file into the last spool file. It removes an
// incomplete one, whose loss the report of the unclean stop covers.
func (q *queue) recoverMirrorFile(name string) error {
	if content, err := vfs.ReadFile(q.directory, name); err == nil { // The sender reports and retries an unreadable file.
		if _, err := decodeSpoolFile(content); err != nil {
			return q.directory.Remove(name)
		}
	}
	spoolName := formatFileName(q.nextFileNumber, spoolSuffix)
	if err := q.directory.Rename(name, spoolName); err != nil {
		return err
	}
	q.nextFileNumber++
	q.recoverFile(spoolName)
	return nil
}

// recoverFile appends a spool file. The sender reports and retries an unreadable one.
func (q *queue) recoverFile(name string) {
	size := getFileSize(q.directory, name)
	q.entries, q.usage.spoolBytes = append(q.entries, &entry{fileName: name, size: size}), q.usage.spoolBytes+size
}

func (q *queue) getUsage() queueUsage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usage
}

// countFreeSpoolBytes requires the mutex.
func (q *queue) countFreeSpoolBytes() int64 {
	return q.maxSpoolBytes - q.reservedBytes - q.usage.spoolBytes
}

func (q *queue) getFreeSpoolBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.countFreeSpoolBytes()
}

// reserveSpoolBytes sets reservedBytes, unless the spool lacks that space.
func (q *queue) reserveSpoolBytes(byteCount int64) (isReserved bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isReserved = q.usage.spoolBytes+byteCount <= q.maxSpoolBytes; isReserved {
		q.reservedBytes = byteCount
	}
	return isReserved
}

// add appends batches, unless they exceed the memory limit and the spool is full, has failed or is too slow.
func (q *queue) add(batches []batch, now time.Time) (isAdded bool) {
	added := &entry{batches: batches, addedAt: now}
	for _, next := range batches {
		added.size += next.countMemoryBytes()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if excessBytes := q.usage.memoryBytes + added.size - q.maxMemoryBytes; excessBytes <= 0 || q.usage.memoryBytes == 0 {
		q.excessSince = time.Time{}
	} else {
		if q.excessSince.IsZero() {
			q.excessSince = now
		}
		if excessBytes > q.countFreeSpoolBytes() || q.hasSpoolFailed || now.Sub(q.excessSince) > maxExcessDuration {
			return false
		}
	}
	q.entries, q.usage.memoryBytes, q.addedCount = append(q.entries, added), q.usage.memoryBytes+added.size, q.addedCount+1
	q.hasUnsent.Notify()
	return true
}

// listUnmirrored returns the lowest number that is still in memory or unused, the
// entries in memory from nextNumber on, and whether the spool has space for them.
func (q *queue) listUnmirrored(nextNumber uint64) (firstInMemory uint64, added []*entry, hasSpace bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	inMemory := q.entries[q.findFirstInMemory():]
	firstInMemory = q.addedCount - uint64(len(inMemory))
	return firstInMemory, slices.Clone(inMemory[max(nextNumber, firstInMemory)-firstInMemory:]), q.usage.memoryBytes <= q.countFreeSpoolBytes()
}

// peekUnsent returns the first entry that is not submitted, or nil.
func (q *queue) peekUnsent() *entry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.submittedCount == len(q.entries) {
		return nil
	}
	return q.entries[q.submittedCount]
}

// loadBatches returns the batches of e. It sets a corrupt file aside, and then
// returns errCorruptSpool.
func (q *queue) loadBatches(e *entry) (batches []batch, err error) {
	if e.fileName == "" {
		return e.batches, nil
	}
	content, err := vfs.ReadFile(q.directory, e.fileName)
	if err == nil {
		if batches, err = decodeSpoolFile(content); err != nil {
			if renameErr := q.directory.Rename(e.fileName, e.fileName+corruptSuffix); renameErr != nil {
				return nil, renameErr
			}
		}
	} else if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", errCorruptSpool, err)
	} else {
		err = fmt.Errorf("%w: %w", errUnreadableSpool, err)
	}
	if errors.Is(err, errCorruptSpool) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.usage.corruptFileCount++
	}
	return batches, err
}

// markSubmitted records the writes of a result of peekUnsent. It has no effect
// if e was spooled or the queue was rewound meanwhile: e is then sent again.
func (q *queue) markSubmitted(e *entry, writes *submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.submittedCount < len(q.entries) && q.entries[q.submittedCount] == e {
		e.submission = writes
		q.submittedCount++
	}
}

// detachUnsent removes a spooled result of peekUnsent from the order, unless the queue was rewound meanwhile.
// Its file stays in the spool until removeDetached.
func (q *queue) detachUnsent(e *entry) (isDetached bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isDetached = q.submittedCount < len(q.entries) && q.entries[q.submittedCount] == e; isDetached {
		q.entries = slices.Delete(q.entries, q.submittedCount, q.submittedCount+1)
	}
	return isDetached
}

// removeDetached removes the file of a detached entry, of which the cluster has acknowledged pointCount points.
func (q *queue) removeDetached(e *entry, pointCount int64) error {
	if err := removeIfExists(q.directory, e.fileName); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.usage.spoolBytes -= e.size
	q.usage.acknowledgedPoints += pointCount
	return nil
}

// removeAcknowledged removes the acknowledged entries that only spooled ones precede. If a write
// has failed, it returns the error and rewinds, so that all entries are sent again.
func (q *queue) removeAcknowledged() error {
	for {
		fileName, isRemoved, err := q.removeFirstAcknowledged()
		if fileName != "" {
			err = removeIfExists(q.directory, fileName)
		}
		if !isRemoved || err != nil {
			return err
		}
	}
}

// checkAcks reports whether all writes are acknowledged, or else the error of a failed one.
func (s *submission) checkAcks() (isAcknowledged bool, err error) {
	for ; len(s.acks) > 0; s.acks = s.acks[1:] {
		if !task.TryReceive(s.acks[0].Done()) {
			return false, nil
		}
		if err := s.acks[0].Err(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (q *queue) removeFirstAcknowledged() (fileName string, isRemoved bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, e := range q.entries[:q.submittedCount] {
		switch isAcknowledged, err := e.submission.checkAcks(); {
		case err != nil:
			q.submittedCount = 0
			q.hasUnsent.Notify()
			return "", false, err
		case isAcknowledged:
			copy(q.entries[1:], q.entries[:index])
			q.entries[0] = nil
			q.entries, q.submittedCount = q.entries[1:], q.submittedCount-1
			q.usage.acknowledgedPoints += e.submission.pointCount
			if e.fileName == "" {
				q.usage.memoryBytes -= e.size
			} else {
				q.usage.spoolBytes -= e.size
			}
			return e.fileName, true, nil
		case e.fileName == "": // The mirror needs consecutive entries in memory.
			return "", false, nil
		}
	}
	return "", false, nil
}

// spoolEntries moves entries from memory to spool files, for as long as the
// oldest one was added before cutoff or half of the memory limit is in use.
func (q *queue) spoolEntries(cutoff time.Time) error {
	for {
		selected, freeBytes := q.beginSpooling(cutoff)
		if len(selected) == 0 {
			return nil
		}
		file, err := q.writeFile(selected, freeBytes)
		if q.finishSpooling(selected, file); err != nil {
			return err
		}
	}
}

// findFirstInMemory returns the index of the first entry that is not spooled.
func (q *queue) findFirstInMemory() int {
	index := len(q.entries)
	for index > 0 && q.entries[index-1].fileName == "" {
		index--
	}
	return index
}

// beginSpooling returns the entries for the next spool file, and the space that is left.
func (q *queue) beginSpooling(cutoff time.Time) (selected []*entry, freeBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	candidates := q.entries[q.findFirstInMemory():]
	if len(candidates) == 0 || candidates[0].addedAt.After(cutoff) && q.usage.memoryBytes < q.maxMemoryBytes/2 {
		q.hasSpoolFailed = false
		return nil, 0
	}
	freeBytes = q.countFreeSpoolBytes()
	size := candidates[0].size
	count := 1
	for ; count < len(candidates) && size+candidates[count].size <= min(targetFileBytes, freeBytes/2); count++ {
		size += candidates[count].size
	}
	return slices.Clone(candidates[:count]), freeBytes
}

func (q *queue) writeFile(selected []*entry, freeBytes int64) (*entry, error) {
	var batches []batch
	for _, e := range selected {
		batches = append(batches, e.batches...)
	}
	content := encodeSpoolFile(nil, joinBatches(batches))
	if int64(len(content)) > freeBytes {
		return nil, fmt.Errorf("the spool has reached its limit of %d bytes", q.maxSpoolBytes)
	}
	name := formatFileName(q.nextFileNumber, spoolSuffix)
	if err := vfs.Publish(q.directory, name, content); err != nil {
		return nil, err
	}
	q.nextFileNumber++
	return &entry{fileName: name, size: int64(len(content)), addedAt: selected[len(selected)-1].addedAt}, q.directory.SyncDirectory()
}

// finishSpooling replaces selected with file, unless file is nil.
func (q *queue) finishSpooling(selected []*entry, file *entry) {
	if isNeeded := q.replaceWithFile(selected, file); !isNeeded && file != nil {
		_ = q.directory.Remove(file.fileName) // The next start would only send its frames again.
	}
}

// replaceWithFile reports whether file has replaced entries: the cluster may have acknowledged all of selected meanwhile.
func (q *queue) replaceWithFile(selected []*entry, file *entry) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	start := q.findFirstInMemory()
	for len(selected) > 0 && (start == len(q.entries) || q.entries[start] != selected[0]) {
		selected = selected[1:]
	}
	if q.hasSpoolFailed = file == nil; file == nil || len(selected) == 0 {
		return false
	}
	end := start + len(selected)
	if q.submittedCount >= end {
		file.submission = &submission{}
		for _, e := range selected {
			file.submission.acks = append(file.submission.acks, e.submission.acks...)
			file.submission.pointCount += e.submission.pointCount
		}
		q.submittedCount -= len(selected) - 1
	} else { // The part that was submitted is sent again, which is harmless.
		q.submittedCount = min(q.submittedCount, start)
		q.hasUnsent.Notify()
	}
	for _, e := range selected {
		q.usage.memoryBytes -= e.size
	}
	q.entries, q.usage.spoolBytes = slices.Replace(q.entries, start, end, file), q.usage.spoolBytes+file.size
	return true
}
