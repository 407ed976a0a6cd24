// Package memfs is an in-memory disk for tests and simulation. It tracks what
// is durable, and injects crashes, corruption, exhaustion and I/O errors. Given
// the same calls and random source, it behaves identically.
package memfs

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// DefaultCapacity is the size of a new Disk in bytes.
const DefaultCapacity = 1 << 40

// Operation describes a call of a method of vfs.FS or vfs.File, other than Close, BypassCache and DropCache.
type Operation struct {
	// Number counts the operations on the Disk, from 1.
	Number int
	// Method is the name of the method, such as "WriteAt" or "SyncDirectory".
	Method string
	// Name is the name of the file, if the method has one.
	Name string
	// SizeBytes is the length of the buffer of ReadAt, and zero for other methods.
	SizeBytes int
}

// Disk holds one directory, and outlives the processes that open it. It is safe
// for concurrent use.
type Disk struct {
	mutex sync.Mutex
	// entries is what a process sees. It results from applying unsyncedChanges to durableEntries.
	entries, durableEntries map[string]*inode
	unsyncedChanges         []directoryChange
	owner                   *directory // The open handle, if any.
	crashCount              int
	capacity                int64
	operationCount          int
	injectError             func(Operation) error
}

// directoryChange is a creation, a removal or a rename. A crash retains all of it or none.
type directoryChange struct {
	removedName, addedName string
	node                   *inode
}

func (c directoryChange) apply(entries map[string]*inode) {
	if entries[c.removedName] == c.node {
		delete(entries, c.removedName)
	}
	if c.addedName != "" {
		// If an earlier rename was lost, the file still has an older name.
		maps.DeleteFunc(entries, func(_ string, node *inode) bool { return node == c.node })
		entries[c.addedName] = c.node
	}
}

// New returns an empty disk.
func New() *Disk {
	return &Disk{entries: map[string]*inode{}, durableEntries: map[string]*inode{}, capacity: DefaultCapacity}
}

// Open is the counterpart of vfs.OpenDirectory. It returns vfs.ErrLocked until
// the previous handle is closed or the disk crashes. Closing and opening again
// models a process restart, which loses no unsynced data.
func (d *Disk) Open() (vfs.FS, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.owner != nil {
		return nil, vfs.ErrLocked
	}
	d.owner = &directory{handle{disk: d, crashCount: d.crashCount}}
	return d.owner, nil
}

// Crash models a power loss. Synced data survives. Each unsynced block, file
// size and directory change survives independently, with a probability that is
// drawn for this crash and is often 0 or 1. All open handles then return
// fs.ErrClosed, so that the former process cannot change the disk.
func (d *Disk) Crash(random *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	probability := 1.5*random.Float64() - 0.25
	survives := func() bool { return random.Float64() < probability }
	for _, change := range d.unsyncedChanges {
		if survives() {
			change.apply(d.durableEntries)
		}
	}
	d.entries, d.unsyncedChanges, d.owner = maps.Clone(d.durableEntries), nil, nil
	d.crashCount++
	for _, name := range d.listNames() {
		d.entries[name].crash(survives, random)
	}
}

// FailWriteback models Linux after a failed sync: the unsynced writes stay readable, but no later sync stores them.
func (d *Disk) FailWriteback() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.entries {
		node.unsyncedWrites = nil
	}
}

// Clone returns an independent, unopened disk with the same synced and unsynced
// state and capacity. Opening it later models a return with an old disk.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copies := map[*inode]*inode{}
	copyNode := func(node *inode) *inode {
		if copies[node] == nil {
			copies[node] = &inode{bytes.Clone(node.data), bytes.Clone(node.durableData), slices.Clone(node.unsyncedWrites)}
		}
		return copies[node]
	}
	clone := New()
	clone.capacity = d.capacity
	for name, node := range d.durableEntries {
		clone.durableEntries[name] = copyNode(node)
	}
	for name, node := range d.entries {
		clone.entries[name] = copyNode(node)
	}
	for _, change := range d.unsyncedChanges {
		change.node = copyNode(change.node)
		clone.unsyncedChanges = append(clone.unsyncedChanges, change)
	}
	return clone
}

// FlipBit durably inverts the bit with index bitIndex in the file called name.
func (d *Disk) FlipBit(name string, bitIndex int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.entries[name]
	if node == nil || bitIndex < 0 || bitIndex/8 >= int64(len(node.data)) {
		return fmt.Errorf("flip bitIndex=%d of file %q: %w", bitIndex, name, fs.ErrNotExist)
	}
	node.flipBit(bitIndex)
	return nil
}

// FlipRandomBit durably inverts one of the bits of all files, and returns the
// name of its file. It returns "" if the disk holds no data.
func (d *Disk) FlipRandomBit(random *rand.Rand) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	bitIndex := random.Int64N(max(8*d.countUsedBytes(), 1))
	for _, name := range d.listNames() {
		bitCount := 8 * int64(len(d.entries[name].data))
		if bitIndex < bitCount {
			d.entries[name].flipBit(bitIndex)
			return name
		}
		bitIndex -= bitCount
	}
	return ""
}

// SetCapacity limits the total size of the files. A write that exceeds it stores
// the part that fits, and returns syscall.ENOSPC.
func (d *Disk) SetCapacity(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = byteCount
}

// UsedBytes returns the total size of the files.
func (d *Disk) UsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.countUsedBytes()
}

// OperationCount returns the Number of the latest operation.
func (d *Disk) OperationCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.operationCount
}

// InjectErrors makes the disk call inject before each operation. If it returns
// an error, the operation fails with it and has no effect. The disk is not
// locked during the call, so inject may sleep, or call Crash. Nil removes it.
func (d *Disk) InjectErrors(inject func(Operation) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.injectError = inject
}

// FailOperation makes the operation with that Number fail with err. The failure
// has occurred once OperationCount reaches number. It replaces InjectErrors.
func (d *Disk) FailOperation(number int, err error) {
	d.InjectErrors(func(operation Operation) error {
		if operation.Number == number {
			return err
		}
		return nil
	})
}

func (d *Disk) listNames() []string { return slices.Sorted(maps.Keys(d.entries)) }

func (d *Disk) countUsedBytes() (total int64) {
	for _, node := range d.entries {
		total += int64(len(node.data))
	}
	return total
}

func (d *Disk) countFreeBytes() int64 { return max(d.capacity-d.countUsedBytes(), 0) }

func (d *Disk) changeDirectory(change directoryChange) {
	change.apply(d.entries)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}
