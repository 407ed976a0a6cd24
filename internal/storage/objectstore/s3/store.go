// Package s3 is an object store on the S3 API. The server must provide
// read-after-write consistency, as Amazon S3 does.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// maxAttempts bounds the library's retries of network errors, throttling and server errors. A flush
	// needs thousands of requests. If 30% of attempts are throttled, one request in 200 million fails.
	maxAttempts = 16
	// The delay after an attempt is random, up to a limit that doubles from initialBackoff to maxBackoff.
	initialBackoff = 20 * time.Millisecond
	maxBackoff     = 500 * time.Millisecond
	// maxTimeoutCount is the number of attempts that can time out within the time limit of a request.
	maxTimeoutCount = 4
	// minBytesPerSecond is the slowest transfer that does not time out.
	minBytesPerSecond = 1 << 20
	// maxDeleteCount is the limit of one DeleteObjects request.
	maxDeleteCount = 1000
	// A read is hedged after timeout/hedgeTimeoutDivisor at the latest.
	hedgeTimeoutDivisor = 10
)

// The library has no back-off setting for one client.
func init() { minio.DefaultRetryUnit, minio.DefaultRetryCap = initialBackoff, maxBackoff }

// errInterrupted marks a response whose body ended early, which the library does not retry.
var errInterrupted = errors.New("response body is incomplete")

// Store implements objectstore.Store.
type Store struct {
	client minio.Core
	bucket string
	prefix string // Empty, or ends with "/".
	// timeout bounds the wait for a connection, and for the headers of a response.
	timeout time.Duration
	hedger  *hedger
}

// computeTimeLimit returns the limit of one request of byteCount bytes, with its retries.
func (s *Store) computeTimeLimit(byteCount int) time.Duration {
	transferTime := time.Duration(byteCount/minBytesPerSecond) * time.Second
	return maxTimeoutCount*(s.timeout+min(s.timeout, maxBackoff)) + transferTime
}

// Put implements objectstore.Store. It sends one PutObject request, which Amazon
// S3 limits to 5 GB. A multipart upload would leave invisible parts after a crash.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	if err := objectstore.ValidateName(name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.computeTimeLimit(len(data)))
	defer cancel()
	// The server verifies the digest. That also covers an abandoned attempt, which
	// net/http can continue to send while the caller reuses data.
	digest := md5.Sum(data)
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(digest[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
	if err != nil {
		return fmt.Errorf("put object %q of %d bytes in bucket %q: %w", s.prefix+name, len(data), s.bucket, err)
	}
	return nil
}

// ReadAt implements objectstore.Store. A slow read is hedged, so that one
// stalled request or dead connection does not cost a query the whole timeout.
func (s *Store) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := cmp.Or(objectstore.ValidateName(name), objectstore.ValidateRead(name, offset, length, math.MaxInt64)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.computeTimeLimit(length))
	defer cancel()
	data, err := s.hedger.runRead(ctx, length, func(ctx context.Context) ([]byte, error) {
		return s.readWithRetries(ctx, s.prefix+name, offset, length)
	})
	if err != nil {
		return nil, fmt.Errorf("read object %q in bucket %q: offset=%d length=%d: %w", s.prefix+name, s.bucket, offset, length, err)
	}
	return data, nil
}

func (s *Store) readWithRetries(ctx context.Context, key string, offset int64, length int) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		data, err := s.readRange(ctx, key, offset, length)
		if !errors.Is(err, errInterrupted) || attempt == maxAttempts || ctx.Err() != nil {
			return data, err
		}
	}
}

func (s *Store) readRange(ctx context.Context, key string, offset int64, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, err
	}
	body, info, header, err := s.client.GetObject(ctx, s.bucket, key, options)
	switch response := minio.ToErrorResponse(err); {
	case response.StatusCode == http.StatusNotFound && response.XMLName.Local == "":
		// The library reports NoSuchKey for any such response, also that of a proxy.
		return nil, errors.New("status 404 without an S3 error document: check the endpoint and its proxies")
	case response.Code == minio.NoSuchKey:
		return nil, objectstore.ErrNotFound
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, objectstore.ErrOutOfRange
	case err != nil:
		return nil, err
	}
	defer body.Close()
	// S3 shortens a range that ends after the object. A proxy may ignore the range.
	if info.Size >= 0 && info.Size < int64(length) {
		return nil, objectstore.ErrOutOfRange
	}
	if actual := header.Get("Content-Range"); offset > 0 && !strings.HasPrefix(actual, fmt.Sprintf("bytes %d-", offset)) {
		return nil, fmt.Errorf("the server ignored the byte range: Content-Range=%q", actual)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("%w: %w", errInterrupted, err)
	}
	return data, nil
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		// The limit applies to each page, and excludes the time spent in yield.
		pageLimit := s.computeTimeLimit(0)
		timer := time.AfterFunc(pageLimit, func() { cancel(context.DeadlineExceeded) })
		defer timer.Stop()
		var err error
		options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, FetchOwner: new(false)}
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			timer.Stop()
			if err = object.Err; err != nil {
				break
			}
			// Consoles represent a directory as an empty object whose key ends with "/".
			if !strings.HasSuffix(object.Key, "/") && !yield(objectstore.ObjectInfo{Name: strings.TrimPrefix(object.Key, s.prefix), Size: object.Size}, nil) {
				return
			}
			timer.Reset(pageLimit)
		}
		// The library ends a listing without an error when ctx is done.
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			yield(objectstore.ObjectInfo{}, fmt.Errorf("list objects with prefix %q in bucket %q: %w", options.Prefix, s.bucket, err))
		}
	}
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, maxDeleteCount) {
		if err := s.deleteBatch(ctx, batch); err != nil {
			return fmt.Errorf("delete %d objects in bucket %q: %w", len(batch), s.bucket, err)
		}
	}
	return nil
}

func (s *Store) deleteBatch(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := objectstore.ValidateName(name); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.computeTimeLimit(0))
	defer cancel()
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, func(yield func(minio.ObjectInfo) bool) {
		for _, name := range names {
			if !yield(minio.ObjectInfo{Key: s.prefix + name}) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	// A response with status 200 can report a failure for each key.
	for result := range results {
		if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
			return fmt.Errorf("object %q: %w", result.ObjectName, result.Err)
		}
	}
	return ctx.Err() // The library yields nothing when ctx is done.
}
