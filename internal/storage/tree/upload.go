package tree

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

const (
	// The running uploads share the memory of maxConcurrentUploads full objects. Each counts as at least 1/smallUploadDivisor of one.
	maxConcurrentUploads = 3
	smallUploadDivisor   = 8
	// maxObjectExtents bounds the index of an object of tiny blobs, which takes more memory than they do.
	maxObjectExtents = 1 << 17
	// After maxConsecutiveFailures uploads, the object store counts as unavailable and the flush ends.
	maxConsecutiveFailures = 2
)

// ErrUploadFailed is matched by the error of a range whose new data was not stored.
var ErrUploadFailed = errors.New("upload failed")

// lifetime selects the object of a blob.
type lifetime int

const (
	longLived lifetime = iota
	// shortLived blobs are replaced by the next flush of their stream or range,
	// so their object becomes unreachable as a whole.
	shortLived
	// untilUndoExpiry blobs belong to undo logs or to deferred mutations. They are never relocated, so they share no object with a tree.
	untilUndoExpiry
	// untilNextCatalog blobs are the second copies of catalogs, which must share no object with the first.
	untilNextCatalog
	// bottomNodes and upperNodes are the long-lived nodes of a sliced layout. The metadata lists are among the latter.
	bottomNodes
	upperNodes
	// untilRollupExpiry blobs belong to the trees of rollups.
	untilRollupExpiry
	lifetimeCount
)

// newBlob is a blob to write, and the destination of its pointer.
type newBlob struct {
	data    []byte
	extent  treeformat.Extent
	pointer *treeformat.Pointer
}

type openObject struct {
	name    string
	data    []byte
	extents []treeformat.Extent
}

// upload is the request that stores one object.
type upload struct {
	rangeIndexes []uint32 // The ranges with a blob in the object.
	result       chan error
}

// uploader packs the blobs of one flush into objects, and uploads each as it fills.
type uploader struct {
	store        *Store
	prefix       string
	objectBytes  int
	layout       layout
	ctx          context.Context
	cancel       context.CancelCauseFunc
	onProgress   func()
	uploadBytes  *semaphore.Weighted
	failureCount atomic.Int32 // Since the last successful upload.
	freeBuffers  chan []byte
	digests      treeread.DigestCache
	// announce writes empty hints before the first object, so that the garbage
	// collector finds the objects of a flush that never finishes.
	announce sync.Once

	mutex         sync.Mutex
	expectedBytes int // An estimate of the long-lived bytes that are not yet written.
	open          [lifetimeCount]openObject
	names         []string
	uploads       []upload // Those that waitForUploads has not seen.
}

func newUploader(f *flush, objectPrefix string) *uploader {
	u := &uploader{store: f.store, prefix: objectPrefix, objectBytes: f.store.Shape.ObjectBytes, layout: planLayout(f.updates, &f.store.Shape),
		ctx: f.ctx, cancel: f.cancel, onProgress: f.hooks.OnProgress,
		uploadBytes: semaphore.NewWeighted(maxConcurrentUploads * int64(f.store.Shape.ObjectBytes)), freeBuffers: make(chan []byte, maxConcurrentUploads)}
	for index := range f.updates {
		for _, deltas := range f.updates[index].Deltas {
			for _, delta := range deltas {
				u.expectedBytes += delta.SizeBytes()
			}
		}
	}
	return u
}

