package acquisition

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// maxLagIncrease is the largest increase in the age of a device's newest frame that is not taken for a step back of its clock.
const maxLagIncrease = 2 * time.Second

// History reads stored points.
type History interface {
	// FindNearest has the contract of (*client.Client).Nearest.
	FindNearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error)
	// ReadPoints has the contract of (*client.Client).RawMany.
	ReadPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error)
}

// overwriteDetector finds the frames that would overwrite different points of which overlapTracker cannot know:
// those of another collector, or of a lost spool directory. It reads nothing while a device's clock advances normally.
type overwriteDetector struct {
	history History
	devices map[string]deviceHistory
	// isForbidden is set if the token may not read.
	isForbidden bool
}

type deviceHistory struct {
	// At the last lookup, the device had no points from storedEnd on, and none in unused.
	storedEnd int64
	unused    series.Interval
	// isFresh is set from the lookup until the next frames.
	isFresh bool
	// lastTime is that of the last frame, and lastAddedAt that of its entry, which is zero for an earlier process.
	lastTime    int64
	lastAddedAt time.Time
}

// hasClockFallenBehind reports whether frames up to lastTime can have times that another collector has used since the lookup.
func (h deviceHistory) hasClockFallenBehind(lastTime int64, addedAt time.Time) bool {
	if addedAt.IsZero() != h.lastAddedAt.IsZero() {
		return true
	}
	return addedAt.Sub(h.lastAddedAt)-time.Duration(lastTime-h.lastTime) > maxLagIncrease
}

// needsLookup reports whether frames of source up to lastTime must be preceded by loadHistories.
func (d *overwriteDetector) needsLookup(source openSource, lastTime int64, addedAt time.Time) bool {
	state, isKnown := d.devices[source.deviceName]
	return !d.isForbidden && (!isKnown || !state.isFresh && state.hasClockFallenBehind(lastTime, addedAt))
}

// loadHistories looks up the last stored frame of the device of each of sources.
func (d *overwriteDetector) loadHistories(ctx context.Context, addedAt time.Time, sources ...openSource) error {
	ids := make([]series.StreamID, len(sources))
	for index, source := range sources {
		ids[index] = source.streamIDs[0]
	}
	latest, err := d.history.FindNearest(ctx, ids, series.EndOfTime, series.Backward)
	if d.isForbidden = series.HasCode(err, series.CodeForbidden); d.isForbidden {
		return nil
	}
	isDamaged := series.HasCode(err, series.CodeDataLoss)
	if err != nil && !isDamaged {
		return fmt.Errorf("look up the last frames of %d devices, such as %q: %w", len(sources), sources[0].deviceName, err)
	}
	for index, source := range sources {
		state := deviceHistory{storedEnd: minFrameTime, isFresh: true}
		switch {
		case isDamaged && len(sources) > 1:
			if err := d.loadHistories(ctx, addedAt, source); err != nil {
				return err
			}
			continue
		case isDamaged: // Damage must not take the frames of a correct clock out of their streams.
			state.storedEnd = cmp.Or(addedAt, time.Now()).Add(-maxClockStep).UnixNano()
		case latest[index] != nil:
			state.storedEnd = latest[index].Time + 1
		}
		d.devices[source.deviceName] = state
	}
	return nil
}

// prepareBatches makes the lookups that batches need in one query. sources holds the source of each.
func (d *overwriteDetector) prepareBatches(ctx context.Context, batches []batch, sources []openSource, addedAt time.Time) error {
	outdated := map[string]openSource{}
	for index, source := range sources {
		if batches[index].frameCount > 0 && d.needsLookup(source, batches[index].getLastTime(), addedAt) {
			outdated[source.deviceName] = source
		}
	}
	if len(outdated) == 0 {
		return nil
	}
	return d.loadHistories(ctx, addedAt, slices.Collect(maps.Values(outdated))...)
}

// listConflicts returns the indexes of the frames that differ from stored points at their times.
func (d *overwriteDetector) listConflicts(ctx context.Context, source openSource, times []int64, values []float64, addedAt time.Time) (conflicts []int, err error) {
	if len(times) > 0 && d.needsLookup(source, times[len(times)-1], addedAt) {
		err = d.loadHistories(ctx, addedAt, source)
	}
	if err != nil || d.isForbidden || len(times) == 0 {
		return nil, err
	}
	state := d.devices[source.deviceName]
	_, overlapNumber := parseOverlapName(source.deviceName)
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
			if isDamaged && overlapNumber < maxOverlapNumber || differsFromStored(stored, times[index], values[index*len(source.streamIDs):]) {
				conflicts = append(conflicts, index)
			}
		}
	}
	state.isFresh, state.lastTime, state.lastAddedAt = false, times[len(times)-1], addedAt
	d.devices[source.deviceName] = state
	return conflicts, nil
}

// readStoredPoints returns nil if the first of ids, in which each frame has a point, has none in interval.
func (d *overwriteDetector) readStoredPoints(ctx context.Context, ids []series.StreamID, interval series.Interval, state *deviceHistory) ([]series.Points, error) {
	if interval.Start >= interval.End || state.unused.Start <= interval.Start && interval.End <= state.unused.End {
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

func differsFromStored(stored []series.Points, frameTime int64, values []float64) bool {
	for column, points := range stored {
		index, exists := slices.BinarySearch(points.Times, frameTime)
		if exists && points.Values[index] != values[column] && (!math.IsNaN(points.Values[index]) || !math.IsNaN(values[column])) {
			return true
		}
	}
	return false
}
