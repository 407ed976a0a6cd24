// Package simulation runs a whole cluster on a simulated clock, network, disk
// and config store, injects faults, and checks the invariants and the answers
// to clients. A seed determines a run completely.
//
// Every decision comes from production code: packages cluster, placement,
// protocol, store and writebuffer. This package replaces only their I/O drivers.
// journal/simulation.md says what that leaves out.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

// The promised limits on a stall and on reclamation, in simulated time.
const (
	progressTimeout    = 30 * time.Second
	reclamationTimeout = 60 * time.Second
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
	// Digest is a hash of the time and the host of every event.
	Digest uint64
	// Counts has the number of faults and protocol events of each kind.
	Counts map[string]int
}

// settings are drawn from the seed.
type settings struct {
	groupCount, groupSize, nodeCount, rangeCount, streamCount int

	maxSegmentBytes          int
	quotaBytes, logFileBytes int64

	writeInterval, flushInterval time.Duration
	faultInterval, faultDuration time.Duration
	storeClockSpeedup            time.Duration
	// stallProbability is the share of messages and disk operations that take up to 2 s.
	stallProbability float64
}

type simulation struct {
	settings settings
	random   *rand.Rand
	trace    io.Writer
	counts   map[string]int
	digest   uint64
	failure  *Violation

	now         time.Duration
	events      eventQueue
	eventCount  int
	runningTask *task
	deadTasks   []*task

	hosts, nodeHosts, coordinatorHosts []*host
	configHost, clientHost             *host
	replicaHosts                       []*replicaHost
	groups                             map[string][]*replicaHost
	blockedUntil                       map[route]time.Duration

	isFaulty, isIngestStopped, isFinished bool
	// healedAt is the time at which the last fault so far ends.
	healedAt time.Duration

	// state is the content of the config store, and roots that of the object store.
	state *cluster.State
	roots [][]content

	streams  []*stream
	ranges   []*rangeHistory
	journals map[cluster.JournalID]*journalHistory
}

// Run runs the simulation that seed determines. trace, if not nil, receives a
// line for each fault and each change of the config store.
func Run(seed uint64, trace io.Writer) (result Result) {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: map[string]int{},
		groups: map[string][]*replicaHost{}, blockedUntil: map[route]time.Duration{}, journals: map[cluster.JournalID]*journalHistory{}}
	defer func() {
		if value := recover(); value != nil {
			s.fail(checkNoPanic, "%v\n%s", value, debug.Stack())
		}
		for _, h := range s.hosts {
			if h.process != nil {
				s.deadTasks = append(s.deadTasks, h.process.tasks...)
			}
		}
		s.stopDeadTasks()
		result = Result{s.failure, s.digest, s.counts}
	}()
	s.drawSettings()
	s.createCluster()
	for !s.isFinished && s.failure == nil {
		s.runNextEvent()
	}
	return result
}

func (s *simulation) drawSettings() {
	choose := func(choices ...int) int { return choices[s.random.IntN(len(choices))] }
	s.settings = settings{
		groupCount: choose(1, 1, 1, 1, 1, 2), groupSize: choose(3, 3, 5), nodeCount: choose(1, 2, 2, 3, 3, 4),
		rangeCount: choose(1, 2, 4, 8), streamCount: choose(2, 3, 6),
		maxSegmentBytes: choose(100, 400, 1<<20), quotaBytes: int64(choose(1000, 4000, 1<<30, 1<<30)), logFileBytes: int64(choose(200, 2000)),
		writeInterval: time.Duration(choose(40, 100, 300)) * time.Millisecond, flushInterval: time.Duration(choose(200, 1000, 3000)) * time.Millisecond,
		faultInterval: time.Duration(choose(100, 400, 1000)) * time.Millisecond, faultDuration: time.Duration(choose(2, 4, 6)) * time.Second,
		storeClockSpeedup: time.Duration(choose(0, 10, 50)), stallProbability: float64(choose(0, 2, 10, 40)) / 1000,
	}
	s.log("%+v", s.settings)
	s.count(fmt.Sprintf("runs with groups of %d", s.settings.groupSize))
}

