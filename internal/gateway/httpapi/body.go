package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxBodyBytes applies before and after decompression.
	maxBodyBytes = 64 << 20
	// The buffer of a body of unknown size grows by bodyGrowthFactor.
	bodyGrowthFactor = 4
	receiveTimeout   = transport.BodyTimeout
)

func newBodySizeError() error {
	return series.Errorf(series.CodeTooLarge, "the body exceeds the limit of %d bytes; split the request", maxBodyBytes)
}

// readBody returns the decompressed body, whose memory it adds to the empty lease.
func readBody(response http.ResponseWriter, request *http.Request, lease *budget.Lease) ([]byte, error) {
	if request.ContentLength > maxBodyBytes {
		return nil, newBodySizeError()
	}
	encoding := request.Header.Get("Content-Encoding")
	if encoding != "" && encoding != "identity" && encoding != "gzip" {
		return nil, series.Errorf(series.CodeInvalid, "Content-Encoding is %.32q, expected gzip or none", encoding)
	}
	controller := http.NewResponseController(response)
	_ = controller.SetReadDeadline(time.Now().Add(receiveTimeout))
	body, err := collectBody(request.Context(), lease, int(request.ContentLength), func(buffer []byte) ([]byte, error) {
		lease.BeginTransfer()
		buffer, readError := fillBuffer(buffer, request.Body, lease.RecordTransfer)
		if err := lease.EndTransfer(); err != nil {
			return nil, err
		}
		if readError != nil { // The connection has failed or stalled, and a producer would discard the batch after a permanent error.
			return nil, series.Errorf(series.CodeUnavailable, "%s", series.AsError(readError).Message)
		}
		return buffer, nil
	})
	if err != nil {
		return nil, err // The deadline stays, because the server reads the rest of a body before it replies.
	}
	_ = controller.SetReadDeadline(time.Time{})
	if encoding != "gzip" {
		return body, nil
	}
	return decompressBody(request.Context(), lease, body)
}

func decompressBody(ctx context.Context, lease *budget.Lease, compressed []byte) ([]byte, error) {
	input, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, series.Errorf(series.CodeInvalid, "read the gzip header: %v", err)
	}
	return collectBody(ctx, lease, -1, func(buffer []byte) ([]byte, error) {
		err := confineWork(ctx, cap(buffer), func(ctx context.Context) (err error) {
			buffer, err = fillBuffer(buffer, input, func(int) { _ = admission.Yield(ctx) })
			return err
		})
		return buffer, err
	})
}

// collectBody enlarges a buffer until fill leaves space in it. announcedBytes is negative if the size is unknown.
func collectBody(ctx context.Context, lease *budget.Lease, announcedBytes int, fill func([]byte) ([]byte, error),
) (body []byte, err error) {
	for err == nil && len(body) == cap(body) {
		if len(body) > maxBodyBytes {
			return nil, newBodySizeError()
		}
		capacity := min(max(len(body)*bodyGrowthFactor, budget.MinBufferBytes), maxBodyBytes) + 1
		if len(body) <= announcedBytes {
			capacity = budget.SelectCapacity(len(body), announcedBytes+1)
		}
		if err := lease.Grow(ctx, int64(capacity-cap(body))); err != nil {
			return nil, err
		}
		err = confineWork(ctx, capacity, func(context.Context) error {
			body = budget.EnlargeBuffer(body, capacity)
			return nil
		})
		if err != nil {
			return nil, err
		}
		body, err = fill(body)
	}
	return body, err
}

// fillBuffer appends input to buffer until either ends.
func fillBuffer(buffer []byte, input io.Reader, afterRead func(byteCount int)) ([]byte, error) {
	for len(buffer) < cap(buffer) {
		count, err := input.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+count]
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, series.Errorf(series.CodeInvalid, "read the body: %v", err)
		}
		afterRead(count)
	}
	return buffer, nil
}
