//go:build e2e

package faulttest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/history"
	"github.com/phasordb/phasordb/test/history/recorder"
)

const (
	// recoveryTimeout bounds every wait for the cluster. It is the guaranteed stall limit.
	recoveryTimeout = history.PromisedMaxStall
	reclaimTimeout  = time.Minute
	pollInterval    = 20 * time.Millisecond

	frequentFlushes = "--flush-interval=1s"
	noFlushes       = "--flush-interval=100h"
)

// longTests take several minutes with the race detector.
var longTests = []string{
	"TestRollingUpgradeRollbackAndFinalizationLoseNothing",
	"TestEachBinaryRecoversTheDisksOfTheOtherAndRestoresKeepTheFormatVersion",
	"TestRollingUpgradeOfAClusterThatWasNeverFinalized",
}

func TestMain(m *testing.M) { clustertest.MainParallel(m) }

// scenario is a cluster and its recorded load. Its methods end the test if they fail.
type scenario struct {
	t          *testing.T
	cluster    *clustertest.Cluster
	config     *configstore.Store
	dialer     *transport.Dialer
	connection *client.Client
	clients    *recorder.Recorder
	// clientOptions are those of the load.
	clientOptions client.Options
	usesHistory   bool
}

// getSeed returns $PHASORDB_TEST_SEED, which defaults to 1.
func getSeed(t *testing.T) uint64 {
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("PHASORDB_TEST_SEED"), "1"), 10, 64)
	if err != nil {
		t.Fatalf("parse PHASORDB_TEST_SEED: %v", err)
	}
	return seed
}

// makeConfig returns the default cluster of 4 nodes and one group of 3, with nodeArguments.
func makeConfig(nodeArguments ...string) localcluster.Config {
	return localcluster.Config{ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: nodeArguments}}
}

// startCluster makes the test parallel, and starts a cluster without load.
func startCluster(t *testing.T, config localcluster.Config) *scenario {
	t.Helper()
	t.Parallel()
	if cpuCount := clustertest.ScaleCPUCount(clustertest.FullLoadCPUCount, config); slices.Contains(longTests, strings.Split(t.Name(), "/")[0]) {
		clustertest.ReserveCPUsEarly(t, cpuCount)
	} else {
		clustertest.ReserveCPUs(t, cpuCount)
	}
	s := &scenario{t: t, cluster: clustertest.Start(t, config), dialer: transport.NewDialer(nil, "")}
	t.Cleanup(s.dialer.Close)
	s.loadConfigStore()
	s.connection = s.cluster.ConnectClient(t.Context())
	return s
}

// loadConfigStore sets s.config, whose mirror does not continue past a restore.
func (s *scenario) loadConfigStore() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	s.config = s.cluster.LoadConfigStore(ctx)
}

// startScenario is startCluster with load.
func startScenario(t *testing.T, config localcluster.Config) *scenario {
	t.Helper()
	s := startCluster(t, config)
	s.startLoad()
	return s
}

func (s *scenario) startLoad() {
	s.t.Helper()
	config := recorder.Config{URL: s.cluster.URL(), Client: s.clientOptions, Seed: getSeed(s.t), UsesHistory: s.usesHistory}
	if runtime.GOMAXPROCS(0) < clustertest.FullLoadCPUCount {
		config.RateDivisor = 3 // The full rate saturates 2 processors under the race detector.
	}
	var err error
	s.clients, err = recorder.Start(s.t.Context(), config)
	s.require(err)
	s.t.Cleanup(s.clients.Close)
	s.waitForProgress()
}

func (s *scenario) require(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(errors.Join(err, s.cluster.CheckExits()), "\n", s.describeStatus())
	}
}

func (s *scenario) describeStatus() string {
	output, _ := s.runCommand("status", "--url", s.cluster.URL()) // The output has the error.
	return output
}

func (s *scenario) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	return s.cluster.RunCommand(ctx, arguments...)
}

func (s *scenario) runWithTimeout(step func(context.Context) error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	s.require(step(ctx))
}

// waitUntil returns the time that check took to return nil.
func (s *scenario) waitUntil(timeout time.Duration, check func(context.Context) error) time.Duration {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	var failure error
	for startedAt := time.Now(); ; {
		err := check(ctx)
		if err == nil {
			return time.Since(startedAt)
		}
		if ctx.Err() == nil || failure == nil { // The cause is more useful than the timeout.
			failure = err
		}
		if !task.System.Sleep(ctx, pollInterval) {
			s.require(fmt.Errorf("after %v: %w", timeout, failure))
		}
	}
}

// waitForProgress returns when every stream has acknowledged a new write.
func (s *scenario) waitForProgress() {
	s.t.Helper()
	s.runWithTimeout(s.clients.WaitForProgress)
}

// waitForService returns when every stream has acknowledged a new write and answered a read.
func (s *scenario) waitForService() {
	s.t.Helper()
	s.waitForProgress()
	s.runWithTimeout(s.clients.ReadAll)
}

func (s *scenario) stopLoad() {
	s.t.Helper()
	s.runWithTimeout(func(ctx context.Context) error {
		s.clients.Stop(ctx)
		return ctx.Err()
	})
}

// finish requires that every stream accepts writes, reads everything before and
// after a flush, waits until the journal space is reclaimed, and checks the history.
func (s *scenario) finish() {
	s.t.Helper()
	s.waitForProgress()
	s.stopLoad()
	s.runWithTimeout(s.clients.ReadAll)
	s.waitUntil(recoveryTimeout, s.flushNodes)
	reclaimDelay := s.waitUntil(reclaimTimeout, s.checkReclaimed)
	s.runWithTimeout(s.clients.ReadAll)
	s.runWithTimeout(s.clients.ReadSnapshots)
	s.require(s.cluster.CheckExits())

	report := history.Check(s.clients.GetHistory(), history.PromisedMaxStall)
	for _, violation := range report.Violations {
		s.t.Error(violation)
	}
	if report.AcknowledgedCount == 0 || report.OverwrittenKeyCount == 0 {
		s.t.Errorf("the history has %d acknowledged writes and %d overwritten keys, expected some of each", report.AcknowledgedCount, report.OverwrittenKeyCount)
	}
	summary := *report
	summary.Violations = nil
	s.t.Logf("seed=%d reclaimDelay=%v %+v", getSeed(s.t), reclaimDelay.Round(time.Millisecond), summary)
}
