package devices

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// killMargin is the time before the kill of a process whose frames that process need not have stored.
const killMargin = workload.Duration(time.Second)

// version is the answers for all channels of a device, in the order of getValues.
type version []series.Points

// Verify reads every version of every stream, after Stop.
func (f *Fleet) Verify(ctx context.Context) error {
	var mutex sync.Mutex
	return task.System.ForEach(ctx, f.Count, runtime.GOMAXPROCS(0), func(ctx context.Context, device int) error {
		preferred, alternates, err := f.readVersions(ctx, device)
		if err != nil {
			return fmt.Errorf("read %s: %w", f.getDeviceName(device), err)
		}
		comparison := deviceComparison{signal: f.signal, device: device, deliveries: f.devices[device].deliveries}
		comparison.compare(preferred, alternates)
		var runFrameCount int64
		for frameIndex := range comparison.isStored {
			if frameIndex >= f.firstRunIndex {
				runFrameCount++
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		f.results.Add(comparison.Findings)
		f.results.StoredPoints += int64(len(comparison.isStored)) * channelCount
		f.results.RunPoints += runFrameCount * channelCount
		f.results.ConflictingFrames += int64(len(comparison.isStored) - len(preferred[0].Times))
		return nil
	})
}

// readVersions returns the answer of an ordinary query, and the runs that conflict.
func (f *Fleet) readVersions(ctx context.Context, device int) (preferred version, alternates []version, err error) {
	ids := f.listStreamIDs(device)
	conflicts, err := f.client.Conflicts(ctx, ids, series.AllTime)
	if err != nil {
		return nil, nil, err
	}
	isRead := map[series.RunID]bool{}
	for _, conflict := range slices.Concat(conflicts...) {
		for _, run := range conflict.Runs {
			if isRead[run] {
				continue
			}
			alternate, err := f.client.WithRun(run).RawMany(ctx, ids, series.AllTime)
			if err != nil {
				return nil, nil, err
			}
			isRead[run], alternates = true, append(alternates, alternate)
		}
	}
	preferred, err = f.client.RawMany(ctx, ids, series.AllTime)
	return preferred, alternates, err
}

// deviceComparison compares the stored frames of one device with those that it sent.
type deviceComparison struct {
	*signal
	check.Findings
	device     int
	deliveries []*delivery
	// isStored has the indexes of the frames that some version has exactly.
	isStored map[int64]bool
}

func (c *deviceComparison) compare(preferred version, alternates []version) {
	c.isStored = map[int64]bool{}
	c.compareVersion(preferred)
	for _, alternate := range alternates {
		c.compareVersion(alternate)
	}
	for frameIndex := range c.isStored {
		timestamp := c.getTime(c.getClockIndex(c.device, frameIndex)).UnixNano()
		if _, isFound := slices.BinarySearch(preferred[indexChannel].Times, timestamp); !isFound {
			c.record(&c.WrongAnswers, "a run has frame %d, but an ordinary query omits its time=%d", frameIndex, timestamp)
		}
	}
	isLost := map[int64]bool{}
	for _, current := range c.deliveries {
		end := current.end
		if !current.process.killedAt.IsZero() {
			end -= c.CountFrames(killMargin)
		}
		for frameIndex := current.start; frameIndex < end; frameIndex++ {
			if !c.isStored[frameIndex] && !isLost[frameIndex] {
				isLost[frameIndex] = true
				c.record(&c.LostPoints, "frame %d reached a surviving collector, and is in no version", frameIndex)
			}
		}
	}
}

// compareVersion requires that each row is one whole frame, at the time that it states.
func (c *deviceComparison) compareVersion(actual version) {
	times := actual[indexChannel].Times
	for channel, points := range actual {
		if len(points.Times) != len(times) {
			c.record(&c.WrongAnswers, "channel %d has %d points, and channel %d has %d", channel, len(points.Times), indexChannel, len(times))
			return
		}
	}
	for row, timestamp := range times {
		frameIndex := int64(actual[indexChannel].Values[row])
		switch {
		case row > 0 && timestamp <= times[row-1]:
			c.record(&c.DuplicatePoints, "time=%d follows time=%d", timestamp, times[row-1])
		case !c.isSent(frameIndex) || !c.equalsFrame(actual, row, frameIndex):
			c.record(&c.WrongAnswers, "the row at time=%d is not the sent frame %d", timestamp, frameIndex)
		default:
			c.isStored[frameIndex] = true
			c.CheckedPoints += channelCount
		}
	}
}

func (c *deviceComparison) isSent(frameIndex int64) bool {
	return slices.ContainsFunc(c.deliveries, func(current *delivery) bool { return frameIndex >= current.start && frameIndex < current.end })
}

func (c *deviceComparison) equalsFrame(actual version, row int, frameIndex int64) bool {
	expectedTime := c.getTime(c.getClockIndex(c.device, frameIndex)).UnixNano()
	for channel, expected := range c.getValues(c.device, frameIndex) {
		if actual[channel].Times[row] != expectedTime || math.Float64bits(actual[channel].Values[row]) != math.Float64bits(float64(expected)) {
			return false
		}
	}
	return true
}

// record adds the points of one frame to counter, and describes the first difference.
func (c *deviceComparison) record(counter *int64, format string, arguments ...any) {
	*counter += channelCount
	if len(c.Examples) == 0 {
		c.Examples = append(c.Examples, "device="+c.getDeviceName(c.device)+": "+fmt.Sprintf(format, arguments...))
	}
}
