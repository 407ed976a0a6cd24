// Package objectstore defines the storage of immutable objects that all nodes
// share. Its subpackages are the backends, and backends.Open selects one by URL.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
)

// The errors that a retry cannot resolve.
var (
	ErrNotFound   = errors.New("object not found")
	ErrOutOfRange = errors.New("byte range is outside the object")
	ErrExists     = errors.New("object already exists")
	// ErrDenied means that the store has refused a PutIfAbsent for its form or its authorization.
	ErrDenied = errors.New("request denied")
	// ErrNoConditionalPut means that the store refuses or ignores the condition of PutIfAbsent.
	ErrNoConditionalPut = errors.New("the object store does not support conditional writes")
)

// IsAnswer reports whether err describes an object, which shows that the store works.
func IsAnswer(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrOutOfRange) || errors.Is(err, ErrExists)
}

// ObjectInfo describes a stored object.
type ObjectInfo struct {
	Name string
	Size int64
}

// Store holds named objects. It is safe for concurrent use.
//
// A name is a path whose elements are separated by "/" (see ValidateName). The
// name of one object must not be a parent directory of another.
type Store interface {
	// Put stores data durably and atomically, and does not retain it. It replaces
	// an existing object. After an error, the object may or may not be stored.
	Put(ctx context.Context, name string, data []byte) error

	// PutIfAbsent is Put, but leaves an existing object and returns ErrExists. Of concurrent calls, at most one
	// succeeds. After a lost reply, the existing object can be the caller's own, so only its content shows who wrote it.
	PutIfAbsent(ctx context.Context, name string, data []byte) error

	// ReadAt returns exactly length bytes at offset, in a slice that the caller
	// owns. The error matches ErrNotFound if the object is missing, and
	// ErrOutOfRange if the object is too short or length is not positive.
	ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error)

	// List yields the objects whose names start with prefix, in an unspecified
	// order. An error ends the sequence. Objects may be deleted during iteration.
	// If one object is stored before another with the same parent and a lower name
	// is deleted, the sequence has at least one of them.
	//
	// A running or interrupted Put can appear as an extra entry: its name followed
	// by a suffix without "/". Delete accepts such an entry, so that deleting
	// everything under the prefix of a dead writer frees all of its space.
	List(ctx context.Context, prefix string) iter.Seq2[ObjectInfo, error]

	// Delete removes the named objects. A missing object is not an error.
	Delete(ctx context.Context, names []string) error
}

// CheckConditionalPut returns ErrNoConditionalPut unless store enforces the condition of PutIfAbsent.
// It stores and deletes the object name, which must be unique.
func CheckConditionalPut(ctx context.Context, store Store, name string) error {
	const advice = "upgrade the server, or let its proxy pass that header on"
	defer func() { _ = store.Delete(ctx, []string{name}) }() // The garbage collector deletes it too.
	// The second put can succeed because the object was collected meanwhile, so a third follows.
	for range 3 {
		err := store.PutIfAbsent(ctx, name, []byte{0})
		// A proxy that removes the header invalidates the signature. Wrong credentials would fail the plain put too.
		if errors.Is(err, ErrDenied) && store.Put(ctx, name, []byte{0}) == nil {
			if err = store.PutIfAbsent(ctx, name, []byte{0}); errors.Is(err, ErrDenied) {
				return fmt.Errorf("%w: it accepts a put only without the header \"If-None-Match: *\"; %s: %w", ErrNoConditionalPut, advice, err)
			}
		}
		if errors.Is(err, ErrExists) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it replaced the object %q despite the header \"If-None-Match: *\"; %s", ErrNoConditionalPut, name, advice)
}

// ValidateName returns an error unless name is valid UTF-8 and none of its
// elements is empty, "." or "..".
func ValidateName(name string) error {
	if name == "." || !fs.ValidPath(name) {
		return fmt.Errorf("object name %q is invalid: expected a relative path without empty, \".\" or \"..\" elements", name)
	}
	return nil
}

// ValidateRead checks the arguments of Store.ReadAt against an object of
// objectSize bytes. A backend that does not know the size passes math.MaxInt64.
func ValidateRead(name string, offset int64, length int, objectSize int64) error {
	if offset < 0 || length <= 0 || offset > objectSize-int64(length) {
		return fmt.Errorf("read object %q: offset=%d length=%d: %w", name, offset, length, ErrOutOfRange)
	}
	return nil
}
