package source

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestRunAssigner(t *testing.T) {
	now := time.Unix(1, 0)
	assignRuns := func(times ...int64) (indexes []int) {
		var assigner RunAssigner
		var runs []series.RunID
		for _, frameTime := range times {
			run, isAssigned := assigner.AssignRuns(frameTime, now)
			require.True(t, isAssigned)
			if !slices.Contains(runs, run) {
				runs = append(runs, run)
			}
			indexes = append(indexes, slices.Index(runs, run))
		}
		require.True(t, slices.IsSortedFunc(runs, series.RunID.Compare), "a later run must not be preferred")
		return indexes
	}
	t.Run("StepBackReturnsToTheFirstRun", func(t *testing.T) {
		require.Equal(t, []int{0, 0, 0, 1, 1, 0}, assignRuns(1, 2, 3, 2, 3, 4))
	})
	t.Run("WrongTimestampsCloseTheirRuns", func(t *testing.T) {
		var times []int64
		for index := range int64(20) {
			times = append(times, 2*index, 2*index+1, 1e18-index)
		}
		for position, index := range assignRuns(times...) {
			require.Equal(t, position/3, index)
		}
	})
	t.Run("NoRunRepeatsATime", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		var assigner RunAssigner
		lastTimes := map[series.RunID]int64{}
		for step := range int64(100_000) {
			frameTime := (step + random.Int64N(40)) * 1e7
			run, isAssigned := assigner.AssignRuns(frameTime, now.Add(-time.Duration(step)))
			lastTime, exists := lastTimes[run]
			require.True(t, isAssigned && (!exists || lastTime < frameTime), "step=%d", step)
			lastTimes[run] = frameTime
		}
	})
	t.Run("StoppedSecondIsLimitedUntilTheClockResumes", func(t *testing.T) {
		var assigner RunAssigner
		runs := map[series.RunID]bool{}
		for step := range int64(10_000) {
			if run, isAssigned := assigner.AssignRuns(step%10*1e8, now); isAssigned {
				runs[run] = true
			}
		}
		require.Len(t, runs, MaxRunsPerSecond)
		_, isAssigned := assigner.AssignRuns(1e9, now)
		require.True(t, isAssigned)
	})
}
