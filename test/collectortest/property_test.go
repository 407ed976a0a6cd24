//go:build e2e

package collectortest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/collector"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

var (
	seed            = flag.Uint64("seed", 1, "Determines the frames and the faults, but not their exact timing.")
	frameCount      = flag.Int("frames", 12_000, "The frames of all devices.")
	restartInterval = flag.Duration("restart-interval", 3*time.Second, "The mean time for which a collector runs.")
)

const (
	deviceCount    = 4
	collectorCount = 2
	waitTimeout    = 2 * time.Minute
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// collectorHost is a device file and a spool, which successive processes use.
type collectorHost struct {
	t                                   *testing.T
	arguments                           []string
	spoolDirectory, metricsURL, logPath string
	devices                             []*device
	index                               int
	process                             *exec.Cmd
	// spooled has the frames of each device that a process has had in its spool.
	spooled      map[*device][]frame
	restartCount int
}

func newCollectorHost(t *testing.T, index int, devices []*device, connectionFlags []string) *collectorHost {
	directory, metricsAddress := t.TempDir(), testport.ReserveAddress(t)
	var content []byte
	for _, d := range devices {
		d.links = append(d.links, openLink(t))
		content = fmt.Appendf(content, "[[device]]\nname = %q\nid_code = %d\naddress = 'tcp://%s'\n", d.name, idCode, d.links[index].listener.Addr())
	}
	path := filepath.Join(directory, "devices.toml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return &collectorHost{
		t: t, arguments: append([]string{"collect", path, "--metrics-listen", metricsAddress, "--silence-timeout", "10m"}, connectionFlags...),
		spoolDirectory: path + ".spool", metricsURL: "http://" + metricsAddress, logPath: filepath.Join(directory, "log"),
		devices: devices, index: index, spooled: map[*device][]frame{},
	}
}

func (c *collectorHost) start() error {
	log, err := os.OpenFile(c.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	for _, d := range c.devices {
		d.links[c.index].forgetConnection()
	}
	c.process = exec.CommandContext(c.t.Context(), clustertest.Binary(c.t), c.arguments...)
	c.process.Stderr = log
	return c.process.Start()
}

func (c *collectorHost) waitUntil(description string, condition func() bool) error {
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			log, _ := os.ReadFile(c.logPath)
			return fmt.Errorf("collector %d timed out waiting until %s; its log ends with:\n%s", c.index, description, log[max(0, len(log)-4000):])
		}
	}
	return nil
}

// confirmFrames adds the frames so far to spooled. It uses only what the collector documents: its metrics, and the time in its marker.
func (c *collectorHost) confirmFrames() (err error) {
	for _, d := range c.devices {
		err = errors.Join(err, c.waitUntil("it is connected", func() (isSent bool) {
			var preceding []frame
			preceding, isSent = d.links[c.index].sendBarrier()
			c.spooled[d] = append(c.spooled[d], preceding...)
			return isSent
		}))
	}
	for _, d := range c.devices {
		err = errors.Join(err, c.waitUntil("it has counted the barrier", func() bool {
			return clustertest.GetMetric(c.metricsURL, fmt.Sprintf(`phasordb_collect_foreign_frames_total{device=%q}`, d.name)) > 0
		}))
	}
	// The first two updates of the marker can belong to batches that precede the barrier.
	for range 3 {
		start := time.Now()
		err = errors.Join(err, c.waitUntil("it has written a batch", func() bool {
			content, _ := os.ReadFile(filepath.Join(c.spoolDirectory, "running"))
			lostSince, _ := time.Parse(time.RFC3339, string(content))
			return lostSince.After(start)
		}))
	}
	return err
}

func (c *collectorHost) stop(signal syscall.Signal) error {
	err := errors.Join(c.process.Process.Signal(signal), c.process.Wait())
	if signal == syscall.SIGKILL && c.process.ProcessState.ExitCode() == -1 {
		return nil
	}
	return err
}

