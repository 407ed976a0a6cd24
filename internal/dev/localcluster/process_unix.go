//go:build unix

package localcluster

import (
	"os"
	"syscall"
)

const (
	pauseSignal  = syscall.SIGSTOP
	resumeSignal = syscall.SIGCONT
)

// newProcessAttributes returns the attributes of a server that runs with groupID, unless that is 0.
func newProcessAttributes(groupID uint32) *syscall.SysProcAttr {
	// A separate process group keeps a terminal's Ctrl-C from stopping the roles out of order.
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if groupID != 0 {
		attributes.Credential = &syscall.Credential{Uid: uint32(os.Geteuid()), Gid: groupID, NoSetGroups: true}
	}
	killOnParentExit(attributes)
	return attributes
}
