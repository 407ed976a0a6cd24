package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/collector"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// Frames leave garbage, and each collection scans the state of all devices. An allocation that is never
// touched raises the heap goal, and so makes collections rarer. See journal/decisions/collector-cost.md.
const (
	garbageBytesPerDevice = 96 << 10
	maxGarbageBytes       = 192 << 20
)

type collectCommand struct {
	connectionFlags
	File           string        `arg:"" help:"A TOML file with one [[device]] table for each PMU or concentrator. SIGHUP reloads it."`
	Check          bool          `help:"Only validate the device file."`
	Name           string        `help:"The name of this collector in 'phasordb devices'. The default is HOST:SPOOL_DIR."`
	SpoolDir       string        `placeholder:"DIR" help:"The directory for frames that the cluster has not acknowledged. The default is FILE.spool."`
	SpoolSize      byteSize      `default:"10GiB" help:"The limit of the spool."`
	MemorySize     byteSize      `default:"256MiB" help:"The limit of the frames in memory. Frames are dropped when the spool is also full."`
	BatchInterval  time.Duration `default:"50ms" help:"The time between two writes of a device."`
	SilenceTimeout time.Duration `default:"5s" help:"The time without data after which a device is connected again."`
	metricsFlags
}

func (c *collectCommand) Run(ctx context.Context) error {
	if c.BatchInterval < time.Millisecond || c.SilenceTimeout < time.Millisecond {
		return fmt.Errorf("--batch-interval is %v and --silence-timeout is %v, expected at least 1ms", c.BatchInterval, c.SilenceTimeout)
	}
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	loadDevices := func() ([]c37118source.Device, error) { return c37118source.LoadDevices(c.File) }
	devices, err := loadDevices()
	if err != nil || c.Check {
		return err
	}
	spoolDirectory := cmp.Or(c.SpoolDir, c.File+".spool")
	name := cmp.Or(c.Name, deriveCollectorName(spoolDirectory))
	if err := cmp.Or(series.ValidateCollectorName(name), c.validateURL(ctx)); err != nil {
		return err
	}
	spool, err := vfs.OpenDirectory(spoolDirectory)
	if err != nil {
		return fmt.Errorf("open the spool (--spool-dir): %w", err)
	}
	defer spool.Close()
	defer runtime.KeepAlive(make([]byte, min(len(devices)*garbageBytesPerDevice, maxGarbageBytes)))
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	cluster := c.newCluster(logger)
	defer cluster.Close()
	instance, err := collector.New(collector.Options{
		Name: name, Devices: devices, Store: cluster, Logger: logger,
		Spool: spool, SyncDelay: time.Second, MaxSpoolBytes: int64(c.SpoolSize), MaxMemoryBytes: int64(c.MemorySize),
		BatchInterval: c.BatchInterval, SilenceTimeout: c.SilenceTimeout, ConfirmationTimeout: 2 * time.Second, DrainTimeout: 5 * time.Second,
		Dial: new(net.Dialer).DialContext,
	})
	if err != nil {
		return err
	}
	if err := c.serveMetrics(ctx, c.Credentials.TLSDir, logger, instance); err != nil {
		return err
	}
	go func() {
		for range reloads {
			instance.Reload(loadDevices)
		}
	}()
	return instance.Run(ctx)
}

// deriveCollectorName returns a name that survives a restart. It is unique, because a spool directory has one collector.
func deriveCollectorName(spoolDirectory string) string {
	host, _ := os.Hostname() // The directory alone also serves as a name.
	if absolute, err := filepath.Abs(spoolDirectory); err == nil {
		spoolDirectory = absolute
	}
	spoolDirectory = spoolDirectory[max(0, len(host)+1+len(spoolDirectory)-series.MaxDeviceNameBytes):]
	return strings.ToValidUTF8(host+":"+spoolDirectory, "")
}

// newCluster returns a store that logs at most once a minute that a server belongs to another cluster.
func (c *collectCommand) newCluster(logger *slog.Logger) *collector.Cluster {
	var mutex sync.Mutex
	var loggedAt time.Time
	logMismatch := func(address, message string) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loggedAt) >= time.Minute {
			loggedAt = time.Now()
			logger.Error("a server of another cluster answers; if that cluster replaces the original, restart the collector with its spool",
				"address", address, "error", message)
		}
	}
	return &collector.Cluster{Dial: func(ctx context.Context) (*client.Client, error) {
		return c.connect(transport.WithMismatchObserver(ctx, logMismatch))
	}}
}

// validateURL rejects malformed connection flags without waiting for the
// cluster, which may be down: a canceled context lets only their parsing run.
func (c *collectCommand) validateURL(ctx context.Context) error {
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	connection, err := c.connect(canceled)
	if err == nil {
		connection.Close()
	} else if series.HasCode(err, series.CodeInvalid) {
		return err
	}
	return nil
}