// runWithRestarts leaves a process running when ctx ends.
func (c *collectorHost) runWithRestarts(ctx context.Context, random *rand.Rand) error {
	for {
		if err := c.start(); err != nil {
			return err
		}
		task.System.Sleep(ctx, time.Duration(random.Int64N(2*int64(*restartInterval))))
		if err := c.confirmFrames(); err != nil || ctx.Err() != nil {
			return err
		}
		if err := c.stop([]syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[random.IntN(4)]); err != nil {
			return err
		}
		c.restartCount++
	}
}

// failNodes causes takeovers, and outages in which both collectors build up backlogs.
func failNodes(ctx context.Context, cluster *clustertest.Cluster, random *rand.Rand) (err error) {
	for round := 1; err == nil && task.System.Sleep(ctx, time.Duration(2+random.IntN(4))*time.Second); round++ {
		names := cluster.ListNames(localcluster.RoleNode)
		if round%2 == 1 {
			names = names[random.IntN(len(names)):][:1]
		}
		for _, name := range names {
			err = errors.Join(err, cluster.Kill(name))
		}
		task.System.Sleep(ctx, time.Duration(1+random.IntN(4))*time.Second)
		for _, name := range names {
			err = errors.Join(err, cluster.Restart(name))
		}
	}
	return err
}

// readFrames returns the frames of a query. Each time must have all values of one frame that the device sent.
func readFrames(t *testing.T, connection *client.Client, d *device, ids []series.StreamID) (frames []frame) {
	columns, err := connection.RawMany(t.Context(), ids, series.AllTime)
	require.NoError(t, err)
	for _, column := range columns {
		require.True(t, slices.Equal(columns[0].Times, column.Times), "the streams of %s have different times", d.name)
	}
	for row, frameTime := range columns[0].Times {
		expected := d.frames[int(columns[0].Values[row])]
		require.Equal(t, expected.getTime(), frameTime)
		for channel, column := range columns {
			require.Equal(t, expected.getValue(channel), column.Values[row], "%s/%s at %d", d.name, channelNames[channel], frameTime)
		}
		frames = append(frames, expected)
	}
	return frames
}

// readVersions returns the frames of all runs, and the number of the preferred ones.
func readVersions(t *testing.T, connection *client.Client, d *device) (isStored map[frame]bool, preferredCount int) {
	var ids []series.StreamID
	for _, name := range channelNames {
		ids = append(ids, series.IDFromName(d.name+"/"+name))
	}
	conflicts, err := connection.Conflicts(t.Context(), ids[:1], series.AllTime)
	require.NoError(t, err)
	frames, isRead := readFrames(t, connection, d, ids), map[series.RunID]bool{}
	preferredCount = len(frames)
	for _, conflict := range conflicts[0] {
		for _, run := range conflict.Runs {
			if !isRead[run] {
				isRead[run], frames = true, append(frames, readFrames(t, connection.WithRun(run), d, ids)...)
			}
		}
	}
	isStored = map[frame]bool{}
	for _, stored := range frames {
		isStored[stored] = true
	}
	return isStored, preferredCount
}

