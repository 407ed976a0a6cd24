package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/fleetreads"
	"github.com/phasordb/phasordb/test/bench/host"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/s3proxy"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// restartSettleTime lets the replays and the handoffs that follow a restart finish.
const restartSettleTime = 5 * time.Second

// FleetReadReport describes one execution of a query of workload.Reads.
type FleetReadReport struct {
	Name string `json:"name"`
	// State is "cold", "repeated", "loaded" or "peer". The counters of "loaded" include the load, and "peer" has only a duration.
	State          string  `json:"state"`
	StreamCount    int     `json:"stream_count"`
	DurationMs     float64 `json:"duration_ms"`
	NodeCPUSeconds float64 `json:"node_cpu_seconds"`
	GetCount       int64   `json:"get_count"`
	ReadBytes      int64   `json:"read_bytes"`
}

func (r FleetReadReport) writeSummary(output io.Writer) {
	if r.State == "peer" {
		writeSummaryLine(output, "fleet read", "%s (peer): duration_ms=%.0f", r.Name, r.DurationMs)
		return
	}
	writeSummaryLine(output, "fleet read", "%s (%d streams, %s): duration_ms=%.0f node_cpu_seconds=%.2f get_count=%d, %s read",
		r.Name, r.StreamCount, r.State, r.DurationMs, r.NodeCPUSeconds, r.GetCount, formatBytes(r.ReadBytes))
}

// runReadsAlone writes the histories, and runs each query cold and repeated. An existing cluster is not restarted.
func (r *run) runReadsAlone(ctx context.Context, prefix string) (err error) {
	reads := r.workload.Reads
	if reads == nil {
		return nil
	}
	flush := func(ctx context.Context) error {
		r.flushAll(ctx)
		r.report.FinalFlushMs = 0
		return ctx.Err()
	}
	histories := map[string]*fleetreads.History{}
	for _, description := range reads.Histories {
		history := fleetreads.NewHistory(description, prefix, r.options.Seed)
		meter := monitor.NewUsageMeter(r.local)
		if err := history.Write(ctx, r.client, flush); err != nil {
			return err
		}
		slog.Info("wrote a history", "name", history.Name, "points", history.CountPoints(), "node_cpu_seconds", meter.Sample()[localcluster.RoleNode].CPUSeconds)
		histories[description.Name], r.historyPointCount = history, r.historyPointCount+history.CountPoints()
	}
	if reads.Cores > 0 && r.local != nil {
		restore, err := r.confineProcesses(reads.Cores)
		if err != nil {
			return err
		}
		defer func() { r.recordError(errors.Join(restore(), r.restartNodes(ctx))) }()
	}
	for _, description := range reads.Queries {
		if description.Python && r.options.PeerPython == "" {
			slog.Warn("skipping a query that needs --peer-python", "name", description.Name)
			continue
		}
		if description.Python && r.python == nil {
			if r.python, err = fleetreads.StartPythonClient(ctx, r.options.PeerPython, r.url); err != nil {
				return err
			}
		}
		r.fleetReads = append(r.fleetReads, histories[description.History].NewQuery(description))
	}
	for range max(reads.Rounds, 1) {
		for _, query := range r.fleetReads {
			if r.local != nil {
				if err := r.restartNodes(ctx); err != nil {
					return err
				}
				r.recordError(r.measureRead(ctx, query, "cold"))
			}
			r.recordError(r.measureRead(ctx, query, "repeated"))
		}
	}
	for index := 0; index < len(reads.Histories) && r.options.PeerPython != ""; index++ {
		if reads.Histories[index].Keyed { // Keys do not change the files of the peer.
			continue
		}
		profile := cmp.Or(r.workload.Cluster.S3, new(workload.S3Profile))
		results, err := histories[reads.Histories[index].Name].RunPeer(ctx, r.options.PeerPython, r.options.DataDirectory, *profile, r.fleetReads)
		if err != nil {
			return err
		}
		for _, result := range results {
			r.addReadReport(FleetReadReport{Name: result.Name, State: "peer", DurationMs: result.DurationMs})
		}
	}
	return nil
}

// confineProcesses confines this process, the processes that it starts, and the servers other than the nodes to coreCount cores.
func (r *run) confineProcesses(coreCount int) (restoreAll func() error, _ error) {
	ids := []int{os.Getpid()}
	for _, server := range slices.Concat(r.local.Processes(localcluster.RoleJournal), r.local.Processes(localcluster.RoleCoordinator)) {
		ids = append(ids, server.PID)
	}
	restoreAll = func() error { return nil }
	for _, id := range ids {
		restore, err := host.ConfineProcess(id, coreCount)
		if err != nil {
			return nil, errors.Join(err, restoreAll())
		}
		restoreEarlier := restoreAll
		restoreAll = func() error { return errors.Join(restore(), restoreEarlier()) }
	}
	return restoreAll, nil
}

// restartNodes empties the caches. It also restarts the monitor, which would report takeovers.
func (r *run) restartNodes(ctx context.Context) (err error) {
	r.monitor.Close()
	nodes := r.local.Processes(localcluster.RoleNode)
	for _, action := range []func(string) error{r.local.Kill, r.local.Restart} {
		for _, node := range nodes {
			err = errors.Join(err, action(node.Name))
		}
	}
	readyContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = errors.Join(err, r.local.WaitUntilReady(readyContext))
	task.System.Sleep(ctx, restartSettleTime)
	var monitorError error
	r.monitor, monitorError = monitor.Start(ctx, r.dialer, r.local.EtcdEndpoints(), r.local)
	return errors.Join(err, monitorError)
}

// runReadsBesideLoad repeats the queries until stop is closed.
func (r *run) runReadsBesideLoad(ctx context.Context, stop <-chan struct{}) (err error) {
	for index := 0; len(r.fleetReads) > 0 && err == nil && !task.TryReceive(stop); index++ {
		err = r.measureRead(ctx, r.fleetReads[index%len(r.fleetReads)], "loaded")
		task.System.Sleep(ctx, time.Second)
	}
	return err
}

// addReadReport also logs report, which an interrupted run would lose.
func (r *run) addReadReport(report FleetReadReport) {
	slog.Info("timed a read", "name", report.Name, "state", report.State, "duration_ms", int(report.DurationMs),
		"node_cpu_ms", int(1000*report.NodeCPUSeconds), "get_count", report.GetCount)
	r.report.FleetReads = append(r.report.FleetReads, report)
}

func (r *run) measureRead(ctx context.Context, query *fleetreads.Query, state string) error {
	countReads := func() (count, sizeBytes int64) { return 0, 0 }
	if store, isProxied := r.objectStore.(*s3proxy.Store); isProxied {
		countReads = store.CountRangeReads
	}
	runtime.GC() // The previous answer may take a gigabyte.
	countBefore, bytesBefore := countReads()
	meter, startedAt := monitor.NewUsageMeter(r.local), time.Now()
	check, err := query.Run(ctx, r.client, r.python)
	if err != nil {
		return fmt.Errorf("read %q: %w", query.Name, err)
	}
	report := FleetReadReport{Name: query.Name, State: state, StreamCount: query.CountStreams(), DurationMs: toMilliseconds(time.Since(startedAt))}
	report.NodeCPUSeconds = meter.Sample()[localcluster.RoleNode].CPUSeconds
	count, sizeBytes := countReads()
	report.GetCount, report.ReadBytes = count-countBefore, sizeBytes-bytesBefore
	r.addReadReport(report)
	return check()
}
