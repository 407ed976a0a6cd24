package simulation

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/buildinfo"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of each test")
	seedCount   = flag.Uint64("seeds", scaleForRaceDetector(defaultSeedCount/seedCountDivisor), "the number of seeds of TestSeeds")
	replayCount = flag.Uint64("replayed-seeds", scaleForRaceDetector(20/seedCountDivisor), "the number of seeds that run twice")
	isTraced    = flag.Bool("print-trace", false, "print the faults, the changes of the config store and the servers' logs")
)

const (
	defaultSeedCount = 100
	// TestSeeds runs further batches of seeds while some kind of event is missing.
	coverageBatchSize  = 10
	maxCoverageBatches = 50
	maxReportedSeeds   = 100
)

// scaleForRaceDetector reduces a number of seeds, because the race detector is slow,
// and has little to find in a run without parallelism.
func scaleForRaceDetector(count uint64) uint64 {
	if buildinfo.HasRaceDetector() {
		return count / 10
	}
	return count
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(800) // The live heap is a few megabytes for each run.
	}
	debug.SetTraceback("all")
	os.Exit(m.Run())
}

// forEachSeed calls run on GOMAXPROCS goroutines.
func forEachSeed(first, count uint64, run func(seed uint64)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := range count {
		workers.Go(func() error {
			run(first + offset)
			return nil
		})
	}
	_ = workers.Wait()
}

// runWithWatchdog panics if the run takes no step for stepTimeout of real time.
// The loop cannot interrupt a task that spins, or that waits for a sync.Mutex.
func runWithWatchdog(testName string, scenario Scenario, seed uint64, trace io.Writer) Result {
	const stepTimeout = 2 * time.Minute
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var loop atomic.Pointer[virtual.Loop]
	go func() {
		for stepCount := 0; task.System.Sleep(ctx, stepTimeout); stepCount = loop.Load().CountSteps() {
			if loop.Load() == nil || loop.Load().CountSteps() == stepCount {
				panic(fmt.Sprintf("%s: seed=%d has taken no step for %v", testName, seed, stepTimeout))
			}
		}
	}()
	return Scenario{scenario.Settings, func(c *Cluster) {
		loop.Store(c.loop)
		scenario.Script(c)
	}}.Run(seed, trace)
}

// runSeeds reports the violations, and adds the counts to totals.
func runSeeds(t *testing.T, first, count uint64, getScenario func(seed uint64) Scenario, totals map[string]int) {
	var trace io.Writer
	if *isTraced {
		trace = t.Output()
	}
	var mutex sync.Mutex
	failureCount := 0
	forEachSeed(first, count, func(seed uint64) {
		result := runWithWatchdog(t.Name(), getScenario(seed), seed, trace)
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range result.Counts {
			totals[name] += count
		}
		if result.Violation == nil {
			return
		}
		totals["violation: "+result.Violation.Check]++
		failureCount++
		if failureCount <= maxReportedSeeds {
			t.Errorf("seed=%d: %v", seed, result.Violation)
		}
	})
	if failureCount > 0 {
		t.Errorf("%d of %d seeds failed; repeat one with -run '^%s$' -seeds 1 -scenario-seeds 1 -print-trace -first-seed SEED",
			failureCount, count, t.Name())
	}
}

func TestSeeds(t *testing.T) {
	totals := map[string]int{}
	runSeeds(t, *firstSeed, *seedCount, DrawScenario, totals)
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if *seedCount < defaultSeedCount {
		return
	}
	for batch := uint64(0); batch < maxCoverageBatches && len(listMissingEvents(totals)) > 0 && !t.Failed(); batch++ {
		runSeeds(t, *firstSeed+*seedCount+batch*coverageBatchSize, coverageBatchSize, DrawScenario, totals)
	}
	if missing := listMissingEvents(totals); len(missing) > 0 {
		t.Errorf("no seed reached the events %q", missing)
	}
}

// listMissingEvents shows whether the seeds still reach the states that matter.
func listMissingEvents(totals map[string]int) []string {
	expected := []string{
		"runs with groups of 3", "runs with groups of 5", "range takeovers", "range handoffs",
		"range transfers during a replay", "partial replay steps", "replay steps of several slices", "tail copies", "abstentions in seals",
		"seals that took over 1 s", "requests refused by a seal", "writes refused as journal_full", "repaired entries",
		"damaged disks repaired", "failed or interrupted disk operations", "config store requests with unknown outcome",
		"checked queries", "failed writes that may be stored", "failed writes that are not stored", "segment files",
		"deleted objects", "exits of superseded replicas", "restores", "refused restores", "interrupted restores",
		formatRollbackCount(cluster.OldestServedFormatVersion), formatRollbackCount(cluster.NewestFormatVersion), "late machines", countStoreExclusions, countStoreJoins, countGroupMoves,
		countOmittedResends,
		countDetailedCursors,
		countCheckedRuns,
		countAggregatedSessions,
	}
	for _, kind := range faults {
		expected = append(expected, "fault: "+kind.name)
	}
	return slices.DeleteFunc(expected, func(name string) bool { return totals[name] > 0 })
}

func TestSeedDeterminesTheRun(t *testing.T) {
	var digests sync.Map
	forEachSeed(*firstSeed, *replayCount, func(seed uint64) {
		first, second := DrawScenario(seed).Run(seed, nil), DrawScenario(seed).Run(seed, nil)
		if first.Digest != second.Digest || !maps.Equal(first.Counts, second.Counts) {
			t.Errorf("seed=%d gave %+v, and then %+v", seed, first, second)
		}
		if otherSeed, isRepeated := digests.LoadOrStore(first.Digest, seed); isRepeated {
			t.Errorf("seed=%d has the same digest as seed=%d", seed, otherSeed)
		}
	})
}

func TestTraceRepeatsAndHasTheLogsAndDoesNotChangeTheRun(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+2; seed++ {
		var firstTrace, secondTrace strings.Builder
		scenario := DrawScenario(seed)
		scenario.Run(seed, &firstTrace)
		traced, untraced := scenario.Run(seed, &secondTrace), scenario.Run(seed, nil)
		if traced.Digest != untraced.Digest || firstTrace.String() != secondTrace.String() {
			t.Errorf("seed=%d has the digest %x with a trace and %x without, or its traces differ",
				seed, traced.Digest, untraced.Digest)
		}
		if expected := `node0: level=INFO msg="opened a journal"`; !strings.Contains(firstTrace.String(), expected) {
			t.Errorf("the trace of seed=%d lacks %q", seed, expected)
		}
	}
}
