package cpupool

import "github.com/prometheus/procfs"

// Usage has shares of the time of the CPUs that this process may use, from 0 to 1.
type Usage struct {
	IdleShare float64
	// StolenShare is the part that the host of a virtual machine has withheld.
	StolenShare float64
}

// StartMeasurement returns a function for the usage since this call. Without /proc, all CPUs count as idle.
func StartMeasurement() func() Usage {
	start := readCPUTimes()
	return func() Usage {
		end := readCPUTimes()
		totalSeconds := end.totalSeconds - start.totalSeconds
		if totalSeconds <= 0 {
			return Usage{IdleShare: 1}
		}
		return Usage{(end.idleSeconds - start.idleSeconds) / totalSeconds, (end.stolenSeconds - start.stolenSeconds) / totalSeconds}
	}
}

type cpuTimes struct{ idleSeconds, stolenSeconds, totalSeconds float64 }

func readCPUTimes() (sum cpuTimes) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sum
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return sum
	}
	for _, number := range listAllowedCPUs() {
		cpu := stat.CPU[int64(number)]
		sum.idleSeconds += cpu.Idle + cpu.Iowait
		sum.stolenSeconds += cpu.Steal
		sum.totalSeconds += cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	return sum
}
