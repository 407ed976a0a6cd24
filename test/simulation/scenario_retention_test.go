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

func (u *undoClient) writeDevice(ctx context.Context, start int64) {
	for index, stream := range deviceStreams {
		var points series.Points
		for frame := range int64(deviceFrameCount) {
			value := float64(frame * frame % 101)
			if index == 0 {
				value = float64(0x8000 * (frame % 47 / 44))
			}
			points.Times, points.Values = append(points.Times, start+frame*devicePeriod), append(points.Values, value)
		}
		layout := producer.NewLayout([]series.Stream{stream}, u.cluster.Settings.RangeCount)
		u.waitForWrite(ctx, u.submitWrite(func(write *producer.Write) {
			write.AddFrames(layout, batch.Frames{ColumnCount: 1, Times: points.Times, Values: points.Values})
		}))
	}
}

func (u *undoClient) summarizeDevice(ctx context.Context) error {
	start := u.scheduler.Now().Add(-48 * time.Hour).Truncate(time.Minute).UnixNano()
	interval := series.Interval{Start: start, End: start + deviceFrameCount*devicePeriod}
	u.writeDevice(ctx, start)
	expected, err := callUntilAnswered(ctx, u, (*nodeService).queryDevice, &interval)
	if err != nil {
		return err
	}
	for _, rule := range []series.RetentionRule{{Prefix: "old/kept"}, {Prefix: "old/", RawAge: 24 * time.Hour, StatisticsWidth: time.Second}} {
		if _, err := callUntilAnswered(ctx, u, (*nodeService).ChangeRetentionRule, &pb.ChangeRetentionRuleRequest{Rule: pb.NewRetentionRule(rule)}); err != nil {
			return err
		}
	}
	isSame := func(a, b series.Window) bool {
		return a.Start == b.Start && a.Count == b.Count && a.Max == b.Max && math.Abs(a.Mean-b.Mean)+math.Abs(a.StdDev-b.StdDev) < 1e-9
	}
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
		case len(actual.Windows) != 30 || !slices.EqualFunc(actual.Windows, expected.Windows, isSame):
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
	runScript(t, settings, func(c *Cluster) {
		c.readFlags = func(s *nodeService, ctx context.Context, streams []series.Stream, interval series.Interval) ([]*rollup.Flags, error) {
			return s.newPeers("").ReadFlags(ctx, streams, interval)
		}
		c.runUndoClient((*undoClient).summarizeDevice)
	})
}
