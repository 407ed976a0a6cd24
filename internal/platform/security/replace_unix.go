//go:build unix

package security

import (
	"io/fs"
	"syscall"

	"github.com/google/renameio/v2"
)

// writeFileAtomically keeps the mode and the owner of an existing file. The servers could otherwise not read a private file that root replaces.
func writeFileAtomically(path string, content []byte, mode fs.FileMode) error {
	pending, err := renameio.NewPendingFile(path, renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // It only removes a temporary file.
	var replaced syscall.Stat_t
	if syscall.Lstat(path, &replaced) == nil && pending.Chown(int(replaced.Uid), int(replaced.Gid)) != nil {
		_ = pending.Chown(-1, int(replaced.Gid)) // Another user than root can only keep a group of which it is a member.
	}
	if _, err := pending.Write(content); err != nil {
		return err
	}
	return pending.CloseAtomicallyReplace()
}
