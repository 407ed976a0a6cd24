//go:build e2e

package gc_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	streamCount = 12
	runPoints   = 2000
	waitTimeout = time.Minute
)

// testCluster flushes and collects several times a second, and caches nothing.
type testCluster struct {
	*clustertest.Cluster
	t               *testing.T
	client          *client.Client
	writer          *client.Writer
	objectDirectory string
	streams         []series.Stream
	ids             []series.StreamID
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, objectDirectory: t.TempDir()}
	c.Cluster = clustertest.Start(t, localcluster.Config{NodeCount: 3, RangeCount: 6, ObjectStoreURL: localcluster.FileURL(c.objectDirectory),
		ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval=150ms", "--cache-size=1"}}})
	c.client = c.ConnectClient(t.Context())
	c.writer = c.client.NewWriter(client.WriterOptions{RetryTimeout: waitTimeout})
	for index := range streamCount {
		stream := series.Named(fmt.Sprint("stream", index))
		c.streams, c.ids = append(c.streams, stream), append(c.ids, stream.ID)
	}
	return c
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) runCommand(name string, arguments ...string) (string, error) {
	return c.RunCommand(c.t.Context(), slices.Concat([]string{name}, arguments, []string{"--url", c.URL()})...)
}

func (c *testCluster) requireOutput(expected, name string, arguments ...string) {
	c.t.Helper()
	if actual, err := c.runCommand(name, arguments...); err != nil || !strings.Contains(actual, expected) {
		c.t.Fatalf("%s %v printed %q and returned %v, expected %q", name, arguments, actual, err, expected)
	}
}

// makeRun returns incompressible points whose values depend only on their times.
func makeRun(start int64, count int) (points series.Points) {
	for time := start; time < start+int64(count); time++ {
		points.Times, points.Values = append(points.Times, time), append(points.Values, math.Float64frombits(uint64(time)*0x9e3779b97f4a7c15>>2^uint64(time*time)))
	}
	return points
}

func (c *testCluster) writeRun(ctx context.Context, streams []series.Stream, points series.Points) error {
	var runs []client.Run
	for _, stream := range streams {
		runs = append(runs, client.Run{Stream: stream, Points: points})
	}
	ack, err := c.writer.Write(ctx, runs...)
	if err != nil {
		return err
	}
	return ack.Wait(ctx)
}

func (c *testCluster) checkPoints(ctx context.Context, ids []series.StreamID, interval series.Interval, expected series.Points) error {
	results, err := c.client.RawMany(ctx, ids, interval)
	for index, actual := range results {
		if !slices.Equal(actual.Times, expected.Times) || !slices.Equal(actual.Values, expected.Values) {
			return fmt.Errorf("stream %d has %d points in %v that differ from the expected %d", index, len(actual.Times), interval, len(expected.Times))
		}
	}
	return err
}

// waitForVerification waits until the undamaged trees satisfy condition.
func (c *testCluster) waitForVerification(condition func(*client.Verification) bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		result, err := c.client.Verify(c.t.Context(), client.VerifyOptions{})
		c.requireNoError(err)
		if result.DamageCount == 0 && condition(result) {
			return
		}
		if result.DamageCount > 0 || time.Now().After(deadline) {
			directories, _ := filepath.Glob(filepath.Join(c.objectDirectory, "hints", "*"))
			hints, _ := filepath.Glob(filepath.Join(c.objectDirectory, "hints", "*", "*"))
			c.t.Fatalf("verification is %+v, with the hints %v in %v", result, hints, directories)
		}
	}
}

func (c *testCluster) waitUntilCompact(expectedPoints uint64) {
	c.t.Helper()
	c.waitForVerification(func(result *client.Verification) bool {
		_, err := os.Stat(filepath.Join(c.objectDirectory, "hints"))
		return errors.Is(err, os.ErrNotExist) && result.PointCount == expectedPoints && result.StoredBytes < 2*result.ReachableBytes+4096
	})
}

