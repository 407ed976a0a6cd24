package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/pb"
	scheduling "github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/internal/vfs"
	"github.com/phasordb/phasordb/internal/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

const (
	maintainInterval = 250 * time.Millisecond
	fetchTimeout     = time.Second
)

// replicaHost is the machine of a replica, with the disk that outlives its processes.
type replicaHost struct {
	*host
	id   cluster.ReplicaID
	disk *memfs.Disk
	// oldDisk is a copy of the disk from an earlier time, or nil.
	oldDisk *memfs.Disk
	// isDamaged is set from a loss of synced data until the replica has caught up.
	isDamaged bool
	slowUntil time.Duration
	// diskFault runs before the disk operation that brings diskFaultCountdown to zero.
	diskFault          func() error
	diskFaultCountdown int
}

// replica drives a store.Store. Its tasks interleave at each disk operation.
type replica struct {
	*process
	machine   *replicaHost
	diskID    uint64
	store     *store.Store
	liveness  *protocol.Liveness
	hasQueued bool
	// A suspended task can hold a mutex of the store. These locks keep the other
	// tasks from blocking on it.
	isLogLocked, isFileLocked bool
}

func (s *simulation) makeStoreConfig(id cluster.ReplicaID) store.Config {
	return store.Config{ID: id, Scheduler: scheduling.System, QuotaBytes: s.settings.quotaBytes, LogFileBytes: s.settings.logFileBytes,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0))}
}

func (m *replicaHost) bootReplica(p *process) {
	r := &replica{process: p, machine: m, liveness: protocol.NewLiveness(p.getTime())}
	m.disk.InjectErrors(r.delayDiskOperation)
	directory, err := m.disk.Open()
	r.checkDisk(err)
	p.onExit = append(p.onExit, func() { _ = directory.Close() })
	p.loadMirror()
	config := p.makeStoreConfig(m.id)
	config.DiskID = r.registerDisk(directory)
	r.store, err = store.Open(directory, config, p.mirror)
	r.checkDisk(err)
	p.server, p.onMirror = r, func() { r.store.ApplyState(p.mirror) }
	p.onMirror()
	p.spawn(r.runSync)
	p.spawnLoop(maintainInterval, r.maintain)
	p.spawnLoop(maintainInterval, r.repair)
	p.spawnLoop(protocol.HeartbeatInterval, r.reportLiveness)
	if m.isDamaged {
		r.waitForRepair(directory)
	}
}

func (r *replica) registerDisk(directory vfs.FS) uint64 {
	id := r.machine.id
	storedID, err := store.ReadDiskID(directory, id, r.mirror.ClusterID)
	if series.HasCode(err, series.CodeDataLoss) && r.machine.isDamaged {
		err = store.RemoveDiskID(directory) // The operator does what the error message says.
	}
	r.checkDisk(err)
	registration := cluster.Registration{ID: id, GroupSize: r.settings.groupSize, StoredDiskID: storedID, RandomDiskID: r.random.Uint64()}
	r.checkDisk(r.update(func(state *cluster.State) ([]cluster.Step, error) {
		if current := state.Replicas[id]; current != nil {
			registration.SilentDiskID = current.DiskID // A member has one host, and that has one process.
		}
		return registration.Decide(state)
	}))
	r.diskID = r.mirror.Replicas[id].DiskID
	if r.diskID != storedID {
		r.checkDisk(store.WriteDiskID(directory, id, r.mirror.ClusterID, r.diskID))
	}
	return r.diskID
}

func (r *replica) delayDiskOperation(operation memfs.Operation) error {
	switch operation.Method {
	case "ReadAt", "Size", "List", "FreeBytes":
		return nil
	}
	r.sleep(r.drawLatency(20*time.Microsecond, 2*time.Millisecond))
	if operation.Method == "Sync" && r.now < r.machine.slowUntil {
		r.sleep(r.drawDuration(0, r.machine.slowUntil-r.now))
	}
	if r.machine.diskFaultCountdown--; r.machine.diskFaultCountdown == 0 && r.isFaulty {
		return r.machine.diskFault()
	}
	return nil
}

// checkDisk ends the process, and does not return, if err is a disk failure.
func (r *replica) checkDisk(err error) bool {
	if _, isTyped := errors.AsType[*series.Error](err); err != nil && !isTyped {
		if !r.isDead && !errors.Is(err, errInjected) {
			r.fail(checkNoError, "%s: %v", r.host.name, err)
		}
		r.exit(r.drawDowntime())
	}
	if r.isDead {
		panic(taskKilled{})
	}
	return err == nil
}

