package sharedlog

import (
	"fmt"
	"testing"

	"github.com/phasordb/phasordb/internal/vfs"
)

// BenchmarkGroupCommit makes 700 bytes of each of 64 journals durable.
func BenchmarkGroupCommit(b *testing.B) {
	const journalCount, recordBytes, extentBytes = 64, 700, 256 << 10
	directory, err := vfs.OpenDirectory(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer directory.Close()
	create := func(name string, size int) vfs.File {
		file, _ := directory.Create(name)
		_, _ = file.WriteAt(make([]byte, size), 0)
		_ = file.Sync()
		return file
	}
	shared, data := create("shared", journalCount*extentBytes), make([]byte, journalCount*recordBytes)
	var files []vfs.File
	for index := range journalCount {
		files = append(files, create(fmt.Sprint(index), extentBytes))
	}
	for name, commit := range map[string]func(offset int64){
		"log": func(offset int64) {
			_, _ = shared.WriteAt(data, offset*journalCount)
			_ = shared.Sync()
		},
		"extents": func(offset int64) {
			for index := range int64(journalCount) {
				_, _ = shared.WriteAt(data[:recordBytes], index*extentBytes+offset)
			}
			_ = shared.Sync()
		},
		"files": func(offset int64) {
			for _, file := range files {
				_, _ = file.WriteAt(data[:recordBytes], offset)
				_ = file.Sync()
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for count := int64(0); b.Loop(); count++ {
				commit(count % 300 * recordBytes)
			}
		})
	}
}