func TestSpaceIsFreedAndQueriesAreRightWhileNodesCrashAndPause(t *testing.T) {
	c := startCluster(t)
	constant := makeRun(0, 4*runPoints)
	c.requireNoError(c.writeRun(t.Context(), c.streams, constant))
	var isStopped atomic.Bool
	var roundCount, queryCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	repeat := func(step func() error) {
		group.Go(func() (err error) {
			for ; err == nil && !isStopped.Load() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				err = step()
			}
			return err
		})
	}
	// Each round rewrites a quarter of the constant points with the same values,
	// in half of the streams, so the objects that queries read keep being replaced.
	repeat(func() error {
		round := int(roundCount.Add(1))
		return c.writeRun(ctx, c.streams[:streamCount/2], constant.Slice(round/8%4*runPoints, (round/8%4+1)*runPoints))
	})
	repeat(func() error {
		queryCount.Add(1)
		return c.checkPoints(ctx, c.ids, series.AllTime, constant)
	})
	repeat(func() error {
		result, err := c.client.Verify(ctx, client.VerifyOptions{})
		if err == nil && result.DamageCount > 0 {
			err = fmt.Errorf("damages: %+v", result.Damages)
		}
		return err
	})
	waitForProgress := func() {
		rounds, queries := roundCount.Load()+32, queryCount.Load()+3
		for ctx.Err() == nil && (roundCount.Load() < rounds || queryCount.Load() < queries) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for index, fault := range []struct{ begin, end func(string) error }{{c.Kill, c.Restart}, {c.Pause, c.Resume}, {c.Kill, c.Restart}} {
		waitForProgress()
		c.requireNoError(fault.begin(localcluster.NodeName(index)))
		waitForProgress()
		c.requireNoError(fault.end(localcluster.NodeName(index)))
	}
	waitForProgress()
	isStopped.Store(true)
	c.requireNoError(group.Wait())
	c.waitUntilCompact(streamCount * 4 * runPoints)

	c.requireOutput("The undo period is", "deletions", "period", "0", "--yes") // Otherwise deleted points keep their space.
	for index, stream := range c.streams {
		var err error
		if index%2 == 0 {
			_, err = c.writer.DeleteStream(t.Context(), stream)
		} else {
			_, err = c.writer.DeleteInterval(t.Context(), stream, series.Interval{Start: 10, End: series.EndOfTime})
		}
		c.requireNoError(err)
	}
	c.requireNoError(c.writer.Flush(t.Context()))
	c.requireNoError(c.Kill(localcluster.NodeName(1)))
	c.waitUntilCompact(streamCount / 2 * 10)
	c.requireNoError(c.checkPoints(t.Context(), c.ids[1:2], series.AllTime, constant.Slice(0, 10)))
}

func TestRetentionFreesTheSpaceOfIdleStreamsWithPointsDated2099(t *testing.T) {
	c := startCluster(t)
	expired := makeRun(time.Now().Add(-2*time.Hour).UnixNano(), 20*runPoints)
	recent, future := makeRun(time.Now().Add(-50*time.Minute).UnixNano(), 5), makeRun(time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(), 1)
	all := series.Points{Times: slices.Concat(expired.Times, recent.Times, future.Times), Values: slices.Concat(expired.Values, recent.Values, future.Values)}
	c.requireNoError(c.writeRun(t.Context(), c.streams, all))
	for _, refused := range [][]string{{"1h"}, {"30", "--yes"}, {"soon", "--yes"}} {
		if output, err := c.runCommand("retention", refused...); err == nil {
			t.Fatalf("retention %v printed %q, expected a failure", refused, output)
		}
	}
	c.waitUntilCompact(uint64(streamCount * len(all.Times)))
	c.requireOutput("Retention is off", "retention")

	c.requireOutput("Retention is 1h0m0s", "retention", "1h", "--yes")
	c.requireNoError(c.Kill(localcluster.NodeName(1)))
	c.waitUntilCompact(streamCount * 6)
	c.requireNoError(c.checkPoints(t.Context(), c.ids, series.AllTime, all.Slice(len(expired.Times), len(all.Times))))
	c.requireOutput("Retention is 1h0m0s", "retention")

	c.requireOutput("Retention is off", "retention", "off")
	c.requireNoError(c.writeRun(t.Context(), c.streams, expired))
	c.waitUntilCompact(uint64(streamCount * len(all.Times)))
}

func TestVerifyCommandNamesTheStreamOfACorruptLeaf(t *testing.T) {
	c := startCluster(t)
	c.requireNoError(c.writeRun(t.Context(), c.streams[:1], makeRun(0, 4*runPoints)))
	c.waitUntilCompact(4 * runPoints)
	c.requireOutput("1 streams and 8000 flushed points", "verify")
	paths, err := filepath.Glob(filepath.Join(c.objectDirectory, "*", "*-0"))
	c.requireNoError(err)
	data, err := os.ReadFile(paths[0])
	c.requireNoError(err)
	data[len(data)/2] ^= 1
	c.requireNoError(os.WriteFile(paths[0], data, 0o600))
	if output, err := c.runCommand("verify"); err == nil || !strings.Contains(output, `damaged: stream "stream0"`) {
		t.Fatalf("verify printed %q and returned %v, expected the damaged stream and a failure", output, err)
	}
	if _, err := c.client.Raw(t.Context(), c.ids[0], series.AllTime); !series.HasCode(err, series.CodeDataLoss) {
		t.Fatalf("Raw returned %v, expected data_loss", err)
	}

	result, err := c.client.Verify(t.Context(), client.VerifyOptions{})
	c.requireNoError(err)
	lost := result.Damages[0].Interval
	_, err = c.writer.DeleteInterval(t.Context(), c.streams[0], lost)
	c.requireNoError(errors.Join(err, c.writer.Flush(t.Context())))
	for deadline := time.Now().Add(waitTimeout); result.PointCount == 4*runPoints && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		result, err = c.client.Verify(t.Context(), client.VerifyOptions{})
		c.requireNoError(err)
	}
	// Only the undo of the deletion still needs the leaf.
	c.requireOutput("deleted points", "verify", "--range", fmt.Sprint(result.Damages[0].Range), "--drop-damaged")
	c.waitUntilCompact(uint64(4*runPoints - (lost.End - lost.Start)))
}
