//go:build !linux

package localcluster

import "syscall"

// The parent-death signal and the adoption of processes need Linux.

func killOnParentExit(*syscall.SysProcAttr) {}

func findProcess(Process) int { return 0 }

func hasCommandLine(int, Process) bool { return false }