func (r *replica) runSync() {
	for r.waitUntil(noTimeout, func() bool { return r.hasQueued }) {
		r.hasQueued = false
		r.withLock(&r.isLogLocked, func() {
			acknowledge, err := r.store.Sync()
			r.checkDisk(err)
			r.runAfter(r.drawLatency(0, 50*time.Microsecond), acknowledge)
		})
	}
}

func (r *replica) maintain() {
	// The store's delays are long beside a simulation, so its clock runs faster.
	now := r.getTime().Add(r.now * r.settings.storeClockSpeedup)
	r.withLock(&r.isFileLocked, func() { r.checkDisk(r.store.Maintain(now)) })
	r.checkFreedSpans(r)
	for _, rewrite := range r.store.ListRewrites(now) {
		r.withLock(&r.isFileLocked, func() { r.checkDisk(rewrite()) })
		r.count("segment rewrites")
	}
}

func (r *replica) repair() {
	for _, peer := range r.groups[r.machine.id.Group] {
		if peer == r.machine {
			continue
		}
		for _, request := range r.store.ListRepairs() {
			facts := call(r.process, peer.host, fetchTimeout, func(source *replica, reply func(*[]*pb.JournalFact)) {
				source.spawn(func() { reply(new(fetchFacts(source.store, request))) })
			})
			if facts == nil {
				break
			}
			r.counts["repaired facts"] += len(*facts)
			r.withLock(&r.isFileLocked, func() {
				r.withLock(&r.isLogLocked, func() {
					r.checkDisk(r.store.ApplyRepair(cluster.JournalID(request.Journal), truncateAtRandom(r.simulation, *facts)))
				})
			})
		}
	}
	if self := r.mirror.Replicas[r.machine.id]; self.Rebuilding && r.store.IsCaughtUp() {
		r.checkDisk(r.update(cluster.FinishRebuild(self.ID, r.diskID)))
	}
}

func fetchFacts(source *store.Store, request *pb.FetchRequest) (facts []*pb.JournalFact) {
	_ = source.Fetch(request, func(fact *pb.JournalFact) error { // Only this function could make it fail.
		facts = append(facts, fact)
		return nil
	})
	return facts
}

// truncateAtRandom models a stream of responses that sometimes breaks.
func truncateAtRandom[T any](s *simulation, responses []T) []T {
	if len(responses) > 1 && s.drawChance(0.3) {
		return responses[:1+s.random.IntN(len(responses))]
	}
	return responses
}

// waitForRepair clears isDamaged at the moment at which an operator would go on
// to replace the next disk.
func (r *replica) waitForRepair(directory vfs.FS) {
	r.sleep(r.drawDuration(0, 500*time.Millisecond))
	names, err := directory.List()
	r.checkDisk(err)
	for range 2 * len(names) {
		r.store.Scrub()
	}
	r.waitUntil(noTimeout, func() bool { return !r.mirror.Replicas[r.machine.id].Rebuilding && r.store.IsCaughtUp() })
	r.machine.isDamaged = false
	r.log("%s has caught up", r.host.name)
	r.count("damaged disks repaired")
	r.auditDisks()
}

func (r *replica) reportLiveness() {
	var open []cluster.JournalID
	for id, journal := range r.mirror.Journals {
		if journal.Group == r.machine.id.Group && journal.State == cluster.Open {
			open = append(open, id)
		}
	}
	slices.Sort(open)
	report := r.liveness.Report(r.getTime(), open)
	for _, h := range r.coordinatorHosts {
		if h.process != nil && h.process.server != nil {
			c := h.process.server.(*coordinator)
			r.send(c.process, func() { c.receiveReport(r.machine.id, report) })
		}
	}
}

func (r *replica) storeTail(request *pb.StoreTailRequest, reply func(*pb.StoreTailResponse)) {
	r.withLock(&r.isLogLocked, func() {
		if r.checkDisk(r.store.StoreTail(request)) {
			reply(&pb.StoreTailResponse{})
		} else {
			reply(nil)
		}
	})
}

func (r *replica) readSlice(request *pb.ReadSliceRequest) (responses []*pb.ReadSliceResponse) {
	r.waitUntil(noTimeout, func() bool { return r.mirror.Revision >= request.Revision })
	r.store.ApplyState(r.mirror)
	r.withLock(&r.isFileLocked, func() {
		if !r.checkDisk(r.store.ReadSlice(request, func(response *pb.ReadSliceResponse) error {
			responses = append(responses, response)
			return nil
		})) {
			r.count("slice reads refused")
		}
	})
	return responses
}
