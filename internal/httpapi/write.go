package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/httpreply"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxBodyBytes applies before and after decompression.
	maxBodyBytes           = 64 << 20
	maxConcurrentBodyBytes = 4 * maxBodyBytes
	// A body of unknown size is first counted as smallBodyBytes.
	smallBodyBytes = 1 << 20
	receiveTimeout = time.Minute
)

func (a *api) handleWrite(response http.ResponseWriter, request *http.Request) error {
	pointCount, err := a.writeBody(response, request, parseWriteRequest)
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, map[string]int{"point_count": pointCount})
	}
	return err
}

// writeBody parses the whole body before it stores anything, and returns when
// every point is durable.
func (a *api) writeBody(response http.ResponseWriter, request *http.Request, parse func([]byte) ([]client.Run, error)) (pointCount int, err error) {
	ctx, cancel := context.WithTimeout(request.Context(), receiveTimeout+queueTimeout+writeTimeout)
	defer cancel()
	ack, err := func() (*client.Ack, error) {
		body, reservedBytes, err := a.readBody(response, request)
		defer a.bodyBytes.Release(reservedBytes)
		if err != nil {
			return nil, err
		}
		runs, err := parse(body)
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			pointCount += len(run.Points.Times)
		}
		ctx, cancel := context.WithTimeout(ctx, queueTimeout)
		defer cancel()
		return a.writer.Write(ctx, runs...)
	}()
	if err != nil {
		return 0, err
	}
	return pointCount, ack.Wait(ctx)
}

// readBody also returns the amount that it acquired of bodyBytes, even if it fails.
func (a *api) readBody(response http.ResponseWriter, request *http.Request) (body []byte, reservedBytes int64, err error) {
	errTooLarge := series.Errorf(series.CodeTooLarge, "the body exceeds the limit of %d bytes; split the request", maxBodyBytes)
	if request.ContentLength > maxBodyBytes {
		return nil, 0, errTooLarge
	}
	controller := http.NewResponseController(response)
	_ = controller.SetReadDeadline(time.Now().Add(receiveTimeout))
	defer controller.SetReadDeadline(time.Time{}) //nolint:errcheck // Without deadlines, there is none to clear.

	var input io.Reader = http.MaxBytesReader(response, request.Body, maxBodyBytes)
	limits := []int64{smallBodyBytes, maxBodyBytes}
	switch encoding := request.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		if request.ContentLength >= 0 {
			limits = []int64{request.ContentLength}
		}
	case "gzip":
		if input, err = gzip.NewReader(input); err != nil {
			return nil, 0, series.Errorf(series.CodeInvalid, "read the gzip header: %v", err)
		}
	default:
		return nil, 0, series.Errorf(series.CodeInvalid, "Content-Encoding is %.32q, expected gzip or none", encoding)
	}
	var buffer bytes.Buffer
	for _, limit := range limits {
		if err := acquire(request.Context(), a.bodyBytes, limit-reservedBytes, "memory for request bodies"); err != nil {
			return nil, reservedBytes, err
		}
		reservedBytes = limit
		buffer.Grow(int(max(request.ContentLength, 0)) + bytes.MinRead)
		_, err := buffer.ReadFrom(io.LimitReader(input, limit+1-int64(buffer.Len())))
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			break
		} else if err != nil {
			return nil, reservedBytes, series.Errorf(series.CodeInvalid, "read the body: %v", err)
		}
		if int64(buffer.Len()) <= limit {
			return buffer.Bytes(), reservedBytes, nil
		}
	}
	return nil, reservedBytes, errTooLarge
}
