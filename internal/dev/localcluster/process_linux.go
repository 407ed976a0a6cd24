package localcluster

import (
	"net"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

func killOnParentExit(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// findProcess returns the ID of the process that runs description.Args and
// listens on its address, or 0.
func findProcess(description Process) int {
	connection, err := net.DialTimeout("tcp", description.Address(), pollInterval)
	if err != nil {
		return 0
	}
	connection.Close()
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if hasCommandLine(process.PID, description) {
			return process.PID
		}
	}
	return 0
}

// hasCommandLine reports whether process pid runs description.Args. It ignores
// the command prefix and the path of the binary.
func hasCommandLine(pid int, description Process) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	actual, _ := process.CmdLine()
	expected := description.Args[slices.Index(description.Args, string(description.Role)):]
	return len(actual) > 0 && slices.Equal(actual[1:], expected)
}
