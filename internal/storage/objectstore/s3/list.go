package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// errRepeatedKeys is transient, because another attempt continues by the last key instead of a token.
var errRepeatedKeys = errors.New("the listing does not advance: the server repeats its keys")

// listing is the state of one List. It yields each key once, whatever the order and the overlap of the pages.
type listing struct {
	store *Store
	yield func(objectstore.ObjectInfo, error) bool
	// options.StartAfter is the last key so far, unless isUnordered.
	options     minio.ListObjectsOptions
	isUnordered bool
	// isYielded has the first half of the SHA-256 digest of each key so far.
	isYielded map[[sha256.Size / 2]byte]bool
	// timer limits each page with its retries, and excludes the time spent in yield.
	timer      *time.Timer
	isFinished bool
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		l := listing{store: s, yield: yield, isYielded: map[[sha256.Size / 2]byte]bool{}}
		l.options = minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, FetchOwner: new(false)}
		l.timer = time.AfterFunc(s.computeTimeLimit(0), func() { cancel(context.DeadlineExceeded) })
		defer l.timer.Stop()
		for !l.isFinished {
			if err := s.runWithRetries(ctx, func(bool) error { return l.resume(ctx) }); err != nil {
				yield(objectstore.ObjectInfo{}, fmt.Errorf("list objects with prefix %q in bucket %q: %w", l.options.Prefix, s.bucket, err))
				return
			}
		}
	}
}

// resume returns no transient error once it has advanced, so that each page gets all attempts.
func (l *listing) resume(ctx context.Context) error {
	hasAdvanced, repeatedCount := false, 0
	for object := range l.store.client.ListObjectsIter(ctx, l.store.bucket, l.options) {
		digest := sha256.Sum256([]byte(object.Key))
		key := [sha256.Size / 2]byte(digest[:])
		switch {
		case object.Err != nil:
		case !strings.HasPrefix(object.Key, l.options.Prefix):
			return fmt.Errorf("the server ignores the prefix: it lists the key %q", object.Key)
		case !l.isYielded[key]:
			l.isYielded[key], hasAdvanced, repeatedCount = true, true, 0
			if l.isFinished = !l.yieldObject(object); l.isFinished {
				return nil
			}
			continue
		case repeatedCount < len(l.isYielded): // A longer run of known keys has a cycle.
			repeatedCount++
			continue
		}
		err := cmp.Or(object.Err, errRepeatedKeys)
		if hasAdvanced && isTransient(err) {
			return nil
		}
		return cmp.Or(context.Cause(ctx), err)
	}
	l.isFinished = true
	return context.Cause(ctx) // The library ends a listing without an error when ctx is done.
}

// yieldObject reports whether the caller accepts further objects.
func (l *listing) yieldObject(object minio.ObjectInfo) bool {
	l.timer.Stop()
	defer l.timer.Reset(l.store.computeTimeLimit(0))
	// Without an order, the keys after the last one are not the remaining ones, so another attempt lists all keys.
	l.isUnordered = l.isUnordered || object.Key < l.options.StartAfter
	if l.options.StartAfter = object.Key; l.isUnordered {
		l.options.StartAfter = ""
	}
	// Consoles represent a directory as an empty object whose key ends with "/".
	return strings.HasSuffix(object.Key, "/") ||
		l.yield(objectstore.ObjectInfo{Name: strings.TrimPrefix(object.Key, l.store.prefix), Size: object.Size}, nil)
}
