package localcluster

import "syscall"

// No server runs on Windows. It has no such signals, and os.Process.Signal refuses these.
const (
	pauseSignal  = syscall.Signal(-1)
	resumeSignal = syscall.Signal(-1)
)

func newProcessAttributes(uint32) *syscall.SysProcAttr { return nil }
