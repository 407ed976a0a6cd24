package vfs_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func listOpenFunctions(t *testing.T) []func() (vfs.FS, error) {
	path := filepath.Join(t.TempDir(), "new", "journal")
	return []func() (vfs.FS, error){func() (vfs.FS, error) { return vfs.OpenDirectory(path) }, memfs.New().Open}
}

func TestSecondOpenFailsUntilFirstIsClosed(t *testing.T) {
	for _, open := range listOpenFunctions(t) {
		for range 2 {
			directory, err := open()
			if err != nil {
				t.Fatal(err)
			}
			if _, actual := open(); !errors.Is(actual, vfs.ErrLocked) {
				t.Fatalf("the second open returned %v, expected ErrLocked", actual)
			}
			if freeBytes, err := directory.FreeBytes(); freeBytes <= 0 || err != nil {
				t.Fatalf("FreeBytes returned %d and %v, expected a positive size", freeBytes, err)
			}
			directory.Close()
		}
	}
}

func TestMemoryDiskBehavesLikeRealDirectory(t *testing.T) {
	var traces [][]string
	for _, open := range listOpenFunctions(t) {
		directory, err := open()
		if err != nil {
			t.Fatal(err)
		}
		defer directory.Close()
		traces = append(traces, traceRandomOperations(t, directory))
	}
	for index, expected := range traces[0] {
		if actual := traces[1][index]; actual != expected {
			t.Fatalf("step %d: memfs returned %s, expected %s", index, actual, expected)
		}
	}
}

// traceRandomOperations returns the results of a fixed pseudorandom sequence of operations.
func traceRandomOperations(t *testing.T, directory vfs.FS) (trace []string) {
	random := rand.New(rand.NewPCG(1, 2))
	record := func(result any, err error) {
		kind := slices.IndexFunc([]error{nil, fs.ErrNotExist, io.EOF}, func(expected error) bool { return errors.Is(err, expected) })
		if kind < 0 {
			t.Fatalf("step %d failed: %v", len(trace), err)
		}
		trace = append(trace, fmt.Sprintf("%v with error kind %d", result, kind))
	}
	file, err := directory.Create("first")
	record(nil, err)
	for range 1500 {
		name, offset, data := fmt.Sprint(random.IntN(4)), random.Int64N(40), fmt.Append(nil, random.Uint32())
		switch kind := random.IntN(11); kind {
		case 0, 1:
			opened, err := []func(string) (vfs.File, error){directory.Create, directory.Open}[kind](name)
			if record(nil, err); err == nil {
				record(nil, file.Close())
				file = opened
			}
		case 2:
			record(nil, directory.Remove(name))
		case 3:
			record(nil, directory.Rename(name, fmt.Sprint(random.IntN(4))))
		case 4:
			record(directory.List())
		case 5:
			record(nil, errors.Join(vfs.Publish(directory, name, data), directory.SyncDirectory(), file.Sync()))
		case 6:
			record(vfs.ReadFile(directory, name))
		case 7:
			readCount, err := file.ReadAt(data, offset)
			record(data[:readCount], err)
		case 8:
			record(file.Size())
		default:
			record(file.WriteAt(data, offset))
		}
	}
	record(nil, file.Close())
	return trace
}
