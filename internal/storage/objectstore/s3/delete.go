package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// maxDeleteCount is the limit of one DeleteObjects request.
const maxDeleteCount = 1000

// keyError is the failure of one key, in a response with status 200.
type keyError struct {
	key   string
	cause error
}

func (e keyError) Error() string { return fmt.Sprintf("object %q: %v", e.key, e.cause) }

func (e keyError) Unwrap() error { return e.cause }

// Delete implements objectstore.Store. After the failure of a key, it still deletes the other objects.
func (s *Store) Delete(ctx context.Context, names []string) error {
	var firstError error
	for batch := range slices.Chunk(names, maxDeleteCount) {
		err := s.deleteBatch(ctx, batch)
		if err == nil {
			continue
		}
		firstError = cmp.Or(firstError, fmt.Errorf("delete %d objects in bucket %q: %w", len(batch), s.bucket, err))
		if _, concernsOneKey := errors.AsType[keyError](err); !concernsOneKey {
			break
		}
	}
	return firstError
}

func (s *Store) deleteBatch(ctx context.Context, names []string) error {
	batch := deletion{store: s, isConfirmed: map[string]bool{}}
	for _, name := range names {
		if err := objectstore.ValidateName(name); err != nil {
			return err
		}
		batch.remaining = append(batch.remaining, minio.ObjectInfo{Key: s.prefix + name})
	}
	requestContext, cancel := context.WithTimeout(ctx, s.computeTimeLimit(0))
	defer cancel()
	err := s.runWithRetries(requestContext, func(bool) error { return batch.deleteRemaining(requestContext) })
	if err := cmp.Or(err, batch.permanentError); err != nil {
		return err
	}
	for _, name := range names {
		if !batch.isConfirmed[s.prefix+name] {
			if err := s.checkAbsent(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkAbsent decides for a key without a result. A server can omit the keys that it has
// deleted, and the library omits the failures InvalidArgument and NoSuchVersion.
func (s *Store) checkAbsent(ctx context.Context, name string) error {
	switch _, err := s.ReadAt(ctx, name, 0, 1); {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	case err == nil || errors.Is(err, objectstore.ErrOutOfRange):
		return keyError{s.prefix + name, errors.New("the server has not confirmed the deletion, and the object still exists")}
	default:
		return err
	}
}

// deletion is the state of the attempts to delete one batch.
type deletion struct {
	store          *Store
	remaining      []minio.ObjectInfo
	permanentError error
	// isConfirmed has the keys whose deletion the server has confirmed.
	isConfirmed map[string]bool
}

// deleteRemaining sends one request. It keeps the keys with a transient error in d.remaining, and returns the first of those errors.
func (d *deletion) deleteRemaining(ctx context.Context) (transientError error) {
	results, err := d.store.client.RemoveObjectsWithIter(ctx, d.store.bucket, slices.Values(d.remaining), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	var failed []minio.ObjectInfo
	for result := range results {
		switch response := minio.ToErrorResponse(result.Err); {
		case result.Err == nil || response.Code == minio.NoSuchKey:
			d.isConfirmed[result.ObjectName] = true
		case response.Code == "" || response.StatusCode != 0: // The whole request has failed.
			return result.Err
		case isTransient(result.Err):
			failed = append(failed, minio.ObjectInfo{Key: result.ObjectName})
			transientError = cmp.Or[error](transientError, keyError{result.ObjectName, result.Err})
		default:
			d.permanentError = cmp.Or[error](d.permanentError, keyError{result.ObjectName, result.Err})
		}
	}
	d.remaining = failed
	return cmp.Or(ctx.Err(), transientError) // The library yields nothing when ctx is done.
}
