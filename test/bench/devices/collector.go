package devices

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/phasordb/phasordb/internal/platform/portblock"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// collectorProcess is one execution of `phasordb collect`.
type collectorProcess struct {
	command *exec.Cmd
	exited  chan struct{}
	// killedAt is zero unless the run has killed the process.
	startedAt, killedAt, exitedAt time.Time
}

// collector is a device file and a spool, which successive processes use. It has its own listener, so that
// the simulator can tell which process receives a frame.
type collector struct {
	arguments []string
	logPath   string
	listener  net.Listener
	current   atomic.Pointer[collectorProcess]
	processes []*collectorProcess
	// metricsPort keeps the address of the metrics reserved between two processes.
	metricsPort io.Closer
	getGauges   func(ctx context.Context) map[string]int64
}

func newCollector(signal *signal, options Options, index int) (*collector, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	var content strings.Builder
	for device := range signal.Count {
		fmt.Fprintf(&content, "[[device]]\nname = %q\nid_code = %d\naddress = \"tcp://%s\"\n", signal.getDeviceName(device), getIDCode(device), listener.Addr())
	}
	name := fmt.Sprintf("collector-%d", index)
	path := filepath.Join(options.Directory, name+".toml")
	if err := os.WriteFile(path, []byte(content.String()), 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	block, reservation, err := portblock.ReserveFree()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	metricsAddress := portblock.FormatAddress(block.GetPort(0))
	return &collector{
		arguments: append([]string{options.Binary, "collect", path, "--metrics-listen", metricsAddress}, options.ConnectionFlags...),
		logPath:   filepath.Join(options.LogDirectory, name+".log"), listener: listener, metricsPort: reservation,
		getGauges: func(ctx context.Context) map[string]int64 { return options.GetGauges(ctx, "http://"+metricsAddress) },
	}, nil
}

func (c *collector) start() error {
	log, err := os.OpenFile(c.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := &collectorProcess{command: exec.Command(c.arguments[0], c.arguments[1:]...), exited: make(chan struct{}), startedAt: time.Now()}
	process.command.Stdout, process.command.Stderr = log, log
	c.current.Store(process)
	if err := process.command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", process.command, err)
	}
	c.processes = append(c.processes, process)
	go func() {
		_ = process.command.Wait() // The callers read ProcessState.
		process.exitedAt = time.Now()
		close(process.exited)
	}()
	return nil
}

// waitUntilDrained waits until the cluster has acknowledged every frame in the collector's memory and spool.
func (c *collector) waitUntilDrained(ctx context.Context) error {
	for {
		gauges := c.getGauges(ctx)
		spoolBytes, isReported := gauges["phasordb_collect_spool_bytes"]
		backlogBytes := spoolBytes + gauges["phasordb_collect_memory_bytes"]
		if isReported && backlogBytes == 0 {
			return nil
		}
		if !task.System.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s has backlogBytes=%d isReported=%t: %w", c.current.Load().command, backlogBytes, isReported, ctx.Err())
		}
	}
}

// kill returns an error if the process had already exited.
func (p *collectorProcess) kill() error {
	p.killedAt = time.Now()
	err := p.command.Process.Kill()
	<-p.exited
	if err != nil {
		return fmt.Errorf("%s exited by itself: %s", p.command, p.command.ProcessState)
	}
	return nil
}

// terminate returns an error unless the process was running, and exits with status 0.
func (p *collectorProcess) terminate() error {
	err := p.command.Process.Signal(syscall.SIGTERM)
	<-p.exited
	if err != nil || !p.command.ProcessState.Success() {
		return fmt.Errorf("%s exited by itself or failed: %s", p.command, p.command.ProcessState)
	}
	return nil
}

// getMeanCores returns the CPU time of the exited processes over their running time.
func (c *collector) getMeanCores() float64 {
	var cpuTime, runningTime time.Duration
	for _, process := range c.processes {
		cpuTime += process.command.ProcessState.UserTime() + process.command.ProcessState.SystemTime()
		runningTime += process.exitedAt.Sub(process.startedAt)
	}
	return cpuTime.Seconds() / runningTime.Seconds()
}

func (c *collector) close() {
	c.listener.Close()
	defer c.metricsPort.Close()
	for _, process := range c.processes {
		_ = process.command.Process.Kill() // Most have exited.
		<-process.exited
	}
}
