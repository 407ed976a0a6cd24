package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const pauseTimeout = time.Minute

// runningThreadStatus matches the status file of a thread that is neither stopped nor dead.
var runningThreadStatus = regexp.MustCompile(`(?m)^State:\s+[RSD]`)

// PauseAndWait is Pause, but returns only when every thread has stopped. That needs the /proc of Linux.
func (c *Cluster) PauseAndWait(name string) error {
	process, err := c.Process(name)
	if err != nil {
		return err
	}
	if err := c.Pause(name); err != nil {
		return err
	}
	isRunning := func(statusPath string) bool {
		status, _ := os.ReadFile(statusPath) // The thread can have exited.
		return runningThreadStatus.Match(status)
	}
	for deadline := time.Now().Add(pauseTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", process.PID))
		if !slices.ContainsFunc(paths, isRunning) {
			return nil
		}
	}
	return fmt.Errorf("%s has not stopped within %v", name, pauseTimeout)
}

func (p Process) getCopyDirectory() string { return p.DataDirectory + ".copy" }

// CopyDisk saves the data directory of the running process name for RollBackDisk. The process is paused meanwhile.
func (c *Cluster) CopyDisk(name string) error {
	process, err := c.Process(name)
	if err != nil {
		return err
	}
	if err := c.PauseAndWait(name); err != nil {
		return err
	}
	err = os.CopyFS(process.getCopyDirectory(), os.DirFS(process.DataDirectory))
	return errors.Join(err, c.Resume(name))
}

// RollBackDisk kills the process name, and replaces its data directory with the result of CopyDisk.
func (c *Cluster) RollBackDisk(name string) error {
	process, err := c.Process(name)
	if err != nil {
		return err
	}
	if err := c.Wipe(name); err != nil {
		return err
	}
	return os.Rename(process.getCopyDirectory(), process.DataDirectory)
}
