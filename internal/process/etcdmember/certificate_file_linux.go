package etcdmember

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// publishCertificate returns the path of a file in memory that has the last valid certificate and key of identity, until ctx ends.
// etcd accepts only files, and reads them for each connection that it opens, however far a renewal has come.
func publishCertificate(ctx context.Context, identity *security.Identity) (path string, _ error) {
	descriptor, err := unix.MemfdCreate("certificate", unix.MFD_CLOEXEC)
	if err != nil {
		return "", fmt.Errorf("create a file for etcd's certificate: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "certificate")
	var published []byte
	// A handshake that reads a half-written file fails, and etcd repeats it.
	update := func() error {
		content, err := identity.EncodeKeyPair()
		if err != nil || bytes.Equal(content, published) {
			return err
		}
		if _, err := file.WriteAt(content, 0); err != nil {
			return err
		}
		published = content
		return file.Truncate(int64(len(content)))
	}
	if err := update(); err != nil {
		_ = file.Close()
		return "", fmt.Errorf("write etcd's certificate: %w", err)
	}
	go func() {
		defer file.Close()
		task.System.Repeat(ctx, security.ReloadInterval/4, func() {
			if err := update(); err != nil {
				slog.Error("cannot pass the renewed certificate to etcd", "error", err)
			}
		})
	}()
	path = fmt.Sprintf("/proc/self/fd/%d", descriptor)
	_, err = os.Stat(path)
	return path, err
}