// Two collectors with a write token are killed and stopped, while clocks step in both
// directions, frames are repeated, delayed and lost, and nodes fail.
func TestEverySpooledFrameReadsBack(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, Secure: true})
	credentials := cluster.Credentials()
	flags := []string{"--url", cluster.URL(), "--tls-ca", filepath.Join(credentials.Identity.Directory, security.AuthorityFileName), "--token", createWriteToken(t, cluster)}
	var devices []*device
	for index := range deviceCount {
		devices = append(devices, &device{name: fmt.Sprint("site", index)})
	}
	var collectors []*collectorHost
	ctx, stopFaults := context.WithCancel(t.Context())
	defer stopFaults()
	var faults errgroup.Group
	for index := range collectorCount {
		collectors = append(collectors, newCollectorHost(t, index, devices, flags))
	}
	for index, c := range collectors {
		faults.Go(func() error { return c.runWithRestarts(ctx, rand.New(rand.NewPCG(*seed, uint64(100+index)))) })
	}
	faults.Go(func() error { return failNodes(ctx, cluster, rand.New(rand.NewPCG(*seed, 200))) })
	var measurements sync.WaitGroup
	for index, d := range devices {
		measurements.Go(func() { d.run(rand.New(rand.NewPCG(*seed, uint64(index))), *frameCount/deviceCount) })
	}
	measurements.Wait()
	stopFaults()
	require.NoError(t, faults.Wait())
	for _, c := range collectors {
		require.NoError(t, c.waitUntil("its spool is empty", func() bool {
			return clustertest.GetMetric(c.metricsURL, "phasordb_collect_memory_bytes") == 0 && clustertest.GetMetric(c.metricsURL, "phasordb_collect_spool_bytes") == 0
		}))
		require.NoError(t, c.stop(syscall.SIGTERM))
	}

	connection, err := client.Connect(t.Context(), cluster.URL(), client.Options{TLS: credentials.Identity.NewMutualConfig()})
	require.NoError(t, err)
	defer connection.Close()
	var spooledCount, lostCount, alternateCount int
	for _, d := range devices {
		isStored, preferredCount := readVersions(t, connection, d)
		isCounted := map[frame]bool{}
		for _, spooled := range slices.Concat(collectors[0].spooled[d], collectors[1].spooled[d]) {
			if !isCounted[spooled] && !isStored[spooled] {
				lostCount++
			}
			isCounted[spooled] = true
		}
		spooledCount, alternateCount = spooledCount+len(isCounted), alternateCount+len(isStored)-preferredCount
	}
	t.Logf("seed=%d: %d restarts, %d spooled frames, %d of them lost; %d stored frames are not the preferred version",
		*seed, collectors[0].restartCount+collectors[1].restartCount, spooledCount, lostCount, alternateCount)
	require.Zero(t, lostCount)
	require.Greater(t, spooledCount, *frameCount/2)
	require.Positive(t, alternateCount)
}

func TestImportKeepsEveryRepetitionOfACapture(t *testing.T) {
	cluster, d, capture := clustertest.Start(t, localcluster.Config{NodeCount: 1}), &device{name: "site"}, slices.Clone(configFrame)
	for serial := range 12 * deviceRate {
		d.frames = append(d.frames, frame{serial % deviceRate, serial})
		capture = append(capture, d.frames[serial].encode()...)
	}
	path := filepath.Join(t.TempDir(), "capture.bin")
	require.NoError(t, os.WriteFile(path, capture, 0o600))
	for range 2 {
		output, err := cluster.RunCommand(t.Context(), "import", path, "--prefix", d.name, "--url", cluster.URL())
		require.NoError(t, err)
		require.Contains(t, output, "1320 frames repeat earlier times")
	}
	isStored, preferredCount := readVersions(t, cluster.ConnectClient(t.Context()), d)
	require.Len(t, isStored, len(d.frames))
	require.Equal(t, deviceRate, preferredCount)
}

func TestWriteTokenReadsOnlyDeclaredTags(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, Secure: true})
	options := client.Options{TLS: cluster.Credentials().Identity.NewAnonymousConfig(), Token: createWriteToken(t, cluster)}
	time.Sleep(2 * security.ReloadInterval)
	store := &collector.Cluster{Dial: func(ctx context.Context) (*client.Client, error) { return client.Connect(ctx, cluster.URL(), options) }}
	require.NoError(t, store.Connect(t.Context()))
	defer store.Close()
	for _, name := range []string{"site/PMU/status", "north::site/PMU/status"} {
		stream := series.Named(name)
		for _, idCode := range []string{"11", "12"} {
			stream.Tags = map[string]string{"id_code": idCode, "latitude": "37.87"}
			actual, err := store.ClaimStreams(t.Context(), []series.Stream{stream})
			require.NoError(t, err)
			require.Equal(t, []*series.Stream{{ID: stream.ID, Tags: map[string]string{"id_code": "11"}}}, actual)
		}
	}
}

func createWriteToken(t *testing.T, cluster *clustertest.Cluster) string {
	token, err := cluster.RunCommand(t.Context(), "token", "create", "collector", "--scope", "write", "--tokens-file", cluster.Credentials().TokensFile)
	require.NoError(t, err)
	return strings.TrimSpace(token)
}
