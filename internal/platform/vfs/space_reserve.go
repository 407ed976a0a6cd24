package vfs

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// SpaceReserveName has the TemporarySuffix, so that a release without a space reserve deletes the file.
	SpaceReserveName = "reserve" + TemporarySuffix
	// The reserve grows and shrinks by 1/reserveStepCount of its size at a time.
	reserveStepCount = 64
)

// SpaceReserveConfig describes the reserve of AddSpaceReserve.
type SpaceReserveConfig struct {
	SizeBytes int64
	// IsBulkFile selects the files that may take only half of SizeBytes.
	IsBulkFile func(name string) bool
	// GetMinProtectedBytes, unless nil, returns the space that the other files need. The reserve grows if that exceeds their half.
	GetMinProtectedBytes func() int64
	// IsNeeded is called by FreeBytes. While it returns false, the file is empty.
	IsNeeded func() bool
	// Mutex is held during disk operations.
	Mutex sync.Locker
}

// AddSpaceReserve returns directory with a hidden file that holds disk space, which other programs therefore
// cannot take. An operation that finds the disk full shrinks that file, and is repeated. FreeBytes creates
// and refills the file, and includes the part of it that bulk files may take.
func AddSpaceReserve(directory FS, config SpaceReserveConfig) FS {
	reserving := &reservingDirectory{FS: directory, config: config}
	reserving.isNeeded.Store(true)
	return reserving
}

type reservingDirectory struct {
	FS
	config SpaceReserveConfig
	// heldBytes is the last known size of the file. It changes only under config.Mutex.
	heldBytes atomic.Int64
	// isNeeded is the last result of config.IsNeeded.
	isNeeded atomic.Bool
	// hasGrown is set if the file has grown since its last sync.
	hasGrown atomic.Bool
}

// getProtectedBytes returns the part of the reserve that bulk files must leave.
func (d *reservingDirectory) getProtectedBytes() int64 {
	switch {
	case !d.isNeeded.Load():
		return 0
	case d.config.GetMinProtectedBytes == nil:
		return d.config.SizeBytes / 2
	}
	return max(d.config.SizeBytes/2, d.config.GetMinProtectedBytes())
}

// getTargetBytes returns the size of the file while it is needed.
func (d *reservingDirectory) getTargetBytes() int64 {
	return d.config.SizeBytes/2 + d.getProtectedBytes()
}

func (d *reservingDirectory) getStepBytes() int64 { return max(d.getTargetBytes()/reserveStepCount, 1) }

func (d *reservingDirectory) Create(name string) (File, error) {
	var file File
	err := d.runWithReserve(name, func() (err error) {
		file, err = d.FS.Create(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return reservingFile{file, d, name}, nil
}

func (d *reservingDirectory) Open(name string) (File, error) {
	file, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return reservingFile{file, d, name}, nil
}

func (d *reservingDirectory) Rename(from, to string) error {
	defer d.refillReserve(d.getProtectedBytes()) // With the space of the replaced file.
	return d.runWithReserve(to, func() error { return d.FS.Rename(from, to) })
}

func (d *reservingDirectory) List() ([]string, error) {
	names, err := d.FS.List()
	return slices.DeleteFunc(names, func(name string) bool { return name == SpaceReserveName }), err
}

func (d *reservingDirectory) FreeBytes() (int64, error) {
	if d.config.IsNeeded() {
		d.isNeeded.Store(true)
		d.refillReserve(d.getTargetBytes())
		if err := d.syncReserve(); err != nil {
			return 0, err
		}
	} else {
		d.emptyReserve()
	}
	freeBytes, err := d.FS.FreeBytes()
	return max(freeBytes+d.heldBytes.Load()-d.getProtectedBytes(), 0), err
}

// runWithReserve runs operation, which is idempotent and changes the file called name.
func (d *reservingDirectory) runWithReserve(name string, operation func() error) error {
	var minHeldBytes int64
	if d.config.IsBulkFile(name) {
		minHeldBytes = d.getProtectedBytes()
		d.refillReserve(minHeldBytes)
	}
	err := operation()
	if !isOutOfSpace(err) {
		return err
	}
	d.resizeReserve(func(reserve File) bool {
		heldBytes := d.heldBytes.Load()
		if heldBytes <= minHeldBytes || reserve.Truncate(max(heldBytes-d.getStepBytes(), minHeldBytes)) != nil {
			return false
		}
		err = operation()
		return isOutOfSpace(err)
	})
	return err
}

// refillReserve extends the file to targetBytes, or as far as the disk permits.
func (d *reservingDirectory) refillReserve(targetBytes int64) {
	if d.heldBytes.Load() >= targetBytes {
		return
	}
	random, buffer := rand.NewChaCha8([32]byte{}), make([]byte, d.getStepBytes())
	d.resizeReserve(func(reserve File) bool {
		heldBytes := d.heldBytes.Load()
		if heldBytes >= targetBytes {
			return false
		}
		_, _ = random.Read(buffer) // Zeros would hold no space in a file system with compression.
		writtenCount, err := reserve.WriteAt(buffer[:min(int64(len(buffer)), targetBytes-heldBytes)], heldBytes)
		if writtenCount > 0 {
			d.hasGrown.Store(true)
		}
		return err == nil
	})
}

// syncReserve makes the file outlast a power loss. It does not hold config.Mutex, for which an append may wait.
func (d *reservingDirectory) syncReserve() error {
	if !d.hasGrown.Load() {
		return nil
	}
	reserve, err := d.FS.Open(SpaceReserveName)
	if IsOutOfDescriptors(err) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer reserve.Close()
	d.hasGrown.Store(false)
	return errors.Join(reserve.Sync(), d.SyncDirectory())
}

func (d *reservingDirectory) emptyReserve() {
	d.isNeeded.Store(false)
	if d.heldBytes.Load() > 0 {
		d.resizeReserve(func(reserve File) bool { return d.heldBytes.Load() > 0 && reserve.Truncate(0) == nil })
	}
}

// resizeReserve calls step until that returns false. The file has no content, so its errors need no report.
func (d *reservingDirectory) resizeReserve(step func(reserve File) (shouldContinue bool)) {
	d.config.Mutex.Lock()
	defer d.config.Mutex.Unlock()
	reserve, err := d.FS.Open(SpaceReserveName)
	if errors.Is(err, fs.ErrNotExist) {
		reserve, err = d.FS.Create(SpaceReserveName)
	}
	if err != nil {
		return
	}
	defer reserve.Close()
	for shouldContinue := true; ; shouldContinue = step(reserve) {
		sizeBytes, err := reserve.Size()
		d.heldBytes.Store(sizeBytes)
		if err != nil || !shouldContinue {
			return
		}
	}
}

type reservingFile struct {
	File
	directory *reservingDirectory
	name      string
}

func (f reservingFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.directory.runWithReserve(f.name, func() (err error) {
		writtenCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenCount, err
}
