package tree

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/wire"
	"github.com/phasordb/phasordb/series"
)

// maxConcurrentUploads bounds the memory of a flush, with the two objects being filled.
const maxConcurrentUploads = 3

// lifetime selects the object of a blob.
type lifetime int

const (
	longLived lifetime = iota
	// shortLived blobs are replaced by the next flush of their stream or range,
	// so their object becomes unreachable as a whole.
	shortLived
)

// newBlob is a blob to write, and the destination of its pointer.
type newBlob struct {
	data    []byte
	extent  extent
	pointer *pointer
}

type openObject struct {
	name    string
	data    []byte
	extents []extent
}

// uploader packs the blobs of one flush into objects, and uploads each as it fills.
type uploader struct {
	objects     objectstore.Store
	prefix      string
	objectBytes int
	ctx         context.Context
	cancel      context.CancelCauseFunc // Ends the flush after a failed upload.
	uploads     errgroup.Group
	freeBuffers chan []byte
	// announce writes empty hints before the first object, so that the garbage
	// collector finds the objects of a flush that never finishes.
	announce sync.Once

	mutex         sync.Mutex
	expectedBytes int // An estimate of the long-lived bytes that are not yet written.
	open          [2]openObject
	names         []string
}

// writeBlobs stores blobs next to each other, so that they can be read together.
// It blocks while maxConcurrentUploads uploads are running.
func (u *uploader) writeBlobs(kind lifetime, blobs []newBlob) {
	for index := range blobs {
		blob := &blobs[index]
		blob.extent.sizeBytes = len(blob.data)
		*blob.pointer = pointer{length: uint32(len(blob.data)), checksum: wire.Checksum(blob.data)}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	object := &u.open[kind]
	for index := range blobs {
		blob := &blobs[index]
		if len(object.data)+len(blob.data) > u.objectBytes {
			u.closeObject(object)
		}
		if object.name == "" {
			*object = openObject{name: fmt.Sprintf("%s-%d", u.prefix, len(u.names)), data: u.getBuffer(kind)[:objectHeaderBytes]}
			u.names = append(u.names, object.name)
		}
		blob.pointer.object, blob.pointer.offset = object.name, uint32(len(object.data))
		object.data, object.extents = append(object.data, blob.data...), appendExtent(object.extents, blob.extent)
	}
}

func (u *uploader) getBuffer(kind lifetime) []byte {
	const minBufferBytes = 4096
	if kind == shortLived {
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

func (u *uploader) closeObject(object *openObject) {
	if object.name != "" {
		u.startUpload(object.name, finishObject(object.data, object.extents))
		*object = openObject{}
	}
}

func (u *uploader) startUpload(name string, data []byte) {
	u.uploads.Go(func() error {
		u.announce.Do(func() { u.putObject(HintPrefix+u.prefix, encodeHints(nil)) })
		u.putObject(name, data)
		if len(data) > u.objectBytes/2 {
			select {
			case u.freeBuffers <- data:
			default:
			}
		}
		return nil
	})
}

func (u *uploader) putObject(name string, data []byte) {
	if u.ctx.Err() != nil {
		return
	}
	if err := u.objects.Put(u.ctx, name, data); err != nil {
		u.cancel(series.Errorf(series.CodeUnavailable, "upload object %q of %d bytes: %v", name, len(data), err))
	}
}
