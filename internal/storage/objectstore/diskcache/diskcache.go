// Package diskcache keeps the objects that a node has written most recently in a local file, and answers queries from it.
//
// Invariant: it returns only bytes that have the checksum which it computed from the argument of Put. Its index is in
// memory, so a damaged, full, slow or lost disk only sends reads to the object store.
package diskcache

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	blockBytes = 4 << 10
	// An operation that finds no free token, or a read that takes readTimeout, bypasses the file.
	maxConcurrentWrites = 4
	maxConcurrentReads  = 256
	readTimeout         = time.Second
)

// File is the part of *os.File that a Store uses.
type File interface {
	io.ReaderAt
	io.WriterAt
}

// cachedObject is at position modulo the size of the file.
type cachedObject struct {
	name                string
	position, sizeBytes int64
	checksums           []uint32 // Of each block.
}

// Store is an objectstore.Store. Verification must not read through it.
type Store struct {
	objectstore.Store
	file                    File
	sizeBytes               int64
	writeTokens, readTokens chan struct{}

	mutex        sync.Mutex
	nextPosition int64
	objects      map[string]*cachedObject
	queue        []*cachedObject // By position.
}

// New returns a cache of store in the first sizeBytes of file.
func New(store objectstore.Store, file File, sizeBytes int64) *Store {
	return &Store{
		Store: store, file: file, sizeBytes: sizeBytes, objects: map[string]*cachedObject{},
		writeTokens: make(chan struct{}, maxConcurrentWrites), readTokens: make(chan struct{}, maxConcurrentReads),
	}
}

// Put implements objectstore.Store. It does not wait for the file.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	s.forgetObjects([]string{name})
	if err := s.Store.Put(ctx, name, data); err != nil || int64(len(data)) > s.sizeBytes {
		return err
	}
	select {
	case s.writeTokens <- struct{}{}:
	default:
		return nil
	}
	data = bytes.Clone(data)
	object := &cachedObject{name: name, sizeBytes: int64(len(data))}
	for block := range slices.Chunk(data, blockBytes) {
		object.checksums = append(object.checksums, wire.Checksum(block))
	}
	s.addObject(object)
	go func() {
		defer func() { <-s.writeTokens }()
		_, _ = s.file.WriteAt(data, object.position%s.sizeBytes) // The checksums reveal a failure.
	}()
	return nil
}

// addObject sets the position of object, and forgets those that it overwrites.
func (s *Store) addObject(object *cachedObject) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if freeBytes := s.sizeBytes - s.nextPosition%s.sizeBytes; freeBytes < object.sizeBytes {
		s.nextPosition += freeBytes
	}
	object.position, s.nextPosition = s.nextPosition, s.nextPosition+object.sizeBytes
	for ; len(s.queue) > 0 && s.queue[0].position < s.nextPosition-s.sizeBytes; s.queue = s.queue[1:] {
		if oldest := s.queue[0]; s.objects[oldest.name] == oldest {
			delete(s.objects, oldest.name)
		}
	}
	s.objects[object.name], s.queue = object, append(s.queue, object)
}

func (s *Store) forgetObjects(names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		delete(s.objects, name)
	}
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, names []string) error {
	s.forgetObjects(names)
	return s.Store.Delete(ctx, names)
}

// ReadAt implements objectstore.Store.
func (s *Store) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	s.mutex.Lock()
	object := s.objects[name]
	s.mutex.Unlock()
	if object != nil && objectstore.ValidateRead(name, offset, length, object.sizeBytes) == nil {
		select {
		case s.readTokens <- struct{}{}:
			result := make(chan []byte, 1)
			go func() {
				defer func() { <-s.readTokens }()
				result <- s.readFile(object, offset, int64(length))
			}()
			select {
			case data := <-result:
				if data != nil {
					return data, nil
				}
			case <-time.After(readTimeout):
			}
		default:
		}
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

// readFile returns nil unless the bytes are intact.
func (s *Store) readFile(object *cachedObject, offset, length int64) []byte {
	start, end := offset/blockBytes*blockBytes, min((offset+length+blockBytes-1)/blockBytes*blockBytes, object.sizeBytes)
	data := make([]byte, end-start)
	if count, _ := s.file.ReadAt(data, object.position%s.sizeBytes+start); count < len(data) {
		return nil
	}
	checksums := object.checksums[start/blockBytes:]
	for block := range slices.Chunk(data, blockBytes) {
		if wire.Checksum(block) != checksums[0] {
			return nil
		}
		checksums = checksums[1:]
	}
	return data[offset-start:][:length:length]
}
