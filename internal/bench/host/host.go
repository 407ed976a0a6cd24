// Package host wraps the operating system facilities that a benchmark needs:
// precise timers, CPU affinity, the page cache and directory sizes.
package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ReserveCores confines this process to all but count of its cores, and returns
// the command prefix that confines another process to those. It returns nil if
// this process has no more than count cores.
func ReserveCores(count int) (commandPrefix []string, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("list cores: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, fmt.Errorf("list cores: %w", err)
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	if len(cores) <= count {
		return nil, nil
	}
	command := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores[count:], ","), strconv.Itoa(self.PID))
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("run %s: %w: %s", command, err, output)
	}
	return []string{command.Path, "--cpu-list", strings.Join(cores[:count], ",")}, nil
}

// visitFiles calls visit for each regular file under directory, and ignores
// files that are deleted meanwhile.
func visitFiles(directory string, visit func(path string, entry fs.DirEntry) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = visit(path, entry)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// SumFileSizes returns the total size of the files under directory whose path contains substring.
func SumFileSizes(directory, substring string) (totalBytes int64, err error) {
	err = visitFiles(directory, func(path string, entry fs.DirEntry) error {
		if !strings.Contains(path, substring) {
			return nil
		}
		info, err := entry.Info()
		if err == nil {
			totalBytes += info.Size()
		}
		return err
	})
	return totalBytes, err
}

// EvictPageCache removes the clean pages of the files under directory from the page cache.
func EvictPageCache(directory string) error {
	return visitFiles(directory, func(path string, _ fs.DirEntry) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return evictFile(file)
	})
}
