package rules

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const (
	modelQueue  = "webhook/model"
	flaggedWord = 0x8000
)

var modelStreams = []series.Stream{series.Named("pmu/a"), series.Named("pmu/b"), series.Named("pmu/status")}

type modelSource struct{ quantity.Source }

func (modelSource) ResolveName(name string) series.Stream { return series.Named(name) }
func (modelSource) MayHaveOwnStatusStreams() bool         { return false }

func (modelSource) Describe(_ context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	return make([]*series.Stream, len(ids)), nil
}

// modelCluster stores modelStreams, and runs one alarm on a derived stream of a derived stream. Each stream's changes and each job can lag.
type modelCluster struct {
	t      *testing.T
	random *rand.Rand
	engine *Engine
	alarm  *instance
	runner *alarmRunner
	start  int64
	// isFaulty enables delays and failures.
	isFaulty bool

	stored  [3]map[int64]float64
	changes []series.Change
	// deliveredCounts has for each stream the index in changes that the subscription has reached.
	deliveredCounts, stalledTicks [3]int
	jobs                          []job
}

func startModelCluster(t *testing.T, seed uint64, rule *Rule) *modelCluster {
	state, err := OpenState(t.TempDir(), discardingLogger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, state.Close()) })
	state.database.NoSync = true
	c := &modelCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), engine: &Engine{state: state, logger: discardingLogger}, start: time.Now().UnixNano()}
	p := &planner{catalog: &catalog{modelSource{}, map[series.StreamID]*series.Stream{}}, writers: map[series.StreamID]*instance{}}
	for index := range modelStreams {
		c.stored[index], p.catalog.streams[modelStreams[index].ID] = map[int64]float64{}, new(modelStreams[index])
	}
	for index, expression := range []string{`"pmu/a" + "pmu/b"`, `"out/0" * 2`, `"out/1" / 2`} {
		c.alarm = &instance{rule: &Rule{Name: "model", Store: "out", start: series.MinTime}, expression: expression, output: series.Named(fmt.Sprint("out/", index))}
		if c.alarm.referencedIDs = []series.StreamID{series.IDFromName(fmt.Sprint("out/", index-1))}; index == 2 {
			c.alarm.rule = rule
		}
		require.NoError(t, p.compileExpression(t.Context(), c.alarm))
		require.NoError(t, p.assignStatuses(t.Context(), c.alarm, false))
		p.writers[c.alarm.output.ID] = c.alarm
	}
	c.restart()
	return c
}

// restart saves nothing first, like a crash.
func (c *modelCluster) restart() {
	c.runner, c.jobs = newAlarmRunner(c.engine, []*instance{c.alarm}), nil
	c.runner.outboxes[c.alarm.rule] = []*outbox{{queue: modelQueue, hasEvents: task.NewSignal()}}
	checkpoint, err := c.runner.loadCheckpoint(time.Now())
	require.NoError(c.t, err)
	count := len(c.changes)
	if checkpoint.getLiveCursor() != "" {
		count, err = strconv.Atoi(checkpoint.Cursor)
		require.NoError(c.t, err)
	}
	for index, stream := range modelStreams {
		c.deliveredCounts[index] = count
		c.runner.feed.tails[stream.ID].start = slices.Max(slices.AppendSeq([]int64{series.MinTime}, maps.Keys(c.stored[index]))) + 1
	}
	c.runner.cursor = strconv.Itoa(count)
	_, err = c.runner.loadAlarms(checkpoint, time.Now())
	require.NoError(c.t, err)
	require.NoError(c.t, c.runner.limitHistories(c.t.Context(), checkpoint, c.findFirstTimes))
	require.NoError(c.t, c.runner.saveProgress(true))
}

// catchUpWithDowntime delivers the changes that the live subscription has omitted.
func (c *modelCluster) catchUpWithDowntime() {
	start, err := strconv.Atoi(c.runner.downtime.cursor)
	require.NoError(c.t, err)
	c.runner.applyDowntimeChanges(c.runner.newDowntimeFeed(), series.ChangeBatch{Changes: c.changes[start:]})
}