// writeBlobs stores blobs next to each other, so that they can be read together.
// It blocks while the running uploads use all of uploadBytes.
func (u *uploader) writeBlobs(kind lifetime, blobs []newBlob) {
	for index := range blobs {
		blob := &blobs[index]
		blob.extent.SizeBytes = len(blob.data)
		*blob.pointer = treeformat.Pointer{Length: uint32(len(blob.data)), Checksum: wire.Checksum(blob.data)}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.onProgress()
	object := &u.open[kind]
	for index := range blobs {
		blob := &blobs[index]
		if len(object.data)+len(blob.data) > u.objectBytes || len(object.extents) == maxObjectExtents {
			u.closeObject(object)
		}
		if object.name == "" {
			*object = openObject{name: fmt.Sprintf("%s-%d", u.prefix, len(u.names)), data: u.getBuffer(kind)[:treeformat.ObjectHeaderBytes]}
			u.names = append(u.names, object.name)
		}
		if cap(object.data)-len(object.data) < len(blob.data) { // append would copy a large object five times.
			object.data = slices.Grow(object.data, max(min(len(object.data), u.objectBytes-len(object.data)), 0))
		}
		blob.pointer.Object, blob.pointer.Offset = object.name, uint32(len(object.data))
		object.data, object.extents = append(object.data, blob.data...), treeformat.AppendExtent(object.extents, blob.extent)
	}
}

// writeRetainedBlob stores a blob of an undo log, or of deferred mutations.
func (f *flush) writeRetainedBlob(rangeIndex uint32, data []byte) treeformat.Pointer {
	return f.writeRangeBlob(untilUndoExpiry, rangeIndex, data)
}

// writeRangeBlob stores a blob of a range that is no part of a tree.
func (f *flush) writeRangeBlob(kind lifetime, rangeIndex uint32, data []byte) (written treeformat.Pointer) {
	f.uploader.writeBlobs(kind, []newBlob{{data, treeformat.Extent{RangeIndex: rangeIndex, Height: treeformat.RootHeight}, &written}})
	return written
}

// writeRedundantBlob stores a blob of a whole range. A second copy directly follows it.
func (f *flush) writeRedundantBlob(kind lifetime, rangeIndex uint32, data []byte) treeformat.Pointer {
	written := f.writeRangeBlob(kind, rangeIndex, slices.Concat(data, data))
	written.Length, written.Checksum = uint32(len(data)), wire.Checksum(data)
	return written
}

func (u *uploader) getBuffer(kind lifetime) []byte {
	const minBufferBytes = 4096
	if kind != longLived {
		return make([]byte, minBufferBytes)
	}
	capacity := min(u.expectedBytes, u.objectBytes)
	u.expectedBytes -= capacity
	select {
	case buffer := <-u.freeBuffers:
		return buffer
	default:
		return make([]byte, capacity+capacity/32+minBufferBytes) // With space for the index.
	}
}

// closeObject requires the mutex.
func (u *uploader) closeObject(object *openObject) {
	if object.name != "" {
		index := treewalk.ObjectIndex{Extents: object.extents}
		u.startUpload(object.name, treeformat.FinishObject(object.data, object.extents), index.ListRanges())
		*object = openObject{}
	}
}

// uploadOpenObjects starts the uploads of all written blobs, and of garbage.
func (u *uploader) uploadOpenObjects(garbage *treewalk.GarbageHints) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for kind := range u.open {
		u.closeObject(&u.open[kind])
	}
	garbage.AddObjects(u.names...) // The caller may fail to commit the new roots.
	if !garbage.IsEmpty() {
		// No range depends on the hints: without them, the collector's sweep finds the garbage.
		u.startUpload(treewalk.HintPrefix+u.prefix, treewalk.EncodeHints(garbage), nil)
	}
}

// startUpload requires the mutex.
func (u *uploader) startUpload(name string, data []byte, rangeIndexes []uint32) {
	result := make(chan error, 1)
	u.uploads = append(u.uploads, upload{rangeIndexes, result})
	sizeBytes := int64(min(max(cap(data), u.objectBytes/smallUploadDivisor), u.objectBytes))
	_ = u.uploadBytes.Acquire(context.Background(), sizeBytes) // It fails only when its context ends.
	u.store.Executor.Start(func() {
		defer u.uploadBytes.Release(sizeBytes)
		u.announce.Do(func() { _ = u.putObject(treewalk.HintPrefix+u.prefix, treewalk.EncodeHints(nil)) })
		result <- u.putObject(name, data)
		if len(data) > u.objectBytes/2 {
			select {
			case u.freeBuffers <- data:
			default:
			}
		}
	})
}

func (u *uploader) putObject(name string, data []byte) error {
	if u.ctx.Err() != nil {
		return u.ctx.Err()
	}
	err := u.store.Blobs.Objects.Put(u.ctx, name, data)
	if err == nil {
		u.failureCount.Store(0)
		return nil
	}
	cause := series.Errorf(series.CodeUnavailable, "write object %q of %d bytes: %v", name, len(data), err)
	err = fmt.Errorf("%w: %w", ErrUploadFailed, cause)
	failureCount := u.failureCount.Add(1)
	if failureCount >= maxConsecutiveFailures {
		u.cancel(err)
	}
	return err
}

// waitForUploads waits for the uploads that have started, and adds the ranges of the failed ones to skipped.
func (u *uploader) waitForUploads(skipped SkippedRangesError) {
	u.mutex.Lock()
	uploads := u.uploads
	u.uploads = nil
	u.mutex.Unlock()
	for _, started := range uploads {
		if err := <-started.result; err != nil {
			for _, rangeIndex := range started.rangeIndexes {
				skipped[rangeIndex] = err
			}
		}
	}
}
