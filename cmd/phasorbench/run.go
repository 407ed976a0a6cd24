package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/test/bench"
	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/faultplan"
)

// A garbage collection in the generator delays batches. The ballast, which is
// never touched and so takes no memory, and the percentage make collections rare.
const (
	ballastBytes = 256 << 20
	gcPercent    = 200
)

type runCommand struct {
	Workload   string        `arg:"" help:"The name of a built-in workload, or a JSON file."`
	Duration   time.Duration `help:"Replace the workload's duration. A shorter one also compresses the fault schedule."`
	Seed       uint64        `default:"1" help:"The seed of the values, the queries and the random faults."`
	Report     string        `placeholder:"FILE" help:"Write the full report to this JSON file."`
	CPUProfile string        `placeholder:"FILE" help:"Write a CPU profile of the generator and its clients to this file."`
	Scale      float64       `default:"1" help:"Multiply the numbers of nodes, ranges, streams, collectors and queries, and the journal sizes."`

	PeerPython    string `placeholder:"FILE" help:"Also time the workload's fleet reads with PyArrow on Parquet, in this Python interpreter."`
	FramesPerCall uint16 `placeholder:"N" help:"Replace the number of frames in each call, for every group."`

	Episodes uint16    `group:"Episodes" xor:"episodes" placeholder:"N" help:"The number of episodes to draw. The default fills the duration."`
	Schedule string    `group:"Episodes" xor:"episodes" type:"existingfile" placeholder:"FILE" help:"Use the episodes in this output of 'phasorbench schedule'."`
	Start    time.Time `group:"Episodes" placeholder:"TIME" help:"Start the load at this time, in RFC 3339 format, as given to 'phasorbench machine'."`

	Binary     string         `group:"New cluster" type:"existingfile" help:"The phasordb executable. The default is to build it, or else to use the one beside phasorbench or on PATH."`
	DataDir    string         `group:"New cluster" type:"path" placeholder:"DIR" help:"Create the cluster's directory here. The default is the temporary directory."`
	Keep       bool           `group:"New cluster" help:"Keep the cluster's data and logs. After a failure the logs are always kept."`
	Secure     bool           `group:"New cluster" help:"Use TLS and tokens."`
	S3Profile  string         `group:"New cluster" name:"s3-profile" enum:",latency,slow-down" default:"" placeholder:"NAME" help:"Use SeaweedFS behind a proxy: latency delays each request, and slow-down also refuses 30%."`
	Nodes      int            `group:"New cluster" help:"Replace the workload's node count, with 256 ranges for each."`
	Retention  *time.Duration `group:"New cluster" help:"Replace the workload's retention. 0 keeps all points."`
	NodeArg    []string       `group:"New cluster" sep:"none" placeholder:"ARG" help:"Append an argument to each node's command line. Repeatable."`
	JournalArg []string       `group:"New cluster" sep:"none" placeholder:"ARG" help:"Append an argument to each journal replica's command line. Repeatable."`
	URL        string         `group:"Existing cluster" help:"Drive the cluster at these comma-separated URLs, and apply no faults."`
	Etcd       []string       `group:"Existing cluster" placeholder:"HOST:PORT" help:"Its etcd endpoints, to measure takeovers."`
	Victim     []string       `group:"Existing cluster" placeholder:"NODE" help:"The nodes that will fail. They become the workload's victims, in place of the busiest nodes."`
	Shard      string         `group:"Existing cluster" default:"0/1" placeholder:"INDEX/COUNT" help:"Drive and check one of COUNT shares of the streams."`

	Credentials security.ClientFlags `embed:"" group:"Existing cluster"`
}

func (c *runCommand) Run(ctx context.Context) (err error) {
	w, err := c.loadWorkload()
	if err != nil {
		return err
	}
	if c.URL == "" && w.EmulatesLinks() {
		if err := bench.EnterPrivateNetwork(ctx); err != nil {
			return err
		}
	}
	options := bench.Options{URL: c.URL, Secure: c.Secure, EtcdEndpoints: c.Etcd, Victims: c.Victim, Seed: c.Seed, Start: c.Start, PeerPython: c.PeerPython}
	if options.Client.TLS, options.Client.Token, err = c.Credentials.Load(); err != nil {
		return err
	}
	if options.Shard, err = parseShard(c.Shard); err != nil {
		return err
	}
	if options.Schedule, err = c.loadSchedule(w); err != nil {
		return err
	}
	if c.CPUProfile != "" {
		profile, err := os.Create(c.CPUProfile)
		if err != nil {
			return err
		}
		defer profile.Close()
		options.CPUProfile = profile
	}
	var report *bench.Report
	defer func() { // Runs last, so that the summary ends the output.
		if report != nil {
			report.WriteSummary(os.Stdout)
		}
	}()
	if c.URL == "" {
		if options.DataDirectory, err = c.createDataDirectory(); err != nil {
			return err
		}
		defer func() { c.removeData(options.DataDirectory, err != nil && ctx.Err() == nil) }()
		if options.Binary, err = c.findBinary(ctx, options.DataDirectory); err != nil {
			return err
		}
	}

	debug.SetGCPercent(gcPercent)
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	if report, err = bench.Run(ctx, w, options); err != nil {
		return err
	}
	if err := c.writeReport(report); err != nil {
		return err
	}
	if len(report.Violations) > 0 {
		return errPromiseBroken
	}
	return nil
}