func (c *modelCluster) findFirstTimes(_ context.Context, ids []series.StreamID, _ int64, _ series.Direction) ([]*series.Point, error) {
	points := make([]*series.Point, len(ids))
	for offset, id := range ids {
		if stored := c.stored[slices.Index(series.ListIDs(modelStreams), id)]; len(stored) > 0 {
			points[offset] = &series.Point{Time: slices.Min(slices.Collect(maps.Keys(stored)))}
		}
	}
	return points, nil
}

func (c *modelCluster) writePoint(index int, pointTime int64, value float64) {
	c.stored[index][pointTime] = value
	c.changes = append(c.changes, series.Change{Streams: modelStreams[index : index+1], Times: []int64{pointTime}, Values: []float64{value}})
}

func (c *modelCluster) writeFrame(frameTime int64, value, word float64) {
	for index, written := range []float64{value, 0, word} {
		c.writePoint(index, frameTime, written)
	}
}

func (c *modelCluster) deleteInterval(index int, interval series.Interval) {
	maps.DeleteFunc(c.stored[index], func(pointTime int64, _ float64) bool { return interval.Start <= pointTime && pointTime < interval.End })
	c.changes = append(c.changes, series.Change{Streams: modelStreams[index : index+1], Kind: series.IntervalDeleted, Interval: interval})
}

func (c *modelCluster) drawFault(period int) bool { return c.isFaulty && c.random.IntN(period) == 0 }

func (c *modelCluster) runTick() {
	time.Sleep(alarmInterval)
	var batch series.ChangeBatch
	for index, stream := range modelStreams {
		if c.stalledTicks[index]--; c.drawFault(100) {
			c.stalledTicks[index] = c.random.IntN(60)
		}
		for ; c.stalledTicks[index] <= 0 && c.deliveredCounts[index] < len(c.changes); c.deliveredCounts[index]++ {
			if change := c.changes[c.deliveredCounts[index]]; change.Streams[0].ID == stream.ID {
				batch.Changes = append(batch.Changes, change)
			}
		}
	}
	batch.Cursor = strconv.Itoa(slices.Min(c.deliveredCounts[:]))
	c.runner.applyChanges(batch)
	liveJobs, revisionJobs := c.runner.takeJobs()
	running := slices.Concat(c.jobs, liveJobs, revisionJobs)
	c.jobs = nil
	for _, current := range running {
		var readError error
		if current.points == nil && c.drawFault(20) {
			readError = errors.New("unavailable")
		} else if current.points == nil {
			c.readPoints(&current)
		}
		if readError == nil && c.drawFault(2) {
			c.jobs = append(c.jobs, current)
		} else {
			require.NoError(c.t, c.runner.finishJobs(c.t.Context(), []job{current}, readError))
		}
	}
	if c.drawFault(50) {
		require.NoError(c.t, c.runner.saveProgress(true))
	} else if c.drawFault(200) {
		c.restart()
	}
}

func (c *modelCluster) runFor(duration time.Duration) {
	for range duration / alarmInterval {
		c.runTick()
	}
}

func (c *modelCluster) readPoints(current *job) {
	require.Less(c.t, current.interval.Start, current.interval.End)
	for _, id := range c.alarm.readIDs {
		stored := c.stored[slices.Index(series.ListIDs(modelStreams), id)]
		var points series.Points
		for pointTime := range stored {
			if current.interval.Start <= pointTime && pointTime < current.interval.End {
				points.Times = append(points.Times, pointTime)
			}
		}
		slices.Sort(points.Times)
		for _, pointTime := range points.Times {
			points.Values = append(points.Values, stored[pointTime])
		}
		current.points = append(current.points, points)
	}
}

// computeChanges evaluates the stored points as the manual describes.
func (c *modelCluster) computeChanges() (changes map[int64]string, isRaised bool) {
	rule, changes := c.alarm.rule, map[int64]string{}
	var violationStart, previous int64
	for _, wordTime := range slices.Sorted(maps.Keys(c.stored[2])) {
		a, hasA := c.stored[0][wordTime]
		b, hasB := c.stored[1][wordTime]
		if c.stored[2][wordTime] != 0 {
			violationStart = 0
		} else if hasA && hasB {
			if a+b <= *rule.Above {
				violationStart = 0
			} else if violationStart == 0 || wordTime-previous > int64(maxGap) {
				violationStart = wordTime
			}
			if previous = wordTime; isRaised && a+b <= *rule.Clear || !isRaised && violationStart != 0 && wordTime-violationStart >= int64(rule.delay) {
				isRaised = !isRaised
				changes[wordTime] = formatState(isRaised)
			}
		}
	}
	return changes, isRaised
}

