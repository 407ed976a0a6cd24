package sharedlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

const testAlignment = 4096

// directDirectory creates files that claim to have direct I/O.
type directDirectory struct{ vfs.FS }

type directFile struct{ vfs.File }

func (d directDirectory) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	return directFile{file}, err
}

func (directFile) BypassCache() int { return testAlignment }

func TestSmallDirectWritesRarelyExtendTheFile(t *testing.T) {
	const fileBytes = 3 * extensionBytes / 2
	disk := memfs.New()
	log, _ := openLog(t, disk, fileBytes)
	log.directory = directDirectory{log.directory}
	var expected []uint64
	sizes := map[int64]bool{}
	for id := uint64(1); id <= fileBytes/testAlignment; id++ {
		appendIDs(t, log, id)
		expected = append(expected, id)
		sizes[log.SizeBytes()] = true
	}
	require.Equal(t, map[int64]bool{testAlignment + extensionBytes: true, fileBytes: true}, sizes)
	reopened, actual := openLog(t, disk, fileBytes)
	require.Equal(t, expected, actual)
	require.EqualValues(t, fileBytes, reopened.SizeBytes())
}
