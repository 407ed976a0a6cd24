// Package collector receives the data streams of devices, and writes them to a cluster. Frames pass its subpackages in this order:
//
//  1. source decides the configuration of each frame, and assigns it to a run.
//  2. spool keeps it until it is acknowledged.
//  3. sender writes it, to the streams that naming derives.
//
// Devices do not resend, so reception never waits for the cluster or the disk. Invariant: a received frame is acknowledged, or is
// in the spool, or is counted and logged as lost. It replaces no other frame, because the cluster keeps the values of all runs.
package collector

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/collector/naming"
	"github.com/phasordb/phasordb/internal/collector/sender"
	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/spool"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// socketLagBatchCount is the number of batches for which frames can stay in the sockets after a pause of this process.
// The time from which a kill loses frames lags by that many batches.
const socketLagBatchCount = 4

// Options configures a Collector. Every field is required.
type Options struct {
	// Name identifies the collector in the cluster's list of devices.
	Name    string
	Devices []c37118source.Device
	Store   Store
	Logger  *slog.Logger
	// Spool is the directory of the unacknowledged frames. Those that reach SyncDelay are synced.
	Spool     vfs.FS
	SyncDelay time.Duration
	// Frames are dropped when the spool and the memory have both reached their limits.
	MaxSpoolBytes, MaxMemoryBytes int64
	// BatchInterval is the time between two writes of one device.
	BatchInterval time.Duration
	// SilenceTimeout, ConfirmationTimeout and Dial are those of c37118source.Options.
	SilenceTimeout, ConfirmationTimeout time.Duration
	Dial                                func(ctx context.Context, network, address string) (net.Conn, error)
	// DrainTimeout is how long Run waits for acknowledgements after its context ends.
	DrainTimeout time.Duration
}

// Collector runs all devices of one process. It is also their prometheus.Collector.
type Collector struct {
	options   Options
	devices   *c37118source.Group
	spool     *spool.Spool
	resolver  *naming.Resolver
	sender    *sender.Sender
	log       *source.ThrottledLog
	createdAt time.Time
	// health has the last sample of each device.
	health atomic.Pointer[[]series.DeviceHealth]
	// outputMutex keeps the outputs of one device in order.
	outputMutex sync.Mutex

	// updateMutex guards the updates of devices, and the remaining fields.
	updateMutex sync.Mutex
	isStopping  bool
	// restoredNames has the devices whose held files this process has taken over.
	restoredNames   map[string]bool
	hasReloadFailed atomic.Bool
}

// New recovers the spool and starts to receive. Run must follow.
func New(options Options) (_ *Collector, err error) {
	c := &Collector{options: options, restoredNames: map[string]bool{}, log: source.NewThrottledLog(options.Logger), createdAt: time.Now()}
	c.spool, err = spool.Open(spool.Options{
		Directory: options.Spool, Logger: options.Logger, SyncDelay: options.SyncDelay,
		MaxFileBytes: options.MaxSpoolBytes, MaxMemoryBytes: options.MaxMemoryBytes,
	})
	if err == nil {
		c.resolver, err = naming.OpenResolver(options.Store.ClaimStreams, options.Spool, options.Logger)
	}
	if err != nil {
		return nil, fmt.Errorf("recover spool: %w", err)
	}
	if lostSince, isUnclean := c.spool.GetUncleanStop(); isUnclean {
		options.Logger.Error("the previous collector did not stop cleanly: frames are lost from about last_batch until now, "+
			"unless another collector received them; 'phasordb query completeness' lists the gaps", "last_batch", lostSince)
	}
	c.sender = sender.New(c.spool, &destination{Store: options.Store, resolver: c.resolver}, options.Logger, min(options.BatchInterval, options.SyncDelay/4))
	c.devices = c37118source.NewGroup(c37118source.Options{
		Logger: options.Logger, SilenceTimeout: options.SilenceTimeout, ConfirmationTimeout: options.ConfirmationTimeout, Dial: options.Dial,
		PrepareReceiver: c.restoreHeldFrames, FinishReceivers: c.finishReceivers, RecordConfig: c.resolver.RecordConfig,
	})
	if _, err := c.devices.Update(options.Devices); err != nil {
		return nil, err
	}
	return c, nil
}

// Run collects until ctx ends. It then syncs the frames that are not
// acknowledged within DrainTimeout, and returns an error if it cannot.
func (c *Collector) Run(ctx context.Context) error {
	logger := c.options.Logger
	logger.Info("collecting", "devices", len(c.devices.ListReceivers()), "spool_bytes", c.spool.GetUsage().SyncedBytes)
	deliveryCtx, stopDelivery := context.WithCancel(context.WithoutCancel(ctx))
	defer stopDelivery()
	var delivery sync.WaitGroup
	hasOutput := task.NewSignal()
	delivery.Go(func() { c.sender.Run(deliveryCtx) })
	delivery.Go(func() { c.writeFiles(deliveryCtx, hasOutput) })
	delivery.Go(func() { c.syncFiles(deliveryCtx) })
	delivery.Go(func() { task.System.Repeat(deliveryCtx, time.Second, c.saveNames) })
	delivery.Go(func() { task.System.Repeat(deliveryCtx, time.Second, func() { c.logCounters(source.ReportInterval) }) })
	delivery.Go(func() { task.System.Repeat(deliveryCtx, time.Second, c.limitHeldFrames) })
	delivery.Go(func() { task.System.Repeat(ctx, series.DeviceReportInterval, func() { c.reportHealth(ctx) }) })
	if pollInterval := min(maxPollInterval, c.options.SilenceTimeout/4); c.options.BatchInterval > pollInterval {
		delivery.Go(func() { c.pollSockets(ctx, pollInterval) })
	}
	c.makeBatches(ctx, hasOutput)

	c.stopReception()
	c.spoolOutput(c.devices.ListReceivers(), true)
	c.spool.CloseSegment()
	hasOutput.Notify()
	for deadline := time.Now().Add(c.options.DrainTimeout); !c.isDrained() && time.Now().Before(deadline); {
		time.Sleep(min(c.options.BatchInterval, c.options.DrainTimeout))
	}
	stopDelivery()
	delivery.Wait()
	c.saveNames()
	err := c.spool.Close(time.Now())
	c.logCounters(0)
	usage := c.spool.GetUsage()
	logger.Info("stopped", "acknowledged_points", c.sender.CountAcknowledgedPoints(), "spool_bytes", usage.SyncedBytes)
	if err != nil {
		return fmt.Errorf("spool the last %d bytes of unacknowledged frames, which may be lost: %w", usage.MemoryBytes, err)
	}
	return nil
}

