//go:build !linux

package etcdmember

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/platform/security"
)

// publishCertificate needs Linux for a file in memory. A copy of the key must not reach a disk.
func publishCertificate(context.Context, *security.Identity) (path string, _ error) {
	return "", errors.ErrUnsupported
}
