package s3

import (
	"context"
	"io"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// maxSlowReads keeps the responses on a narrow link from delaying each other's headers beyond the timeout.
const maxSlowReads = 64

// progressReader reports what it reads from body to progress, unless that is nil.
type progressReader struct{ body, progress io.Reader }

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.body.Read(buffer)
	if r.progress != nil && byteCount > 0 {
		_, _ = r.progress.Read(buffer[:byteCount])
	}
	return byteCount, err
}

// progressTimer restarts at each Read, which reports transferred bytes, as for minio.PutObjectOptions.Progress.
type progressTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

func (p progressTimer) Read(sent []byte) (int, error) {
	p.timer.Reset(p.timeout)
	return len(sent), nil
}

// withTransferTimeout returns the context of a transfer, and the receiver of its progress, which may be nil.
func withTransferTimeout(ctx context.Context, timeout time.Duration) (context.Context, io.Reader, context.CancelFunc) {
	if !objectstore.AllowsSlowTransfers(ctx) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		return ctx, nil, cancel
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, progressTimer{timer, timeout}, func() {
		timer.Stop()
		cancel(nil)
	}
}
