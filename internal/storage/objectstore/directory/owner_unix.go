//go:build unix

package directory

import (
	"os"
	"path"
	"syscall"
)

// inheritOwner gives what root has created for the object name to the owner of the nearest directory of another user.
// The servers could otherwise not read what a command in a root shell stores. It ignores errors, because
// a root without the privilege to change owners cannot write to the servers' directories either.
func (s *Store) inheritOwner(name string, file *os.File) {
	if os.Geteuid() != 0 {
		return
	}
	var rootDirectories []string
	for name != "." {
		name = path.Dir(name)
		var status syscall.Stat_t
		if syscall.Stat(s.resolvePath(name), &status) != nil || status.Uid == 0 {
			rootDirectories = append(rootDirectories, s.resolvePath(name))
			continue
		}
		_ = file.Chown(int(status.Uid), int(status.Gid))
		for _, directory := range rootDirectories {
			_ = os.Lchown(directory, int(status.Uid), int(status.Gid))
		}
		return
	}
}
