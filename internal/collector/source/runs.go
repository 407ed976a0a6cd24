package source

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	maxOpenRuns = 8
	// MaxRunsPerSecond bounds the runs that start within one second of a device's clock.
	// A stopped clock needs a run for each frame, and all versions of a time share one leaf of the store.
	MaxRunsPerSecond = 256
	// maxCountedSeconds bounds the memory of that limit.
	maxCountedSeconds = 1024
)

// RunAssigner divides the frames of one device into runs. The zero value is ready.
//
// Invariant: the times of a run increase strictly, and no other RunAssigner returns its ID. So no frame
// replaces another, whatever the device's clock does. A needless run changes no query's result.
type RunAssigner struct {
	// openRuns is in the order of the IDs.
	openRuns     []openRun
	frameCount   uint64
	creationTime int64 // Of the newest run.
	// startCounts has the number of runs that started in each second of the device's clock.
	startCounts map[int64]int
}

type openRun struct {
	id              series.RunID
	lastTime        int64
	lastFrameNumber uint64
}

// AssignRun returns the oldest open run whose last time precedes frameTime, or else a new run with the creation time now.
// isAssigned is false if that run would exceed MaxRunsPerSecond.
func (a *RunAssigner) AssignRuns(frameTime int64, now time.Time) (id series.RunID, isAssigned bool) {
	a.frameCount++
	for index := range a.openRuns {
		if run := &a.openRuns[index]; run.lastTime < frameTime {
			run.lastTime, run.lastFrameNumber = frameTime, a.frameCount
			return run.id, true
		}
	}
	second := frameTime / int64(time.Second)
	if a.startCounts[second] == MaxRunsPerSecond {
		return id, false
	}
	if a.startCounts == nil || len(a.startCounts) == maxCountedSeconds {
		a.startCounts = map[int64]int{}
	}
	a.startCounts[second]++
	if len(a.openRuns) == maxOpenRuns {
		closed := slices.MinFunc(a.openRuns, func(first, second openRun) int { return cmp.Compare(first.lastFrameNumber, second.lastFrameNumber) })
		a.openRuns = slices.DeleteFunc(a.openRuns, func(run openRun) bool { return run == closed })
	}
	a.creationTime = max(now.UnixNano(), a.creationTime+1)
	id = series.MakeRunID(a.creationTime, rand.Uint64())
	a.openRuns = append(a.openRuns, openRun{id, frameTime, a.frameCount})
	return id, true
}
