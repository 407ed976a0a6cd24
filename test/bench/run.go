// Package bench runs a workload against a cluster and reports what it measured.
//
// A run has five phases: start the cluster, prepare the victims, apply load and
// faults, flush every node, and read every stream back.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"runtime/pprof"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/devices"
	"github.com/phasordb/phasordb/test/bench/fault"
	"github.com/phasordb/phasordb/test/bench/fleetreads"
	"github.com/phasordb/phasordb/test/bench/host"
	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/probe"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/faultplan"
)

const (
	// startDelay lets every collector reach its timer before the first batch is due.
	startDelay = 200 * time.Millisecond
	// recoveredPeriod is the time for which the load continues after the recovery from the last fault.
	recoveredPeriod   = time.Second
	progressInterval  = 5 * time.Second
	usagePollInterval = 500 * time.Millisecond
	maxFlushAttempts  = 3
	flushRetryDelay   = time.Second
	phaseTimeout      = 3 * time.Minute
)

// Options says where and how a workload runs.
type Options struct {
	// Binary and DataDirectory, which must be empty, are for the cluster that the run starts.
	Binary        string
	DataDirectory string
	// Secure gives that cluster TLS and tokens.
	Secure bool

	// URL selects an existing cluster, to which the run applies no faults.
	URL    string
	Client client.Options
	// EtcdEndpoints, if set, lets the run observe the takeovers of an existing cluster.
	EtcdEndpoints []string
	// Victims names the nodes to choose as victims, before the busiest ones.
	Victims []string
	// Shard defaults to the whole load.
	Shard load.Shard

	Seed uint64
	// Schedule has the episodes of a workload with Episodes. On an existing cluster, RunMachine applies them.
	Schedule *faultplan.Schedule
	// Start, if not zero, is the time at which the load and the schedule start.
	Start time.Time
	// PeerPython, if not empty, is an interpreter with the package phasordb. It runs the reads that need Python, and answers all with PyArrow too.
	PeerPython string
	// CPUProfile, if not nil, receives a profile of this process during the load.
	CPUProfile io.Writer
}

// run is the state of one call of Run.
type run struct {
	environment
	workload          workload.Workload
	options           Options
	load              *load.Load
	prober            *probe.Prober
	fleet             *devices.Fleet // It is nil without devices.
	fleetReads        []*fleetreads.Query
	python            *fleetreads.PythonClient // It is nil unless one of fleetReads needs it.
	historyPointCount int64
	// victims maps the name of a victim to the names of its nodes.
	victims   map[string][]string
	nodeCount int
	// flushCounts holds the flush count of each preloaded node before its preload, by name.
	flushCounts sync.Map

	start, end  time.Time // From the first due batch to the last acknowledgement.
	stoppedAt   time.Time // No batch is due after this.
	events      []fault.Event
	ownerCounts []int // The number of nodes with ranges at the start of each episode.
	report      Report
}