func (c *runCommand) loadWorkload() (workload.Workload, error) {
	if c.Scale <= 0 || c.Duration < 0 || c.Nodes < 0 {
		return workload.Workload{}, fmt.Errorf("--scale=%v, --duration=%s and --nodes=%d must be positive", c.Scale, c.Duration, c.Nodes)
	}
	w, err := workload.Load(c.Workload)
	if err != nil {
		return w, err
	}
	if w = w.Scale(c.Scale); c.Duration > 0 {
		w = w.WithDuration(c.Duration)
	}
	if c.Nodes > 0 {
		w.Cluster.Nodes, w.Cluster.Ranges = c.Nodes, 0
	}
	if c.FramesPerCall > 0 {
		for index := range w.Groups {
			w.Groups[index].FramesPerCall = int64(c.FramesPerCall)
		}
	}
	if c.S3Profile != "" {
		w.Cluster.S3 = workload.S3Profiles[c.S3Profile]
	}
	if c.Retention != nil {
		w.Cluster.Retention = workload.Duration(*c.Retention)
	} else if c.URL != "" {
		w.Cluster.Retention = 0 // A run never changes the retention of an existing cluster.
	}
	w.Cluster.NodeArgs, w.Cluster.JournalArgs = append(w.Cluster.NodeArgs, c.NodeArg...), append(w.Cluster.JournalArgs, c.JournalArg...)
	return w, nil
}

// loadSchedule returns nil for a workload without episodes.
func (c *runCommand) loadSchedule(w workload.Workload) (*faultplan.Schedule, error) {
	switch {
	case w.Episodes == nil && (c.Schedule != "" || c.Episodes > 0):
		return nil, fmt.Errorf("--schedule and --episodes need a workload with episodes, and %q has none", w.Name)
	case w.Episodes == nil:
		return nil, nil
	case c.Schedule != "":
		return readJSONFile[faultplan.Schedule](c.Schedule)
	default:
		return w.DrawSchedule(c.Seed, int(c.Episodes))
	}
}

func parseShard(text string) (shard load.Shard, err error) {
	if _, err := fmt.Sscanf(text, "%d/%d", &shard.Index, &shard.Count); err != nil || shard.Index < 0 || shard.Index >= shard.Count {
		return shard, fmt.Errorf("--shard=%q, expected INDEX/COUNT with INDEX from 0 to COUNT-1", text)
	}
	return shard, nil
}

func (c *runCommand) createDataDirectory() (string, error) {
	if c.DataDir != "" {
		if err := os.MkdirAll(c.DataDir, 0o755); err != nil {
			return "", err
		}
	}
	return os.MkdirTemp(c.DataDir, "phasorbench-")
}

// removeData removes the directory that createDataDirectory made.
func (c *runCommand) removeData(directory string, keepsLogs bool) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !c.Keep && (!keepsLogs || entry.Name() != localcluster.LogDirectoryName) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	if err != nil {
		slog.Warn("removal of the cluster's data failed", "error", err)
	}
	if os.Remove(directory) != nil {
		slog.Info("kept the cluster's files", "directory", directory)
	}
}

// findBinary prefers a build, which matches the source that the user is looking at.
func (c *runCommand) findBinary(ctx context.Context, buildDirectory string) (string, error) {
	if c.Binary != "" {
		return c.Binary, nil
	}
	built := filepath.Join(buildDirectory, "phasordb")
	buildError := localcluster.BuildBinary(ctx, built)
	if buildError == nil {
		return built, nil
	}
	if !errors.Is(buildError, localcluster.ErrNoSource) {
		return "", buildError
	}
	self, _ := os.Executable()
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), "phasordb"), "phasordb"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("phasordb is neither beside phasorbench nor on PATH, and %w: pass --binary", buildError)
}

func (c *runCommand) writeReport(report *bench.Report) error {
	if c.Report == "" {
		return nil
	}
	content, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return fmt.Errorf("encode the report: %w", err)
	}
	return os.WriteFile(c.Report, append(content, '\n'), 0o644)
}