func (s *simulation) createCluster() {
	s.state, s.roots = cluster.NewState(1, s.settings.rangeCount), [][]content{make([]content, s.settings.streamCount)}
	for range s.settings.rangeCount {
		s.ranges = append(s.ranges, &rangeHistory{ends: map[uint64]uint64{}, flushed: slices.Clone(s.roots[0])})
	}
	for index := range s.settings.streamCount {
		named := series.Named(fmt.Sprint(s.random.Uint64()))
		s.streams = append(s.streams, &stream{Stream: named, index: index, rangeIndex: series.RangeOf(named.ID, len(s.ranges)), history: []content{{}}})
	}
	s.configHost = s.addHost("config store", func(p *process) { p.server = &configStore{process: p} })
	for index := range s.settings.groupCount * s.settings.groupSize {
		id := cluster.ReplicaID{Group: fmt.Sprint("group", index/s.settings.groupSize), Member: index % s.settings.groupSize}
		machine := &replicaHost{id: id, disk: memfs.New(), oldDisk: memfs.New()}
		machine.host = s.addHost(id.String(), machine.bootReplica)
		s.replicaHosts, s.groups[id.Group] = append(s.replicaHosts, machine), append(s.groups[id.Group], machine)
	}
	for index := range s.settings.nodeCount {
		s.nodeHosts = append(s.nodeHosts, s.addHost(fmt.Sprint("node", index), bootNode))
	}
	for index := range 2 {
		s.coordinatorHosts = append(s.coordinatorHosts, s.addHost(fmt.Sprint("coordinator", index), bootCoordinator))
	}
	s.clientHost = s.addHost("client", bootClient)
	s.addHost("scenario", runScenario)
}

// runScenario injects faults, and then checks that the cluster recovers unaided.
func runScenario(p *process) {
	p.loadMirror()
	p.sleep(p.drawDuration(0, 500*time.Millisecond))
	p.injectFaults()
	p.sleep(max(p.healedAt-p.now, 0))
	p.log("all faults have ended")
	healedAt := p.now
	p.requireWithin(progressTimeout, checkProgress, func() string {
		return p.describeStream(func(t *stream) bool { return t.acknowledgedAt <= healedAt || t.answeredAt <= healedAt })
	})
	p.isIngestStopped = true
	p.requireWithin(progressTimeout, checkProgress, func() string {
		return p.describeStream(func(t *stream) bool { return !t.isIdle() || t.answeredAt <= t.acknowledgedAt })
	})
	p.requireWithin(reclamationTimeout, checkReclamation, p.describeUnreclaimed)
	for _, target := range p.streams {
		actual, expected := p.getRoot(p.state.Ranges[target.rangeIndex].Root)[target.index], target.history[target.acknowledgedCount]
		if actual != expected {
			p.fail(checkQueryResult, "the last root of stream %d has %v, expected %v", target.index, actual, expected)
		}
	}
	p.counts["events"], p.counts["simulated seconds"], p.isFinished = p.eventCount, int(p.now/time.Second), true
}

// requireWithin waits until describeObstacle returns the empty string.
func (p *process) requireWithin(timeout time.Duration, check string, describeObstacle func() string) {
	for deadline := p.now + timeout; describeObstacle() != ""; p.sleep(100 * time.Millisecond) {
		if p.now > deadline {
			p.fail(check, "after %v, %s", timeout, describeObstacle())
		}
	}
}

func (s *simulation) describeStream(isStalled func(*stream) bool) string {
	if index := slices.IndexFunc(s.streams, isStalled); index >= 0 {
		return fmt.Sprintf("stream %d of range %+v is stalled", index, *s.state.Ranges[s.streams[index].rangeIndex])
	}
	return ""
}

// describeUnreclaimed expects only open journals, and disks without log and segment files.
func (s *simulation) describeUnreclaimed() string {
	for _, journal := range s.state.ListJournals() {
		if journal.State != cluster.Open {
			return fmt.Sprintf("journal %+v remains", *journal)
		}
	}
	for _, machine := range s.replicaHosts {
		if machine.process == nil || machine.process.server == nil || machine.isDamaged || s.state.Replicas[machine.id].Rebuilding {
			return machine.name + " has not recovered"
		}
		status := machine.process.server.(*replica).store.GetStatus()
		if status.Usage.UsedBytes != 0 || status.LogBytes != 0 {
			return fmt.Sprintf("%s has %v", machine.name, status)
		}
		directory, _ := machine.disk.Clone().Open() // A clone is not locked.
		names, _ := directory.List()
		if names = slices.DeleteFunc(names, func(name string) bool { return name == "identity" || name == "freed" }); len(names) > 0 {
			return fmt.Sprintf("%s has the files %v", machine.name, names)
		}
	}
	return ""
}

func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) count(name string) { s.counts[name]++ }

// mixDigest is one step of FNV-1a, on a whole word.
func (s *simulation) mixDigest(value uint64) { s.digest = (s.digest ^ value) * 0x100000001b3 }

func (s *simulation) log(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) fail(check, format string, arguments ...any) {
	if s.failure == nil {
		s.failure = &Violation{check, fmt.Sprintf(format, arguments...), s.now}
	}
}

func (s *simulation) requireNoError(err error) bool {
	if err != nil {
		s.fail(checkNoError, "%v", err)
	}
	return err == nil
}
