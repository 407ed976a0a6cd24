package simulation

import (
	"flag"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", getDefaultSeedCount(), "the number of seeds of TestSeeds")
	isTraced  = flag.Bool("print-trace", false, "print the faults and the changes of the config store")
)

const (
	// This many seeds reach every kind of event in checkCoverage.
	coveringSeedCount = 150
	maxReportedSeeds  = 5
)

// getDefaultSeedCount is lower under the race detector, which is slow and has
// little to find in a run without parallelism.
func getDefaultSeedCount() uint64 {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return coveringSeedCount
	}
	return 1500
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(800) // The live heap is a few megabytes.
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	var trace io.Writer
	if *isTraced {
		trace = t.Output()
	}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	totals, failureCount := map[string]int{}, 0
	workerCount := uint64(min(runtime.GOMAXPROCS(0), 8))
	for worker := range workerCount {
		workers.Go(func() {
			for seed := *firstSeed + worker; seed < *firstSeed+*seedCount; seed += workerCount {
				result := Run(seed, trace)
				mutex.Lock()
				for name, count := range result.Counts {
					totals[name] += count
				}
				if result.Violation != nil {
					totals["violation: "+result.Violation.Check]++
					if failureCount++; failureCount <= maxReportedSeeds {
						t.Errorf("-first-seed %d -seeds 1 -print-trace: %v", seed, result.Violation)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[name], name)
	}
	if *seedCount >= coveringSeedCount {
		checkCoverage(t, totals)
	}
}

// checkCoverage fails if the seeds no longer reach the states that matter.
func checkCoverage(t *testing.T, totals map[string]int) {
	expected := []string{"runs with groups of 3", "runs with groups of 5", "range takeovers", "range handoffs",
		"range transfers during a replay", "partial replay steps", "tail copies", "abstentions in seals",
		"seal attempts without a quorum", "requests refused by a seal", "writes refused for quota", "repaired facts",
		"damaged disks repaired", "failed or interrupted disk operations", "config store requests with unknown outcome", "checked queries"}
	for _, kind := range faults {
		expected = append(expected, "fault: "+kind.name)
	}
	for _, name := range expected {
		if totals[name] == 0 {
			t.Errorf("count of %q is 0, expected at least 1", name)
		}
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(20) {
		var firstTrace, secondTrace strings.Builder
		first, second := Run(seed, &firstTrace), Run(seed, &secondTrace)
		if first.Digest != second.Digest || !maps.Equal(first.Counts, second.Counts) || firstTrace.String() != secondTrace.String() {
			t.Fatalf("seed=%d gave %+v, and then %+v", seed, first, second)
		}
		if digests[first.Digest] {
			t.Fatalf("seed=%d has the digest %x of an earlier seed", seed, first.Digest)
		}
		digests[first.Digest] = true
	}
}
