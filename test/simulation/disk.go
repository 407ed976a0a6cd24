package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// The names of a replica's files.
const (
	identityFileName  = "identity"
	freedFileName     = "freed"
	segmentFilePrefix = "segment-"
)

// permanentFileNames remain when a replica holds no record.
var permanentFileNames = []string{identityFileName, "checkpoint", freedFileName, vfs.SpaceReserveName}

var errInjected = errors.New("injected I/O error")

// interceptDiskOperation suspends the task that uses the disk, and injects its faults.
func (r *Replica) interceptDiskOperation(operation memfs.Operation) error {
	c, ctx := r.cluster, context.Background()
	process := c.loop.GetRunningProcess()
	switch operation.Method {
	case "Size", "List", "FreeBytes":
		return nil
	case "ReadAt":
		process.Sleep(ctx, c.loop.DrawDuration(0, 100*time.Microsecond)+r.getLogReadTime(operation))
		return nil
	}
	process.Sleep(ctx, c.drawLatency(20*time.Microsecond, 2*time.Millisecond))
	switch {
	case operation.Method == "Sync" && c.Now() < r.slowUntil:
		process.Sleep(ctx, c.loop.DrawDuration(0, r.slowUntil-c.Now()))
	case operation.Method == "Sync" && c.Now() < r.syncTimeEnd:
		process.Sleep(ctx, r.syncTime)
	case operation.Method == "Rename" && strings.HasPrefix(operation.Name, segmentFilePrefix):
		c.count("segment files")
	case operation.Method == "Remove", operation.Method == "Create" && strings.HasPrefix(operation.Name, freedFileName):
		c.checker.checkFreedSpans(r)
	}
	r.diskFaultCountdown--
	if r.diskFaultCountdown != 0 {
		return nil
	}
	c.Log("%s of file %q fails on %s", operation.Method, operation.Name, r.Name)
	c.count("failed or interrupted disk operations")
	if c.loop.DrawChance(0.7) {
		c.crashServer(r.Server, 0.7)
		process.Sleep(ctx, 0) // It does not return in a dead process.
	}
	return errInjected
}

// getLogReadTime lets concurrent reads of the log share one disk.
func (r *Replica) getLogReadTime(operation memfs.Operation) time.Duration {
	if r.logByteReadTime == 0 || !sharedlog.IsLogFile(operation.Name) {
		return 0
	}
	r.logReadsEnd = max(r.logReadsEnd, r.cluster.Now()) + r.logByteReadTime*time.Duration(operation.SizeBytes)
	return r.logReadsEnd - r.cluster.Now()
}

// SlowDisk makes each fsync take a random part of what remains of duration.
func (r *Replica) SlowDisk(duration time.Duration) {
	r.cluster.Log("the disk of %s is slow for %v", r.Name, duration)
	r.cluster.extendFaults(duration)
	r.slowUntil = max(r.slowUntil, r.cluster.Now()+duration)
}

// EmptyDisk replaces the disk of a replica that does not run.
func (r *Replica) EmptyDisk() { r.disk, r.isDamaged = memfs.New(), true }

func (r *Replica) revertDisk() { r.disk, r.isDamaged = r.oldDisk.Clone(), true }

func (r *Replica) flipBits() {
	for range 1 + r.cluster.random.IntN(8) {
		name := r.disk.FlipRandomBit(r.cluster.random)
		r.cluster.Log("a bit of file %q flips on %s", name, r.Name)
	}
	r.isDamaged, r.hasFlippedBits = true, true
}

// Replace starts the same member on a new machine with an empty disk, and returns that. r is left as it is.
func (r *Replica) Replace() *Replica {
	c := r.cluster
	replacement := c.newReplica(r.ID, fmt.Sprintf("%v#%d", r.ID, len(c.Hosts)), memfs.New())
	c.Log("%s replaces %s", replacement.Name, r.Name)
	r.isRetired = true
	c.Replicas[slices.Index(c.Replicas, r)] = replacement
	return replacement
}

// ReplaceByCopy is Replace with a copy of the directory, which lacks whatever r stores later.
func (r *Replica) ReplaceByCopy() *Replica {
	replacement := r.Replace()
	replacement.disk, replacement.isDamaged = r.disk.Clone(), true
	return replacement
}

// listFiles returns a copy of the directory, and the names in it.
func (r *Replica) listFiles() (vfs.FS, []string) {
	// A clone is not locked, and has no injected errors.
	directory, _ := r.disk.Clone().Open()
	names, _ := directory.List()
	return directory, names
}

// hasCorruptSegmentFile reports whether the scrub and the repair have yet to replace a file.
func (r *Replica) hasCorruptSegmentFile() bool {
	directory, names := r.listFiles()
	return slices.ContainsFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, segmentFilePrefix) || strings.HasSuffix(name, vfs.TemporarySuffix) {
			return false
		}
		data, _ := vfs.ReadFile(directory, name)
		_, err := segment.Verify(data)
		return err != nil
	})
}
