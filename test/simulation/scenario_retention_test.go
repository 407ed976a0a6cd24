//go:build e2e

package simulation

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// The device of the scenario has deviceFrameCount frames, 4 in each second, which are two days old.
const (
	deviceFrameCount = 1200
	devicePeriod     = int64(time.Second / 4)
)

// No subscriber selects a name without digits.
var deviceStreams = []series.Stream{series.Named("old/status"), series.Named("old/value"), series.Named("old/kept")}

// deviceContent has the windows of deviceStreams[1], and the number of points of each stream.
type deviceContent struct {
	Windows     []series.Window
	PointCounts [3]int
}

func (s *nodeService) queryDevice(ctx context.Context, interval *series.Interval) (*deviceContent, error) {
	ctx, service, peers := s.openQueries(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, ids, content := source.NewReader(peers.Scheduler, peers.NewRouter(service)), series.ListIDs(deviceStreams), new(deviceContent)
	executor, hasExpired := &query.Executor{Reader: reader}, false
	executor.Reader.ObserveExpiry = func(series.StreamID, int64) { hasExpired = true }
	result, err := executor.ScanWindows(ctx, &query.Plan{Selection: query.SelectIDs(ids[1:2]), Bounds: query.Bounds{Interval: *interval},
		Status: query.StatusRule{IsStrict: true}, Windows: &query.WindowRule{Width: 10 * time.Second}})
	if err != nil {
		return nil, err
	}
	for part, err := range result.Parts {
		if err != nil {
			return nil, err
		}
		for _, window := range part.Data {
			content.Windows = append(content.Windows, window.Window)
		}
	}
	if hasExpired {
		return nil, series.Errorf(series.CodeUnavailable, "points expired during the query")
	}
	points, err := reader.RawMany(ctx, ids, *interval)
	for index := range points {
		content.PointCounts[index] = len(points[index].Times)
	}
	return content, err
}

// submitDeviceFrames writes frameCount frames of deviceStreams[index], from firstFrame on. Frame 0 is at start.
func (u *undoClient) submitDeviceFrames(index int, start, firstFrame, frameCount int64) *clientWrite {
	frames := batch.Frames{ColumnCount: 1}
	for frame := firstFrame; frame < firstFrame+frameCount; frame++ {
		value := float64(frame * frame % 101)
		if index == 0 {
			value = float64(0x8000 * (frame % 47 / 44))
		}
		frames.Times, frames.Values = append(frames.Times, start+frame*devicePeriod), append(frames.Values, value)
	}
	layout := producer.NewLayout(deviceStreams[index:index+1], u.cluster.Settings.RangeCount)
	return u.submitWrite(func(write *producer.Write) { write.AddFrames(layout, frames) })
}

// writeExpiringDevice writes the device, reads its content, and sets the rules that replace the points of deviceStreams[1] by statistics.
func (u *undoClient) writeExpiringDevice(ctx context.Context) (interval series.Interval, expected *deviceContent) {
	c, start := u.cluster, u.scheduler.Now().Add(-48*time.Hour).Truncate(time.Minute).UnixNano()
	c.readFlags = func(s *nodeService, ctx context.Context, streams []series.Stream, interval series.Interval) ([]*rollup.Flags, error) {
		return s.newPeers("").ReadFlags(ctx, streams, interval)
	}
	interval = series.Interval{Start: start, End: start + deviceFrameCount*devicePeriod}
	for index := range deviceStreams {
		u.waitForWrite(ctx, u.submitDeviceFrames(index, start, 0, deviceFrameCount))
	}
	expected, err := callUntilAnswered(ctx, u, (*nodeService).queryDevice, &interval)
	c.requireNoError(err)
	for _, rule := range []series.RetentionRule{{Prefix: "old/kept"}, {Prefix: "old/", RawAge: 24 * time.Hour, StatisticsWidth: time.Second}} {
		_, err := callUntilAnswered(ctx, u, (*nodeService).ChangeRetentionRule, &pb.ChangeRetentionRuleRequest{Rule: pb.NewRetentionRule(rule)})
		c.requireNoError(err)
	}
	return interval, expected
}

func isSameWindow(a, b series.Window) bool {
	return a.Start == b.Start && a.Count == b.Count && a.Max == b.Max && math.Abs(a.Mean-b.Mean)+math.Abs(a.StdDev-b.StdDev) < 1e-9
}

// requireSummarizedDevice waits for up to timeout until deviceStreams[1] has no points. Its windows must not change.
func (u *undoClient) requireSummarizedDevice(ctx context.Context, interval series.Interval, expected *deviceContent, timeout time.Duration) error {
	for deadline := u.cluster.Now() + timeout; u.cluster.Now() < deadline; u.scheduler.Sleep(ctx, time.Second) {
		actual, err := callUntilAnswered(ctx, u, (*nodeService).queryDevice, &interval)
		if err == nil && !slices.EqualFunc(actual.Windows, expected.Windows, isSameWindow) {
			err = fmt.Errorf("the windows are %v, expected %v", actual.Windows, expected.Windows)
		}
		if err != nil || actual.PointCounts[1] == 0 {
			return err
		}
	}
	return fmt.Errorf("the points of %s have not expired within %v", deviceStreams[1].Name, timeout)
}

func (u *undoClient) summarizeDevice(ctx context.Context) error {
	interval, expected := u.writeExpiringDevice(ctx)
	c := u.cluster
	for round := range 200 {
		if owner := c.FindOwner(series.RangeOf(deviceStreams[c.random.IntN(2)].ID, c.Settings.RangeCount)); round < 3 && owner != nil && owner.IsRunning() {
			u.scheduler.Sleep(ctx, c.loop.DrawDuration(0, 300*time.Millisecond))
			choose(c.random, owner.Crash, owner.Pause)(time.Second)
		}
		actual, err := callUntilAnswered(ctx, u, (*nodeService).queryDevice, &interval)
		switch {
		case err != nil:
			return err
		case len(actual.Windows) != 30 || !slices.EqualFunc(actual.Windows, expected.Windows, isSameWindow):
			return fmt.Errorf("the windows are %v, expected %v", actual.Windows, expected.Windows)
		case actual.PointCounts[0] != deviceFrameCount || actual.PointCounts[2] != deviceFrameCount:
			return fmt.Errorf("the streams have %v points, expected only those of the second to expire", actual.PointCounts)
		case actual.PointCounts[1] == 0 && round >= 3:
			return nil
		}
		u.scheduler.Sleep(ctx, 100*time.Millisecond)
	}
	return fmt.Errorf("the points of %s have not expired", deviceStreams[1].Name)
}

func TestScenarioStatisticsReplacePointsThroughTakeovers(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.Node.FlushInterval = 3, 200*time.Millisecond
	runScript(t, settings, func(c *Cluster) { c.runUndoClient((*undoClient).summarizeDevice) })
}

// Each deletion covers no point. Another producer writes its window during its check, and a flush separates some of those pairs.
func TestScenarioDeletionBehindAnUncommittedWriteKeepsItsWindow(t *testing.T) {
	const framesPerWindow = 4
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 200 * time.Millisecond
	runScript(t, settings, func(c *Cluster) {
		c.runUndoClient(func(u *undoClient, ctx context.Context) error {
			interval, expected := u.writeExpiringDevice(ctx)
			layout := producer.NewLayout(deviceStreams[1:2], settings.RangeCount)
			submitDeletion := func(start, end int64) *clientWrite {
				return u.submitWrite(func(write *producer.Write) {
					write.AddDeletion(layout, pb.Mutation_KIND_DELETE_INTERVAL, &pb.Interval{Start: start, End: end}, c.random.Uint64())
				})
			}
			u.waitForWrite(ctx, submitDeletion(interval.Start, interval.End))
			var lastDeletion, lastWrite *clientWrite
			writer := c.startUndoClient(ctx, u.endpoint)
			for frame := int64(0); frame < deviceFrameCount; frame += framesPerWindow {
				lastDeletion = submitDeletion(interval.Start+frame*devicePeriod+1, interval.Start+frame*devicePeriod+2)
				lastDeletion.mayBeInvalid = true
				u.scheduler.Sleep(ctx, c.loop.DrawDuration(0, time.Millisecond))
				lastWrite = writer.submitDeviceFrames(1, interval.Start, frame, framesPerWindow)
				u.scheduler.Sleep(ctx, 5*time.Millisecond)
			}
			u.waitForWrite(ctx, lastDeletion)
			u.waitForWrite(ctx, lastWrite)
			return u.requireSummarizedDevice(ctx, interval, expected, 30*time.Second)
		})
	})
}
