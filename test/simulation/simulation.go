// Package simulation runs the production components of a whole cluster on a
// simulated clock, network, disk, etcd and object store. It injects faults, and
// checks the invariants and what the clients observe. A seed determines a run.
//
// docs/internals/simulation.md describes its use and its limits.
package simulation

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// Violation is a failed check.
type Violation struct {
	Check  string
	Detail string
	At     time.Duration
}

func (v *Violation) Error() string {
	return fmt.Sprintf("at %v, expected that %s: %s", v.At, v.Check, v.Detail)
}

// Result describes a run.
type Result struct {
	// Violation is the first failed check, or nil.
	Violation *Violation
	// Digest is a hash of every step of a task, and of every serialized message.
	Digest uint64
	// Counts has the number of faults and protocol events of each kind.
	Counts map[string]int
}

// Scenario is a cluster, and what happens to it.
type Scenario struct {
	Settings Settings
	// Script runs as a task while the cluster starts. It must block only in the methods of Cluster.
	// Once it has returned and its faults have ended, the cluster must recover unaided.
	Script func(*Cluster)
}

// Cluster is a running simulation.
type Cluster struct {
	Settings Settings

	Hosts                     []*Host
	Nodes                     []*Node
	Coordinators, EtcdMembers []*Server
	// Replicas has the latest machine of each member of each group.
	Replicas     []*Replica
	ClientHosts  []*Host
	OperatorHost *Host
	Etcd         *memetcd.Cluster
	Bucket       *remotestore.Bucket
	// SiteStores is empty without Sites.HasSecondStore. With it, Bucket is one that is synchronized.
	SiteStores []*SiteStore
	// OperatorBucket is the object store of the next restore.
	OperatorBucket *remotestore.Bucket
	// BackupBucket is the destination of every data backup.
	BackupBucket *remotestore.Bucket

	loop    *virtual.Loop
	random  *rand.Rand
	network *network.Network
	// operator runs the script.
	operator *network.Endpoint
	// replicasByAddress also has the machines that were replaced.
	replicasByAddress map[string]*Replica

	trace     io.Writer
	counts    map[string]int
	violation *Violation
	// watchedBytes is indexed by the name of the process.
	watchedBytes map[string]int

	// stallProbability is the share of messages and disk operations that take up to 2 s.
	stallProbability float64
	// healedAt is the time at which the last fault so far ends, apart from the running operations.
	healedAt              time.Duration
	runningOperationCount int
	isInjectingFaults     bool
	isRestoring           bool
	// isCollectionSuspended is set by a restore that accepted a loss of data.
	isCollectionSuspended bool
	stateChanged          task.Broadcast

	checker  *checker
	workload *workload
	// readFlags is set by a scenario that keeps statistics, because it needs the query service.
	readFlags func(*nodeService, context.Context, []series.Stream, series.Interval) ([]*rollup.Flags, error)
}

// DrawScenario returns random settings, with a script that injects random faults.
func DrawScenario(seed uint64) Scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	settings := drawSettings(random)
	settings.Sites.HasSecondStore = choose(random, false, false, true)
	return Scenario{settings, func(c *Cluster) {
		c.StartSubscriber()
		c.InjectRandomFaults()
	}}
}

// Run runs the scenario. trace, if not nil, receives a line for each fault, each change of the
// config store and each log record of a server. Runs without a trace can be concurrent.
func (s Scenario) Run(seed uint64, trace io.Writer) Result {
	loop := virtual.NewLoop(seed)
	c := &Cluster{
		Settings: s.Settings, loop: loop, random: loop.Random(), trace: trace,
		counts: map[string]int{}, watchedBytes: map[string]int{}, replicasByAddress: map[string]*Replica{},
	}
	restoreLogger := c.redirectLogs()
	defer restoreLogger()
	c.Log("%+v", c.Settings)
	c.count(fmt.Sprintf("runs with groups of %d", c.Settings.GroupSize))
	c.createCluster()
	c.operator.Process.Go(func() {
		s.Script(c)
		c.checkRecovery()
		loop.Stop()
	})
	if err := loop.Run(); err != nil {
		c.Fail(checkNoPanic, "%v", err)
	}
	c.counts["task steps"], c.counts["simulated seconds"] = loop.CountSteps(), int(loop.Now()/time.Second)
	return Result{c.violation, loop.GetDigest(), c.counts}
}

func (c *Cluster) createCluster() {
	c.loop.DrawTaskDelay = c.drawTaskDelay
	c.network = network.New(c.loop, c.drawNetworkLatency)
	c.Settings.Sites.setRoundTrips(c.network)
	c.Bucket, c.BackupBucket = remotestore.NewBucket(), remotestore.NewBucket()
	c.OperatorHost, c.OperatorBucket = c.addHost("operator"), c.Bucket
	c.operator = c.OperatorHost.link.NewEndpoint(c.loop.NewProcess("operator"))
	c.addSiteStores()
	c.addCoordinators()
	c.addReplicas()
	c.addNodes()
	streams := drawStreams(c.random, c.Settings)
	c.checker = newChecker(c, streams)
	c.workload = startWorkload(c, streams)
}

// Now returns the virtual time since the start of the run.
func (c *Cluster) Now() time.Duration { return c.loop.Now() }

// GetState returns the latest committed state of the config store, whether or not a server knows it.
func (c *Cluster) GetState() *cluster.State { return c.checker.state }

// Sleep suspends the script.
func (c *Cluster) Sleep(duration time.Duration) {
	c.operator.Process.Sleep(context.Background(), duration)
}

// Fail ends the run with a Violation. check completes the phrase "expected that".
func (c *Cluster) Fail(check, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = &Violation{check, fmt.Sprintf(format, arguments...), c.Now()}
		c.Log("violation: %v", c.violation)
	}
	c.loop.Stop()
}

func (c *Cluster) requireNoError(err error) bool {
	if err != nil {
		c.Fail(checkNoError, "%v", err)
	}
	return err == nil
}

func (c *Cluster) count(name string) { c.counts[name]++ }

// drawLatency has a long tail while random faults are injected.
func (c *Cluster) drawLatency(low, high time.Duration) time.Duration {
	if c.loop.DrawChance(c.stallProbability) {
		return time.Millisecond << c.random.IntN(12)
	}
	return c.loop.DrawDuration(low, high)
}

func (c *Cluster) drawNetworkLatency() time.Duration {
	return c.drawLatency(50*time.Microsecond, time.Millisecond)
}

// drawTaskDelay lets messages and timers overtake a task that is ready, by up to 260 ms.
func (c *Cluster) drawTaskDelay() time.Duration {
	if c.loop.DrawChance(c.stallProbability) {
		return 64 * time.Microsecond << c.random.IntN(13)
	}
	return 0
}
