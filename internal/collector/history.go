package collector

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/series"
)

// History reads stored points.
type History interface {
	// FindNearest has the contract of (*client.Client).Nearest.
	FindNearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error)
	// ReadPoints has the contract of (*client.Client).RawMany.
	ReadPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error)
}

// overwriteDetector finds the frames that would overwrite different points of which overlapTracker cannot know:
// those of another collector, or of a lost spool directory. Concurrent lookups and comparisons must be for different devices.
type overwriteDetector struct {
	history History
	// isForbidden is set if the token may not read.
	isForbidden atomic.Bool

	mutex sync.Mutex
	// devices holds the result of the last lookup of each device.
	devices map[string]deviceHistory
	// initialHistories omits the points that were added since each device's first lookup, which a redundant collector does continuously.
	initialHistories map[string]deviceHistory
}

// deviceHistory states that a device has no points from storedEnd on, and none in unused.
type deviceHistory struct {
	storedEnd  int64
	unused     series.Interval
	lookedUpAt time.Time
}

func (h deviceHistory) canHavePoints(interval series.Interval) bool {
	end := min(interval.End, h.storedEnd)
	return interval.Start < end && (interval.Start < h.unused.Start || end > h.unused.End)
}

// canHavePoints reports whether a device can have had points in interval at its first lookup.
func (d *overwriteDetector) canHavePoints(deviceName string, interval series.Interval) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state, isKnown := d.initialHistories[deviceName]
	return !isKnown || state.canHavePoints(interval)
}

func (d *overwriteDetector) getHistory(deviceName string) deviceHistory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.devices[deviceName]
}

func (d *overwriteDetector) forgetHistory(deviceName string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.devices, deviceName)
}

func (d *overwriteDetector) setHistory(deviceName string, state deviceHistory) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.devices[deviceName] = state
	if initial, isKnown := d.initialHistories[deviceName]; isKnown {
		state = deviceHistory{storedEnd: min(state.storedEnd, initial.storedEnd), unused: cmp.Or(state.unused, initial.unused)}
	}
	d.initialHistories[deviceName] = state
}

// loadHistories looks up the last stored frame of each of deviceNames.
func (d *overwriteDetector) loadHistories(ctx context.Context, addedAt time.Time, deviceNames ...string) error {
	if d.isForbidden.Load() {
		return nil
	}
	ids := make([]series.StreamID, len(deviceNames))
	for index, name := range deviceNames {
		ids[index] = series.IDFromName(name + timeQualitySuffix)
	}
	latest, err := d.history.FindNearest(ctx, ids, series.EndOfTime, series.Backward)
	if series.HasCode(err, series.CodeForbidden) {
		d.isForbidden.Store(true)
		return nil
	}
	isDamaged := series.HasCode(err, series.CodeDataLoss)
	if err != nil && !isDamaged {
		return fmt.Errorf("look up the last frames of %d devices, such as %q: %w", len(deviceNames), deviceNames[0], err)
	}
	for index, name := range deviceNames {
		state := deviceHistory{storedEnd: minFrameTime, lookedUpAt: time.Now()}
		switch {
		case isDamaged && len(deviceNames) > 1:
			if err := d.loadHistories(ctx, addedAt, name); err != nil {
				return err
			}
			continue
		case isDamaged: // Damage must not take the frames of a correct clock out of their streams.
			state.storedEnd = cmp.Or(addedAt, time.Now()).Add(-maxClockStep).UnixNano()
		case latest[index] != nil:
			state.storedEnd = latest[index].Time + 1
		}
		d.setHistory(name, state)
	}
	return nil
}

// listConflicts returns the indexes of the frames that differ from stored points at their times.
func (d *overwriteDetector) listConflicts(ctx context.Context, source openSource, times []int64, values []float64, addedAt time.Time) ([]int, error) {
	return d.compareFrames(ctx, source, times, values, addedAt, differsFromStored)
}

// conflictFunc compares a frame with the stored points of its streams. stored is nil if those have no point near frameTime.
type conflictFunc func(stored []series.Points, frameTime int64, values []float64) bool

// compareFrames returns the indexes of the frames that satisfy isConflict.
func (d *overwriteDetector) compareFrames(
	ctx context.Context, source openSource, times []int64, values []float64, addedAt time.Time, isConflict conflictFunc,
) (conflicts []int, err error) {
	_, overlapNumber := parseOverlapName(source.deviceName)
	if time.Since(d.getHistory(source.deviceName).lookedUpAt) > maxJitter {
		err = d.loadHistories(ctx, addedAt, source.deviceName)
	}
	if err != nil || d.isForbidden.Load() {
		return nil, err
	}
	state := d.getHistory(source.deviceName)
	// A wrong timestamp starts another run, so that no read spans the device's history.
	for start, end := 0, 1; start < len(times); start, end = end, end+1 {
		for end < len(times) && time.Duration(times[end]-times[end-1]).Abs() <= time.Second {
			end++
		}
		interval := series.Interval{Start: slices.Min(times[start:end]), End: min(slices.Max(times[start:end])+1, state.storedEnd)}
		stored, err := d.readStoredPoints(ctx, source.streamIDs, interval, &state)
		isDamaged := series.HasCode(err, series.CodeDataLoss) // That is permanent, and must not stop the collection.
		if err != nil && !isDamaged {
			return nil, fmt.Errorf("read the stored frames of device %q: %w", source.deviceName, err)
		}
		for index := start; index < end; index++ {
			if isDamaged && overlapNumber < maxOverlapNumber || isConflict(stored, times[index], values[index*len(source.streamIDs):]) {
				conflicts = append(conflicts, index)
			}
		}
	}
	d.setHistory(source.deviceName, state)
	return conflicts, nil
}

// readStoredPoints returns nil if the first of ids, in which each frame has a point, has none in interval.
func (d *overwriteDetector) readStoredPoints(ctx context.Context, ids []series.StreamID, interval series.Interval, state *deviceHistory) ([]series.Points, error) {
	if !state.canHavePoints(interval) {
		return nil, nil
	}
	switch next, err := d.history.FindNearest(ctx, ids[:1], interval.Start, series.Forward); {
	case err != nil:
		return nil, err
	case next[0] == nil:
		state.storedEnd = interval.Start
	case next[0].Time >= interval.End:
		state.unused = series.Interval{Start: interval.Start, End: next[0].Time}
	default:
		return d.history.ReadPoints(ctx, ids, interval)
	}
	return nil, nil
}

func isAbsentOrDifferent(stored []series.Points, frameTime int64, values []float64) bool {
	if stored == nil {
		return true
	}
	_, exists := slices.BinarySearch(stored[0].Times, frameTime)
	return !exists || differsFromStored(stored, frameTime, values)
}

func differsFromStored(stored []series.Points, frameTime int64, values []float64) bool {
	for column, points := range stored {
		index, exists := slices.BinarySearch(points.Times, frameTime)
		if exists && points.Values[index] != values[column] && (!math.IsNaN(points.Values[index]) || !math.IsNaN(values[column])) {
			return true
		}
	}
	return false
}
