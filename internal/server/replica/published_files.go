package replica

import (
	"strings"

	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// SyncPublishedFiles must precede New, because the files of directory can be only in the page cache if an operator has just copied them.
// It omits the log, which the recovery syncs itself.
func SyncPublishedFiles(directory vfs.FS) error {
	return directory.SyncFiles(func(name string) bool {
		return !sharedlog.IsLogFile(name) && !strings.HasSuffix(name, vfs.TemporarySuffix)
	})
}
