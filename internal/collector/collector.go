// Package collector receives IEEE C37.118 data streams and writes them to a cluster.
//
// Devices do not resend, so reception never waits for the cluster. Invariant: a
// received frame is acknowledged by the cluster, or is in the queue (in memory and
// a mirror file, and after about a second in a synced spool file), or waits for its
// configuration, or is counted and logged as undecoded or lost.
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// Options configures a Collector. Every field is required.
type Options struct {
	Devices     []Device
	Destination Destination
	Logger      *slog.Logger
	// Spool is the directory for frames that are not acknowledged within SpoolDelay.
	Spool      vfs.FS
	SpoolDelay time.Duration
	// Frames are dropped when the spool and the memory have both reached their limits.
	MaxSpoolBytes, MaxMemoryBytes int64
	// BatchInterval is the time between two writes of one device.
	BatchInterval time.Duration
	// SilenceTimeout is the time without data after which a device is connected again.
	SilenceTimeout time.Duration
	// ConfirmationTimeout is how long the first frames of a connection wait for the answer to a second request for the configuration.
	ConfirmationTimeout time.Duration
	// DrainTimeout is how long Run waits for acknowledgements after its context ends.
	DrainTimeout time.Duration
}

// Collector runs all devices of one process. It is also their prometheus.Collector.
type Collector struct {
	options   Options
	receivers []*receiver
	listeners map[string]*listener
	queue     *queue
	stations  *stationRegistry
	channels  *channelRegistry
	// enqueueMutex is held while batches are in neither their receiver nor queue.
	enqueueMutex sync.Mutex
	// Batches are made at multiples of BatchInterval after createdAt.
	createdAt time.Time
	// uncleanStopCount is 1 if the previous collector of the spool was killed or failed.
	uncleanStopCount int64
	killedAt         time.Time
}

// New recovers the spool and opens the UDP sockets, which Run closes.
func New(options Options) (*Collector, error) {
	if err := validateDevices(options.Devices); err != nil {
		return nil, err
	}
	q, err := openQueue(options.Spool, options.MaxMemoryBytes, options.MaxSpoolBytes)
	if err != nil {
		return nil, fmt.Errorf("recover spool: %w", err)
	}
	c := &Collector{options: options, listeners: map[string]*listener{}, queue: q, createdAt: time.Now()}
	if c.stations, err = openStationRegistry(options.Destination, options.Spool, options.Logger); err != nil {
		return nil, fmt.Errorf("recover spool: %w", err)
	}
	c.channels = newChannelRegistry(options.Destination, options.Spool, options.Logger)
	if err := readStateFile(options.Spool, channelFileName, &c.channels.definitions); err != nil {
		return nil, fmt.Errorf("recover spool: %w", err)
	}
	if err := readStateFile(options.Spool, resolutionFileName, &c.channels.resolutions); err != nil {
		return nil, fmt.Errorf("recover spool: %w", err)
	}
	if lastUpdate, exists, err := readMarker(options.Spool); err != nil {
		return nil, fmt.Errorf("recover spool: %w", err)
	} else if exists {
		c.uncleanStopCount = 1
		c.killedAt, _ = time.Parse(time.RFC3339, lastUpdate) // A power loss can leave the marker empty.
		options.Logger.Error("the previous collector did not stop cleanly: frames are lost from about last_batch until now, "+
			"unless another collector received them; 'phasordb query completeness' lists the gaps", "last_batch", lastUpdate)
	}
	for _, device := range options.Devices {
		r := newReceiver(device, options.Logger.With("device", device.Name), &deviceCounters{})
		r.checksGaps = true
		if device.Address != "" {
			r.matcher.confirmationTimeout = options.ConfirmationTimeout
		}
		c.receivers = append(c.receivers, r)
		if device.Listen == "" {
			continue
		}
		if c.listeners[device.Listen] == nil {
			opened, err := openListener(device.Listen, r)
			if err != nil {
				c.closeListeners()
				return nil, err
			}
			c.listeners[device.Listen] = opened
		}
		c.listeners[device.Listen].receivers[device.IDCode] = r
	}
	if err := c.loadUsedTimes(); err != nil {
		c.closeListeners()
		return nil, fmt.Errorf("recover spool: %w", err)
	}
	return c, nil
}

func (c *Collector) closeListeners() {
	for _, l := range c.listeners {
		l.conn.Close()
	}
}

