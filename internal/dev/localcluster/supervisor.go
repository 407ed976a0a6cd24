package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	restartDelay = time.Second
	pollInterval = 100 * time.Millisecond
)

// supervisor runs one server process. Another program may start the same
// command line while the process is down. The supervisor then adopts that
// process and starts no second one.
type supervisor struct {
	description Process
	groupID     uint32 // If not 0, the Unix group of the process.
	onChange    func()
	// The variables of the calling process override defaultEnvironment.
	defaultEnvironment []string

	mutex    sync.Mutex
	current  *incarnation // nil while the process is down.
	exitedAt time.Time
	exitErr  error
	held     bool // The process was ended on request, and stays down until start.
}

// incarnation is one operating system process.
type incarnation struct {
	process *os.Process
	exited  chan struct{}
}

func (s *supervisor) describe() Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	description := s.description
	if s.current != nil {
		description.PID = s.current.process.Pid
	}
	return description
}

// start starts the process unless it is running.
func (s *supervisor) start() error {
	defer s.onChange()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held = false
	if s.current != nil || s.adoptLocked() {
		return nil
	}
	return s.spawnLocked()
}

// reconcile adopts the process if another program started it, and otherwise
// restarts it if restart is true and restartDelay has passed since it exited.
func (s *supervisor) reconcile(restart bool) (changed bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.current != nil || s.held:
		return false, nil
	case s.adoptLocked():
		return true, nil
	case !restart || time.Since(s.exitedAt) < restartDelay:
		return false, nil
	}
	s.exitedAt = time.Now()
	err = s.spawnLocked()
	return err == nil, err
}

func (s *supervisor) spawnLocked() error {
	logFile, err := os.OpenFile(s.description.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("start %s: %w", s.description.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(s.description.Args[0], s.description.Args[1:]...)
	command.Env = slices.Concat(s.defaultEnvironment, listInheritedEnvironment())
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes(s.groupID)

	started, child := make(chan error), &incarnation{exited: make(chan struct{})}
	go func() {
		// The parent-death signal is sent when the thread that forked exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			s.recordExit(child, command.Wait())
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", s.description.Name, err)
	}
	child.process, s.current = command.Process, child
	return nil
}

func (s *supervisor) adoptLocked() bool {
	pid := findProcess(s.description)
	if pid == 0 {
		return false
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return false
	}
	adopted := &incarnation{process: process, exited: make(chan struct{})}
	s.current = adopted
	go func() {
		for hasCommandLine(pid, s.description) {
			time.Sleep(pollInterval)
		}
		s.recordExit(adopted, nil)
	}()
	return true
}

func (s *supervisor) recordExit(exited *incarnation, err error) {
	s.mutex.Lock()
	s.current, s.exitedAt, s.exitErr = nil, time.Now(), err
	s.mutex.Unlock()
	s.onChange()
	close(exited.exited)
}

// checkExit returns an error if the process is down although nobody requested it.
func (s *supervisor) checkExit() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil || s.held {
		return nil
	}
	cause := "exit status 0"
	if s.exitErr != nil {
		cause = s.exitErr.Error()
	}
	return fmt.Errorf("%s exited (%s); %s ends with:\n%s", s.description.Name, cause, s.description.LogFile, s.description.ReadLogTail())
}

func (s *supervisor) signal(signal syscall.Signal) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil {
		return fmt.Errorf("send %q to %s: %w", signal, s.description.Name, os.ErrProcessDone)
	}
	return s.current.process.Signal(signal)
}

// stop sends signal, then SIGKILL after timeout, and returns when the process has exited.
func (s *supervisor) stop(signal syscall.Signal, timeout time.Duration) error {
	s.mutex.Lock()
	running := s.current
	s.held = true
	s.mutex.Unlock()
	if running == nil {
		return nil
	}
	if err := running.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %q to %s: %w", signal, s.description.Name, err)
	}
	_ = running.process.Signal(resumeSignal) // A paused process cannot handle SIGTERM.
	escalation := time.AfterFunc(timeout, func() { _ = running.process.Kill() })
	defer escalation.Stop()
	<-running.exited
	return nil
}

// ReadLogTail returns the end of the process's log.
func (p Process) ReadLogTail() string {
	const tailBytes = 2 << 10
	content, err := os.ReadFile(p.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-tailBytes):])
}