func (c *modelCluster) listEvents() []event {
	events, err := c.engine.state.peekEvents(modelQueue, 1<<20)
	require.NoError(c.t, err)
	return events
}

// requireModelChanges applies the withdrawals, and also checks the state of a receiver that ignores them.
func (c *modelCluster) requireModelChanges() {
	actual, isRaised, isWithdrawn := map[int64]string{}, false, map[string]bool{}
	for _, received := range c.listEvents() {
		wasWithdrawn, isKnown := isWithdrawn[received.ID]
		require.True(c.t, isKnown == (received.ActualState != "") && !wasWithdrawn, "a receiver ignores or cannot apply the event with the ID %s", received.ID)
		if isWithdrawn[received.ID] = isKnown; received.ActualState != "" {
			require.Equal(c.t, received.State, actual[received.Time.UnixNano()])
			delete(actual, received.Time.UnixNano())
		} else if isRaised = received.State == raisedState; !received.IsRestated {
			actual[received.Time.UnixNano()] = received.State
		}
	}
	expected, isExpectedRaised := c.computeChanges()
	require.Equal(c.t, expected, actual)
	require.Equal(c.t, isExpectedRaised, isRaised)
	require.Empty(c.t, c.runner.progress[0].listPending())
}

func newModelRule(delay time.Duration) *Rule {
	return &Rule{Name: "model", Above: new(5.0), Clear: new(2.0), delay: delay}
}

// runRandomFrames writes 10 frames a second. If isReordered, parts of streams arrive late, and some are corrected or deleted.
func (c *modelCluster) runRandomFrames(isReordered bool) {
	const tickCount = 600
	c.isFaulty = true
	scheduled, value, changePeriod := map[int][]func(){}, 0.0, 2<<c.random.IntN(7)
	var lateTicks, releaseTicks [3]int
	for tick := range tickCount + 200 {
		if c.random.IntN(changePeriod) == 0 {
			value = float64(c.random.IntN(3) * 3)
		}
		frameTime := time.Now().UnixNano() + 1
		for index, written := range []float64{value, 0, float64(c.random.IntN(30) / 29 * flaggedWord)} {
			if lateTicks[index]--; isReordered && c.drawFault(100) {
				lateTicks[index] = c.random.IntN(130)
				releaseTicks[index] = tick + lateTicks[index] + c.random.IntN(60)
			}
			if writeTick := max(tick, releaseTicks[index]*min(1, max(0, lateTicks[index]))); tick < tickCount {
				scheduled[writeTick] = append(scheduled[writeTick], func() { c.writePoint(index, frameTime, written) })
			}
		}
		for _, write := range scheduled[tick] {
			write()
		}
		index, pastTime := c.random.IntN(3), c.start+1+c.random.Int64N(int64(tick+1))*int64(alarmInterval)
		if isReordered && c.drawFault(30) {
			c.writePoint(index, pastTime, float64(c.random.IntN(2))*[]float64{6, 6, flaggedWord}[index])
		} else if isReordered && c.drawFault(100) {
			c.deleteInterval(index, series.Interval{Start: pastTime, End: pastTime + c.random.Int64N(int64(15*time.Second)) + 1})
		}
		c.runTick()
	}
	c.isFaulty = false
	c.runFor(5 * correctionDelay)
}

func TestAlarmsEqualTheModelOfTheStoredPoints(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startModelCluster(t, seed, newModelRule([]time.Duration{0, 300 * time.Millisecond, 4 * time.Second}[seed%3]))
				isReordered := seed%4 > 0
				c.runRandomFrames(isReordered)
				c.requireModelChanges()
				require.True(t, isReordered || !slices.ContainsFunc(c.listEvents(), func(received event) bool { return received.IsLate || received.ActualState != "" }),
					"streams that arrive in time order have needed a correction")
			})
		})
	}
}