// Run applies w and checks the answers. An error means that the run could not
// be carried out. A broken promise is no error: see Report.Violations.
func Run(ctx context.Context, w workload.Workload, options Options) (report *Report, err error) {
	options.Shard.Count = max(options.Shard.Count, 1)
	r := &run{workload: w, options: options, victims: map[string][]string{}}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.open(ctx, w, options); err != nil {
		return nil, err
	}
	prefix := "bench"
	if r.local == nil {
		prefix = fmt.Sprintf("bench-%d-%d", time.Now().UnixMilli(), options.Shard.Index)
	}
	err = r.runReadsAlone(ctx, prefix)
	if r.python != nil {
		defer r.python.Close()
	}
	if err != nil {
		return nil, err
	}
	r.load = load.New(w, r.client, load.Options{
		URL: r.url, GetClientOptions: r.getClientOptions, Prefix: prefix, Seed: options.Seed, Shard: options.Shard, Start: options.Start,
	})
	defer r.load.Close()
	if r.prober, err = probe.Start(ctx, r.client, r.dialer, prefix); err != nil {
		return nil, err
	}
	defer r.prober.Stop()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if err := r.calibrate(ctx); err != nil {
		return nil, err
	}
	err = r.startDevices(ctx, prefix)
	if r.fleet != nil {
		defer r.fleet.Close()
	}
	if err != nil {
		return nil, err
	}
	if !options.Start.IsZero() {
		if err := checkStart(options.Start); err != nil {
			return nil, err
		}
	}

	r.measure(ctx)
	slog.Info("reading every stream back")
	r.load.Verify(ctx)
	if r.fleet != nil {
		r.recordError(r.fleet.Verify(ctx))
	}
	verifyContext, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	r.report.Results, err = r.prober.Verify(verifyContext)
	r.recordError(err)
	if r.local != nil {
		r.recordError(r.local.CheckExits())
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.completeReport()
	return &r.report, nil
}

func (r *run) recordError(err error) {
	if err != nil {
		r.report.Violations = append(r.report.Violations, err.Error())
	}
}

// prepare chooses and preloads the victims, and creates the streams.
func (r *run) prepare(ctx context.Context) error {
	if err := r.prepareVictims(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	startedAt := time.Now()
	err := r.load.Connect(ctx)
	r.report.FirstBatchMs = toMilliseconds(time.Since(startedAt))
	host.PrefaultHeap() // The size of the heap depends on the number of collectors.
	return err
}

// calibrate sets the capacity. If it measures that, it flushes the points that it wrote.
func (r *run) calibrate(ctx context.Context) error {
	r.report.CapacityPointsPerSecond = r.workload.Capacity / float64(r.options.Shard.Count)
	if r.workload.Capacity > 0 || r.workload.Calibration == 0 {
		return nil
	}
	capacity, err := r.load.MeasureCapacity(ctx)
	if err != nil {
		return err
	}
	r.report.CapacityPointsPerSecond = math.Ceil(capacity)
	slog.Info("measured the capacity", "points_per_second", int64(capacity))
	r.flushAll(ctx)
	r.report.FinalFlushMs = 0
	return nil
}

// measure runs the load, the faults and the final flush, and meters the resources that they use.
func (r *run) measure(ctx context.Context) {
	replayedBefore := r.getReplayedBytes(ctx)
	task.System.Sleep(ctx, time.Until(r.options.Start.Add(-startDelay)))
	meter := monitor.NewUsageMeter(r.local)
	r.start = time.Now().Add(startDelay)
	if !r.options.Start.IsZero() {
		r.start = r.start.Add(r.options.Start.Sub(r.start)) // This keeps the reading of the monotonic clock.
	}
	sampling, stopSampling := context.WithCancel(ctx)
	var samplers sync.WaitGroup
	samplers.Go(func() { task.System.Repeat(sampling, usagePollInterval, func() { meter.Sample() }) })
	samplers.Go(func() { r.logProgress(sampling) })
	if period := time.Duration(r.workload.ResourcePeriod); period > 0 && r.local != nil {
		samplers.Go(func() { task.System.Repeat(sampling, period, func() { r.sampleResources(ctx) }) })
	}

	slog.Info("starting the load", "duration", r.workload.Duration)
	if r.options.CPUProfile != nil {
		r.recordError(pprof.StartCPUProfile(r.options.CPUProfile))
		defer pprof.StopCPUProfile()
	}
	stop := make(chan struct{})
	var loading sync.WaitGroup
	loading.Go(func() { r.load.Run(ctx, r.start, r.report.CapacityPointsPerSecond, stop) })
	var deviceError, readError error
	loading.Go(func() { readError = r.runReadsBesideLoad(ctx, stop) })
	loading.Go(func() { deviceError = r.runDevices(ctx, stop) })
	if r.options.Schedule != nil {
		r.runEpisodes(ctx)
	} else {
		r.runFaults(ctx)
	}
	r.stoppedAt = time.Now()
	close(stop)
	loading.Wait()
	r.end = time.Now()
	r.recordError(deviceError)
	r.recordError(readError)
	r.prober.Stop()
	r.report.MaxServerQueueMs = r.getMaxQueueMs(ctx)

	slog.Info("flushing every node")
	r.flushAll(ctx)
	stopSampling()
	samplers.Wait()
	r.report.Usage = meter.Sample()
	replayed := r.getReplayedBytes(ctx)
	for _, event := range r.events {
		if status := event.NodeStatus; status != nil {
			replayed[status.Journal] = max(replayed[status.Journal], status.ReplayedBytes)
		}
	}
	for journal, byteCount := range replayed {
		r.report.ReplayedBytes += byteCount - replayedBefore[journal]
	}
	if r.local != nil {
		r.recordError(r.measureDisk(ctx))
	}
}

// logProgress shows an overloaded cluster long before the report does.
func (r *run) logProgress(ctx context.Context) {
	var previousCount int64
	for previousTime := r.start; task.System.Sleep(ctx, progressInterval); previousTime = time.Now() {
		count := r.load.CountRunPoints()
		attributes := []any{"points_per_second", int64(float64(count-previousCount) / time.Since(previousTime).Seconds())}
		attributes = append(attributes, "longest_write_ms", r.load.TakeLongestWrite().Milliseconds())
		if r.monitor != nil {
			attributes = append(attributes, "takeovers", len(r.monitor.Takeovers()))
		}
		slog.Info("progress", attributes...)
		previousCount = count
	}
}

// runEpisodes returns at the end of the schedule, or after a fault that could not be applied.
func (r *run) runEpisodes(ctx context.Context) {
	schedule := r.options.Schedule
	applying, ctx := errgroup.WithContext(ctx)
	if r.machine != nil {
		applying.Go(func() error { return r.machine.Run(ctx, r.start) })
	}
	for index := range schedule.Episodes {
		task.System.Sleep(ctx, time.Until(r.start.Add(schedule.GetEpisodeStart(index))))
		r.ownerCounts = append(r.ownerCounts, len(r.client.Owners()))
	}
	task.System.Sleep(ctx, time.Until(r.start.Add(schedule.GetDuration())))
	r.recordError(applying.Wait())
}

// runFaults returns when the load can stop.
func (r *run) runFaults(ctx context.Context) {
	deadline := r.start.Add(time.Duration(r.workload.Duration))
	task.System.Sleep(ctx, time.Until(r.start))
	if r.local != nil && len(r.workload.Faults)+len(r.workload.RandomFaults) > 0 {
		injector := fault.NewInjector(fault.Config{
			Cluster: r.local, Monitor: r.monitor, Dialer: r.dialer, ObjectStore: r.objectStore,
			Victims: r.victims, Locations: r.locations, IsJournalFull: r.prober.IsJournalFull, Seed: r.options.Seed,
		})
		err := injector.Run(ctx, r.workload, deadline)
		if err == nil {
			task.System.Sleep(ctx, time.Until(deadline))
		}
		if err = errors.Join(err, injector.Restore()); err == nil {
			err = injector.WaitFor(ctx, workload.ConditionRecovered)
		}
		r.recordError(err)
		r.events, deadline = injector.Events(), time.Now().Add(recoveredPeriod)
	}
	task.System.Sleep(ctx, time.Until(deadline))
}

// flushAll flushes every node, again if one fails over meanwhile, and waits for the reclaims.
func (r *run) flushAll(ctx context.Context) {
	var err error
	for range maxFlushAttempts {
		if err = r.waitUntilStable(ctx); err != nil {
			break
		}
		startedAt := time.Now()
		err = r.flushOwners(ctx)
		r.report.FinalFlushMs += toMilliseconds(time.Since(startedAt))
		if err == nil || !task.System.Sleep(ctx, flushRetryDelay) {
			break
		}
	}
	if r.local != nil {
		r.recordError(err)
	} else if err != nil {
		slog.Warn("the final flush failed", "error", err)
	}
	if r.monitor != nil {
		ctx, cancel := context.WithTimeout(ctx, maxReclaimDelay+time.Second)
		defer cancel()
		r.monitor.WaitForReclaims(ctx)
	}
}

// flushOwners flushes every node. After the load, a local cluster has no writer, so that releases every segment.
func (r *run) flushOwners(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	var flushing errgroup.Group
	for _, node := range r.client.Owners() {
		flushing.Go(func() error {
			status := monitor.GetNodeStatus(ctx, r.dialer, node.Address)
			err := r.flushNode(ctx, node)
			if err == nil && status != nil && r.local != nil && !r.end.IsZero() {
				r.monitor.RecordRelease(cluster.JournalID(status.Journal), time.Now())
			}
			return err
		})
	}
	return flushing.Wait()
}

// waitUntilStable waits for the handoffs to restarted nodes, which would keep
// segments of flushed nodes unreleased.
func (r *run) waitUntilStable(ctx context.Context) error {
	if r.local == nil || len(r.monitor.Takeovers()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	return r.local.WaitUntilReady(ctx)
}

func (r *run) sampleResources(ctx context.Context) {
	sample := ResourceSample{AtMs: toMilliseconds(time.Since(r.start)), Resources: r.monitor.GetResources(ctx, r.local.Processes())}
	if size, err := r.objectStore.SumObjectSizes(ctx); err == nil { // A fault can make the store inaccessible.
		sample.ObjectBytes = &size
	}
	r.report.Resources = append(r.report.Resources, sample)
	encoded, _ := json.Marshal(sample)
	slog.Info("resources " + string(encoded))
}

func (r *run) measureDisk(ctx context.Context) error {
	treeBytes, err := r.objectStore.SumObjectSizes(ctx)
	var journalBytes int64
	statuses := r.monitor.GetReplicaStatuses(ctx)
	for _, replica := range r.local.Processes(localcluster.RoleJournal) {
		if statuses[replica.Address()] != nil {
			size, sizeError := host.SumFileSizes(replica.DataDirectory, "")
			journalBytes, err = max(journalBytes, size), errors.Join(err, sizeError)
		}
	}
	r.report.TreeBytes, r.report.FinalReplicaDiskBytes = &treeBytes, &journalBytes
	return err
}
