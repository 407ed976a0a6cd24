package etcdmember

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// readFileIdentity returns the inode number and the creation time of a file. A rename keeps both, and no copy has both.
// The time is zero on a file system that does not store it.
func readFileIdentity(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = unix.StatxTimestamp{}
	}
	return fmt.Sprintf("%d@%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}
