// Package memory is an object store in process memory, for tests and simulation.
package memory

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// Store implements objectstore.Store.
type Store struct {
	mutex   sync.RWMutex
	objects map[string][]byte
}

// New returns an empty store.
func New() *Store { return &Store{objects: map[string][]byte{}} }

// Put implements objectstore.Store.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	return s.putObject(ctx, name, data, true)
}

// PutIfAbsent implements objectstore.Store.
func (s *Store) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.putObject(ctx, name, data, false)
}

func (s *Store) putObject(ctx context.Context, name string, data []byte, mayReplace bool) error {
	if err := objectstore.ValidateName(name); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	data = bytes.Clone(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.objects[name]; exists && !mayReplace {
		return fmt.Errorf("put object %q: %w", name, objectstore.ErrExists)
	}
	s.objects[name] = data
	return nil
}

// ReadAt implements objectstore.Store.
func (s *Store) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.mutex.RLock()
	data, exists := s.objects[name]
	s.mutex.RUnlock()
	if !exists {
		return nil, fmt.Errorf("read object %q: %w", name, objectstore.ErrNotFound)
	}
	if err := objectstore.ValidateRead(name, offset, length, int64(len(data))); err != nil {
		return nil, err
	}
	return bytes.Clone(data[offset:][:length]), nil
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		if err := ctx.Err(); err != nil {
			yield(objectstore.ObjectInfo{}, err)
			return
		}
		var matches []objectstore.ObjectInfo
		s.mutex.RLock()
		for name, data := range s.objects {
			if strings.HasPrefix(name, prefix) {
				matches = append(matches, objectstore.ObjectInfo{Name: name, Size: int64(len(data))})
			}
		}
		s.mutex.RUnlock()
		slices.SortFunc(matches, func(a, b objectstore.ObjectInfo) int { return strings.Compare(a.Name, b.Name) })
		for _, info := range matches {
			if !yield(info, nil) {
				return
			}
		}
	}
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, names []string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		delete(s.objects, name)
	}
	return nil
}