// Run collects until ctx ends. It then spools the frames that are not
// acknowledged within DrainTimeout, and returns an error if it cannot.
func (c *Collector) Run(ctx context.Context) error {
	logger := c.options.Logger
	logger.Info("collecting", "devices", len(c.receivers), "spool_bytes", c.queue.getUsage().spoolBytes)
	c.loadHeldFrames()
	deliveryCtx, stopDelivery := context.WithCancel(context.WithoutCancel(ctx))
	defer stopDelivery()
	var delivery, sessions, listeners sync.WaitGroup
	d := c.newDispatcher()
	s := &sender{queue: c.queue, submit: d.submitBatches, logger: logger}
	delivery.Go(func() { s.sendEntries(deliveryCtx) })
	delivery.Go(func() { d.writeDeferredBatches(deliveryCtx) })
	delivery.Go(func() { c.removeAcknowledged(deliveryCtx) })
	delivery.Go(func() { c.spoolBacklog(deliveryCtx) })
	delivery.Go(func() { c.saveUsedTimes(deliveryCtx) })
	delivery.Go(func() { c.saveUndecodedFrames(deliveryCtx) })
	m, hasBatch := &mirror{queue: c.queue}, task.NewSignal()
	delivery.Go(func() { c.mirrorBatches(deliveryCtx, m, hasBatch) })
	delivery.Go(func() { task.System.Repeat(deliveryCtx, time.Second, func() { c.logCounters(reportInterval) }) })
	delivery.Go(func() { task.System.Repeat(deliveryCtx, time.Second, func() { c.limitHeldFrames(time.Now()) }) })
	for _, r := range c.receivers {
		r.startSession(time.Now()) // Before the listeners, because it invalidates a configuration that has arrived.
		sessions.Go(func() { c.runSessions(ctx, r) })
	}
	for _, l := range c.listeners {
		listeners.Go(l.receiveDatagrams)
	}
	for task.System.Sleep(ctx, c.computeDelayUntilBatch(0)) {
		c.enqueueBatches(false)
		hasBatch.Notify()
	}

	sessions.Wait()
	for _, l := range c.listeners {
		interruptReader(l.conn)
	}
	listeners.Wait()
	c.closeListeners()
	c.enqueueBatches(true)
	hasBatch.Notify()
	for deadline := time.Now().Add(c.options.DrainTimeout); !c.isDrained() && time.Now().Before(deadline); {
		time.Sleep(c.options.BatchInterval)
	}
	stopDelivery()
	delivery.Wait()
	if err := c.writeRecentFrames(); err != nil {
		logger.Warn("cannot save the fingerprints of the last frames: after a restart, a duplicate could enter the overlap streams", "error", err)
	}
	err := errors.Join(c.queue.spoolEntries(time.Now()), c.saveHeldFrames(), m.close(), c.options.Spool.SyncDirectory())
	c.logCounters(0)
	usage := c.queue.getUsage()
	logger.Info("stopped", "acknowledged_points", usage.acknowledgedPoints, "spool_bytes", usage.spoolBytes)
	if err != nil {
		return fmt.Errorf("spool the last %d bytes of unacknowledged frames, which may be lost: %w", usage.memoryBytes, err)
	}
	return nil
}

func (c *Collector) newDispatcher() *dispatcher {
	writer := &frameWriter{
		destination: c.options.Destination, stations: c.stations, channels: c.channels, logger: c.options.Logger,
		detector: &overwriteDetector{history: c.options.Destination, devices: map[string]deviceHistory{}, initialHistories: map[string]deviceHistory{}},
		sources:  newSourceCache(), receivers: map[string]*receiver{},
	}
	for _, r := range c.receivers {
		writer.receivers[r.device.Name] = r
	}
	return &dispatcher{
		writer: writer, waiting: newRound(), running: newRound(), verificationDelay: 2 * c.options.SpoolDelay,
		verificationSlots: make(chan struct{}, maxVerificationCount),
		silences:          silenceTracker{tolerance: maxJitter + c.options.BatchInterval, devices: map[string]*deviceSilences{}},
	}
}

// computeDelayUntilBatch returns the time until the next instant that precedes a batch by lead.
func (c *Collector) computeDelayUntilBatch(lead time.Duration) time.Duration {
	return c.options.BatchInterval - (time.Since(c.createdAt)+lead)%c.options.BatchInterval
}