func TestAlarmEvaluatesALongDowntimeAndItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(t, 1, newModelRule(time.Second))
		c.writeFrame(c.start+int64(time.Minute), 0, 0)
		c.runFor(2 * time.Minute)
		time.Sleep(3 * time.Hour)
		for index, offset := range []time.Duration{time.Second, time.Hour, 2 * time.Hour, 3 * time.Hour} {
			c.writeFrame(c.start+int64(offset), float64(6-index%2*6), 0)
			c.writeFrame(c.start+int64(offset+time.Second), float64(6-index%2*6), 0)
		}
		c.restart()
		c.runFor(5 * correctionDelay)
		c.requireModelChanges()
		require.Len(t, c.listEvents(), 4)
	})
}

func TestAlarmEvaluatesSamplesThatAreDaysLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(t, 1, newModelRule(0))
		for offset, value := range []float64{6, 0} {
			c.writeFrame(c.start+1+int64(offset), value, 0)
		}
		c.runTick()
		time.Sleep(72 * time.Hour)
		c.writeFrame(time.Now().UnixNano(), 0, 0)
		c.runTick()
		c.writeFrame(c.start+int64(time.Hour), 6, 0)
		c.runFor(5 * correctionDelay)
		c.requireModelChanges()
		require.Len(t, c.listEvents(), 4)

		c.deleteInterval(0, series.Interval{Start: series.MinTime, End: c.start + int64(2*time.Hour)})
		c.runFor(5 * correctionDelay)
		require.Len(t, c.listEvents(), 4, "the deletion of old samples withdraws nothing")
	})
}

// The backlog arrives during the downtime, or so shortly before it that its revision is still pending.
func TestOldBacklogRaisesAnAlarmAfterADowntime(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		t.Run(fmt.Sprint("isPending=", isPending), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startModelCluster(t, 1, newModelRule(0))
				c.writeFrame(c.start+1, 0, 0)
				c.runTick()
				time.Sleep(72 * time.Hour)
				c.writeFrame(time.Now().UnixNano(), 0, 0)
				c.runTick()
				require.NoError(t, c.runner.saveProgress(true))
				if c.writeFrame(c.start+int64(time.Hour), 6, 0); isPending {
					c.runTick()
					require.NoError(t, c.runner.saveProgress(true))
				}
				time.Sleep(2 * maxClockOffset)
				c.restart()
				c.restart()
				c.catchUpWithDowntime()
				c.runFor(10 * correctionDelay)
				c.requireModelChanges()
				require.Len(t, c.listEvents(), 2)
			})
		})
	}
}

// Two violations of 1 s are 5 s apart. A flag follows the first, and then a late write or the deletion of that flag.
func TestFlagBeforeASilenceRestartsTheDelayUnlessItIsDeleted(t *testing.T) {
	for _, deletesFlag := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := startModelCluster(t, 1, newModelRule(5*time.Second))
			writeViolation := func() {
				for range 10 {
					c.writeFrame(time.Now().UnixNano()+1, 6, 0)
					c.runTick()
				}
			}
			writeViolation()
			flagTime := time.Now().UnixNano()
			c.writeFrame(flagTime, 0, flaggedWord)
			if c.runTick(); deletesFlag {
				c.deleteInterval(2, series.Interval{Start: flagTime, End: flagTime + 1})
			} else {
				c.writeFrame(flagTime-int64(150*time.Millisecond), 6, 0)
			}
			c.runFor(5 * time.Second)
			writeViolation()
			c.runFor(5 * correctionDelay)
			c.requireModelChanges()
			require.Equal(t, deletesFlag, len(c.listEvents()) > 0)
		})
	}
}

func TestCorrectedFlagCountsOnlyAfterADelayThatSurvivesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(t, 1, newModelRule(0))
		c.writeFrame(c.start+1, 100, flaggedWord)
		c.runTick()
		require.NoError(t, c.runner.saveProgress(true))
		c.writePoint(2, c.start+1, 0)
		c.restart()
		c.runFor(correctionDelay - time.Second)
		require.Empty(t, c.listEvents())
		c.writePoint(0, c.start+1, 6)
		c.runFor(3 * correctionDelay)
		c.requireModelChanges()
		require.Len(t, c.listEvents(), 1)
		require.JSONEq(t, "6", string(c.listEvents()[0].Value))
	})
}

func TestExpiredSamplesWithdrawNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(t, 1, newModelRule(0))
		for offset, value := range []float64{0, 6, 0} {
			c.writeFrame(c.start+1+int64(offset), value, 0)
		}
		c.runTick()
		clear(c.stored[0])
		c.writePoint(2, c.start+2, 0)
		c.runFor(lateIdleTimeout)
		time.Sleep(lateIdleTimeout)
		_, jobs := c.runner.takeJobs()
		c.readPoints(&jobs[0])
		jobs[0].expiredBefore = map[series.StreamID]int64{modelStreams[0].ID: c.start + 4}
		require.NoError(t, c.runner.finishJobs(t.Context(), jobs, nil))
		c.runFor(maxLateDelay)
		require.Len(t, c.listEvents(), 2)
		require.True(t, c.runner.progress[0].hasIgnoredChange)
	})
}

// The violation lasts from second 1 to 7, and raises the alarm at second 5. One stream then loses its points before lostEnd without an event.
func TestLossOfFlushedPointsDuringADowntimeWithdrawsNoChange(t *testing.T) {
	for index, stream := range modelStreams {
		for _, lostEnd := range []time.Duration{3 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(stream.Name, "/", lostEnd), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := startModelCluster(t, 1, newModelRule(4*time.Second))
					for _, value := range []float64{0, 6, 6, 6, 6, 6, 6, 6, 0} {
						c.writeFrame(time.Now().UnixNano()+1, value, 0)
						c.runFor(time.Second)
					}
					maps.DeleteFunc(c.stored[index], func(pointTime int64, _ float64) bool { return pointTime < c.start+int64(lostEnd) })
					time.Sleep(2 * maxClockOffset)
					c.restart()
					c.runFor(5 * correctionDelay)
					require.Len(t, c.listEvents(), 2)
				})
			})
		}
	}
}

func TestBacklogBeforeTheFirstSampleRaisesAnAlarmAfterADowntime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(t, 1, newModelRule(0))
		time.Sleep(time.Minute)
		c.writeFrame(time.Now().UnixNano(), 0, 0)
		c.runTick()
		require.NoError(t, c.runner.saveProgress(true))
		time.Sleep(2 * maxClockOffset)
		c.restart()
		c.writeFrame(c.start+1, 6, 0)
		c.runFor(5 * correctionDelay)
		c.requireModelChanges()
	})
}

func TestHistoryIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startModelCluster(t, 1, newModelRule(0))
		for offset := range int64(maxHistoryLength + 100) {
			c.writeFrame(c.start+1+offset, float64(6-offset%2*6), 0)
			if offset%1000 == 0 {
				c.runTick()
			}
		}
		c.runTick()
		c.restart()
		require.Len(t, c.runner.progress[0].history, maxHistoryLength)
		c.runFor(maxLateDelay)
		c.requireModelChanges()
	})
}

// The sag is the last sample, which a live job finds again, or an earlier one, which needs a revision.
func TestChangeThatIsFoundAgainHasAnotherID(t *testing.T) {
	for _, values := range [][]float64{{0, 6}, {0, 6, 3}} {
		synctest.Test(t, func(t *testing.T) {
			c := startModelCluster(t, 1, newModelRule(0))
			for offset, value := range values {
				c.writeFrame(c.start+1+int64(offset), value, 0)
			}
			for range 2 {
				c.runFor(maxLateDelay)
				c.deleteInterval(0, series.Interval{Start: c.start + 2, End: c.start + 3})
				c.runFor(maxLateDelay)
				c.restart()
				c.writePoint(0, c.start+2, 6)
			}
			c.runFor(maxLateDelay)
			require.True(t, c.runner.progress[0].state.IsRaised)
			c.requireModelChanges()
		})
	}
}

func TestWithdrawalHasTheStateOfALaterChangeInItsRequest(t *testing.T) {
	withdrawn, foundAgain := event{ID: "1", State: raisedState, ActualState: clearedState}, event{ID: "1-1", State: raisedState}
	restated := event{ID: "2", State: clearedState, IsRestated: true}
	changes, withdrawals := separateWithdrawals([]event{withdrawn, foundAgain, restated})
	require.Equal(t, []event{foundAgain, restated}, changes)
	require.Equal(t, []event{{ID: "1", State: raisedState, ActualState: raisedState}}, withdrawals)
}