func (c *Collector) isDrained() bool {
	usage := c.spool.GetUsage()
	return usage.MemoryBytes+usage.SyncedBytes == 0
}

// spoolOutput moves the frames of receivers to the spool.
func (c *Collector) spoolOutput(receivers []*c37118source.Receiver, isFinal bool) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	now := time.Now()
	batches := make([]source.Batch, 0, len(receivers))
	others := map[*c37118source.Receiver]source.Output{}
	for _, r := range receivers {
		output := r.TakeOutput(now, isFinal)
		if batches = append(batches, output.Batches...); len(output.Undecoded) > 0 || len(output.HeldLog) > 0 || output.ReplacesHeldLog {
			others[r] = output
		}
	}
	if refused := c.spool.Append(batches, now); len(refused) > 0 {
		counters := mapCounters(receivers)
		for _, dropped := range refused {
			device, _, _, _ := dropped.Schema.Decode() // A receiver has encoded it.
			counters[device.Name].RecordProblem(source.DroppedFrames, dropped.FrameCount, "received at "+now.UTC().Format(time.RFC3339Nano))
		}
	}
	for r, output := range others {
		for _, undecoded := range output.Undecoded {
			if !c.spool.Archive(r.GetDeviceName(), undecoded) {
				r.GetCounters().RecordProblem(source.DroppedFrames, undecoded.FrameCount, "the spool or its share for .undecoded files is full")
			}
		}
		if len(output.HeldLog) > 0 || output.ReplacesHeldLog {
			c.spool.UpdateHeldFile(r.GetDeviceName(), output.HeldLog, output.ReplacesHeldLog)
		}
	}
}

func mapCounters(receivers []*c37118source.Receiver) map[string]*source.Counters {
	counters := make(map[string]*source.Counters, len(receivers))
	for _, r := range receivers {
		counters[r.GetDeviceName()] = r.GetCounters()
	}
	return counters
}

// measureHeldFrames is GetHeldUsage for all receivers.
func (c *Collector) measureHeldFrames() (totalBytes int64, heldSince time.Time) {
	heldSince = time.Now()
	for _, r := range c.devices.ListReceivers() {
		heldBytes, firstArrival := r.GetHeldUsage(heldSince)
		if totalBytes += int64(heldBytes); firstArrival.Before(heldSince) {
			heldSince = firstArrival
		}
	}
	return totalBytes, heldSince
}

// limitHeldFrames lets frames wait long for a configuration only within the memory limit. Copies of decoded frames get what remains.
func (c *Collector) limitHeldFrames() {
	heldBytes, _ := c.measureHeldFrames()
	freeBytes := c.options.MaxMemoryBytes - c.spool.GetUsage().MemoryBytes - heldBytes
	for _, r := range c.devices.ListReceivers() {
		if freeBytes < 0 {
			r.ExpireHeldFrames(time.Now())
		}
		if copyBytes := int64(r.GetCopyBytes()); copyBytes > freeBytes {
			r.DropCopy()
		} else {
			freeBytes -= copyBytes
		}
	}
}

func (c *Collector) writeFiles(ctx context.Context, hasOutput task.Signal) {
	recentTimes := slices.Repeat([]time.Time{time.Now()}, socketLagBatchCount)
	for measuredAt := time.Now(); task.System.Wait(ctx, hasOutput); {
		if time.Since(measuredAt) >= c.options.BatchInterval*9/10 { // Each shard has an output in each interval.
			copy(recentTimes[1:], recentTimes)
			_, recentTimes[0] = c.measureHeldFrames()
			measuredAt = time.Now()
		}
		c.log.LogError("cannot write to the spool: a kill would lose the frames in memory", c.spool.WriteFiles(slices.MinFunc(recentTimes, time.Time.Compare)))
	}
}

func (c *Collector) syncFiles(ctx context.Context) {
	var hadBacklog bool
	task.System.Repeat(ctx, c.options.SyncDelay/4, func() {
		c.log.LogError("cannot sync the spool: frames stay in memory, up to its limit", c.spool.SyncFiles(time.Now()))
		hasBacklog := c.spool.GetUsage().SyncedBytes > 0
		if hasBacklog && !hadBacklog {
			c.options.Logger.Warn("the cluster has not acknowledged all frames: they are kept in the spool",
				"possible_causes", "the cluster is down, slow or full, or its upgrade from 0.4.0 is not finalized")
		} else if hadBacklog && !hasBacklog {
			c.options.Logger.Info("the spool is empty")
		}
		hadBacklog = hasBacklog
	})
}

func (c *Collector) saveNames() {
	c.log.LogError("cannot save the names of the stations and channels: the next start looks them up again", c.resolver.Save(c.options.Spool))
}

func (c *Collector) logCounters(minInterval time.Duration) {
	for _, r := range c.devices.ListReceivers() {
		r.LogProblems(time.Now(), minInterval)
	}
}