func (c *Collector) isDrained() bool {
	usage := c.queue.getUsage()
	return usage.memoryBytes+usage.spoolBytes == 0
}

// measureHeldFrames is getHeldUsage for all receivers.
func (c *Collector) measureHeldFrames(now time.Time) (totalBytes int64, heldSince time.Time) {
	heldSince = now
	for _, r := range c.receivers {
		heldBytes, firstArrival := r.getHeldUsage(now)
		totalBytes, heldSince = totalBytes+int64(heldBytes), selectEarlierTime(heldSince, firstArrival)
	}
	return totalBytes, heldSince
}

// limitHeldFrames lets frames wait beyond maxHoldDuration only within the memory limit.
func (c *Collector) limitHeldFrames(now time.Time) {
	if totalBytes, _ := c.measureHeldFrames(now); totalBytes+c.queue.getUsage().memoryBytes > c.options.MaxMemoryBytes {
		for _, r := range c.receivers {
			r.expireHeldFrames(now)
		}
	}
}

// enqueueBatches moves the frames of all receivers to the queue.
func (c *Collector) enqueueBatches(isFinal bool) {
	c.enqueueMutex.Lock()
	defer c.enqueueMutex.Unlock()
	now := time.Now()
	var batches []batch
	var owners []*receiver
	for _, r := range c.receivers {
		for _, next := range r.takeBatches(now, isFinal) {
			batches, owners = append(batches, next), append(owners, r)
		}
	}
	for len(batches) > 0 {
		count, size := 1, batches[0].countMemoryBytes()
		for ; count < len(batches) && size+batches[count].countMemoryBytes() <= targetFileBytes; count++ {
			size += batches[count].countMemoryBytes()
		}
		// Without the copy, one entry would keep the frames of all in memory.
		if !c.queue.add(slices.Clone(batches[:count]), now) {
			for index, r := range owners[:count] {
				r.counters.recordProblem(droppedFrames, batches[index].frameCount, "received at "+now.UTC().Format(time.RFC3339Nano))
			}
		}
		batches, owners = batches[count:], owners[count:]
	}
}

func (c *Collector) removeAcknowledged(ctx context.Context) {
	var failures throttledLog
	task.System.Repeat(ctx, c.options.BatchInterval, func() {
		if err := c.queue.removeAcknowledged(); err != nil {
			failures.logError(c.options.Logger, "cannot complete a write: its frames are sent again", err)
			task.System.Sleep(ctx, retryDelay)
		}
	})
}

func (c *Collector) mirrorBatches(ctx context.Context, m *mirror, hasBatch task.Signal) {
	var failures throttledLog
	for task.System.Wait(ctx, hasBatch) {
		if err := c.updateMirrors(m); err != nil {
			failures.logError(c.options.Logger, "cannot write to the spool: a kill would lose the frames in memory", err)
		}
	}
}

// updateMirrors removes released frames from a heldFile only after the update of m, so that a kill between the two loses none.
func (c *Collector) updateMirrors(m *mirror) error {
	heldBytes, heldSince := c.measureHeldFrames(time.Now())
	updates := c.listHeldUpdates(heldBytes+c.queue.getUsage().memoryBytes <= c.queue.getFreeSpoolBytes())
	err := m.update(heldSince)
	for _, update := range updates {
		err = cmp.Or(err, update.receiver.heldFile.applyUpdate(c.options.Spool, update))
	}
	return err
}

func (c *Collector) spoolBacklog(ctx context.Context) {
	var failures throttledLog
	var wasSpooling bool
	task.System.Repeat(ctx, c.options.SpoolDelay/4, func() {
		if err := c.queue.spoolEntries(time.Now().Add(-c.options.SpoolDelay)); err != nil {
			failures.logError(c.options.Logger, "cannot write to the spool: frames stay in memory, up to its limit", err)
		}
		isSpooling := c.queue.getUsage().spoolBytes > 0
		if isSpooling && !wasSpooling {
			c.options.Logger.Warn("the cluster has not acknowledged all frames: they are kept in the spool")
		} else if wasSpooling && !isSpooling {
			c.options.Logger.Info("the spool is empty")
		}
		wasSpooling = isSpooling
	})
}

func (c *Collector) logCounters(minInterval time.Duration) {
	for _, r := range c.receivers {
		r.counters.logIncreases(r.logger, time.Now(), minInterval)
	}
}
