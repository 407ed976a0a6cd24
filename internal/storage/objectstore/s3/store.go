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
	"math"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// maxTimeoutCount is the number of attempts that can time out within the time limit of a request.
	maxTimeoutCount = 4
	// minBytesPerSecond is the slowest transfer that does not time out.
	minBytesPerSecond = 1 << 20
	// A read is hedged after timeout/hedgeTimeoutDivisor at the latest.
	hedgeTimeoutDivisor = 10
	// maxDeniedPuts exceeds 1, because MinIO denies a put that overlaps the deletion of the last object with the same parent.
	maxDeniedPuts = 4
)

// Store implements objectstore.Store.
type Store struct {
	client minio.Core
	bucket string
	prefix string // Empty, or ends with "/".
	// timeout bounds the wait for a connection, and for the headers of a response.
	timeout time.Duration
	hedger  *hedger
	retries *retry.Budget
	// slowReads has an element for each running read with objectstore.WithSlowTransfers.
	slowReads chan struct{}
}

// computeTimeLimit returns the limit of one request of byteCount bytes, with its retries.
func (s *Store) computeTimeLimit(byteCount int) time.Duration {
	transferTime := time.Duration(byteCount/minBytesPerSecond) * time.Second
	return maxTimeoutCount*(s.timeout+min(s.timeout, failureBackoff.Max)) + transferTime
}

// Put implements objectstore.Store. It sends one PutObject request, which Amazon
// S3 limits to 5 GB. A multipart upload would leave invisible parts after a crash.
func (s *Store) Put(ctx context.Context, name string, data []byte) error {
	return s.putObject(ctx, name, data, minio.PutObjectOptions{})
}

// PutIfAbsent implements objectstore.Store, with the header "If-None-Match: *".
func (s *Store) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := s.putObject(ctx, name, data, options)
	switch response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode {
	case http.StatusPreconditionFailed:
		return fmt.Errorf("%w: %w", objectstore.ErrExists, err)
	case http.StatusNotImplemented:
		return fmt.Errorf("%w: it refuses the header \"If-None-Match: *\": %w", objectstore.ErrNoConditionalPut, err)
	case http.StatusBadRequest, http.StatusForbidden:
		if !isTransient(err) {
			return fmt.Errorf("%w: %w", objectstore.ErrDenied, err)
		}
	}
	return err
}

func (s *Store) putObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	if err := objectstore.ValidateName(name); err != nil {
		return err
	}
	ctx, progress, cancel := withTransferTimeout(ctx, s.computeTimeLimit(len(data)))
	defer cancel()
	// The server verifies the digest. That also covers an abandoned attempt, which
	// net/http can continue to send while the caller reuses data.
	digest := md5.Sum(data)
	options.DisableContentSha256, options.Progress = true, progress
	err := s.runWithRetries(ctx, func(bool) (err error) {
		for range maxDeniedPuts {
			_, err = s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)),
				base64.StdEncoding.EncodeToString(digest[:]), "", options)
			if minio.ToErrorResponse(err).Code != minio.AccessDenied {
				break
			}
		}
		return err
	})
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
	isSlow := objectstore.AllowsSlowTransfers(ctx)
	if isSlow {
		select {
		case s.slowReads <- struct{}{}:
			defer func() { <-s.slowReads }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	ctx, progress, cancel := withTransferTimeout(ctx, s.computeTimeLimit(length))
	defer cancel()
	read := func(ctx context.Context) ([]byte, error) {
		return s.readRange(ctx, s.prefix+name, offset, length, progress)
	}
	var data []byte
	err := s.runWithRetries(ctx, func(isRetry bool) (err error) {
		if isSlow { // A hedged request would share the same link.
			data, err = read(ctx)
			return err
		}
		data, err = s.hedger.runRead(ctx, objectstore.IsHighPriority(ctx) && !isRetry, length, read)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read object %q in bucket %q: offset=%d length=%d: %w", s.prefix+name, s.bucket, offset, length, err)
	}
	return data, nil
}

func (s *Store) readRange(ctx context.Context, key string, offset int64, length int, progress io.Reader) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, key, options)
	switch response := minio.ToErrorResponse(err); {
	case response.XMLName.Local == "" && (response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusRequestedRangeNotSatisfiable):
		// A proxy can send either status, and the library reports NoSuchKey for any 404.
		return nil, fmt.Errorf("status %d without an S3 error document: check the endpoint and its proxies", response.StatusCode)
	case response.Code == minio.NoSuchKey:
		return nil, objectstore.ErrNotFound
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, objectstore.ErrOutOfRange
	case err != nil:
		return nil, err
	}
	defer body.Close()
	// S3 shortens a range that ends after the object.
	if info.Size >= 0 && info.Size < int64(length) {
		return nil, objectstore.ErrOutOfRange
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(progressReader{body, progress}, data); err != nil {
		return nil, fmt.Errorf("%w: %w", errInterrupted, err)
	}
	return data, nil
}
