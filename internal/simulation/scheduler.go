package simulation

import (
	"cmp"
	"container/heap"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// noTimeout makes waitUntil wait without a limit.
const noTimeout time.Duration = -1

// host is a machine, on which one process runs at a time.
type host struct {
	name        string
	index       int
	boot        func(*process)
	process     *process // Nil while no process runs.
	isSilent    bool     // Without power, the host does not even refuse connections.
	pausedUntil time.Duration
	clockOffset time.Duration
}

// process is a set of tasks and timers that end together.
type process struct {
	*simulation
	host   *host
	isDead bool
	tasks  []*task
	// server receives the requests to the host. It is nil during start-up.
	server any
	// onExit is what the operating system does for a process that has ended.
	onExit []func()

	mirror   *cluster.State
	onMirror func()
}

// task is a coroutine. It runs only when the scheduler resumes it, and until
// its next wait, so the Go scheduler has no influence on the order of events.
type task struct {
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	isReady func() bool
}

// taskKilled is the panic value that unwinds a task of a dead process.
type taskKilled struct{}

type event struct {
	at     time.Duration
	number int
	host   *host
	// process is nil for an event that any process of the host may handle.
	process *process
	run     func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(a, b int) bool {
	return cmp.Or(cmp.Compare(q[a].at, q[b].at), cmp.Compare(q[a].number, q[b].number)) < 0
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) schedule(e *event) {
	s.eventCount++
	e.number = s.eventCount
	heap.Push(&s.events, e)
}

// runNextEvent advances the clock to the next event, runs it, and then runs the
// tasks that it made ready.
func (s *simulation) runNextEvent() {
	e := heap.Pop(&s.events).(*event)
	s.now = e.at
	if e.process != nil && e.process.isDead {
		return
	}
	if e.host.pausedUntil > s.now {
		e.at = e.host.pausedUntil + s.drawDuration(0, time.Millisecond)
		s.schedule(e)
		return
	}
	s.mixDigest(uint64(s.now) + uint64(e.host.index))
	e.run()
	if p := e.host.process; p != nil {
		p.runReadyTasks()
	}
	s.stopDeadTasks()
}

func (s *simulation) stopDeadTasks() {
	for _, dead := range s.deadTasks {
		dead.stop()
	}
	s.deadTasks = nil
}

func (p *process) runReadyTasks() {
	for !p.isDead {
		index := slices.IndexFunc(p.tasks, func(t *task) bool { return t.isReady() })
		if index < 0 {
			return
		}
		p.runningTask = p.tasks[index]
		if _, isWaiting := p.runningTask.resume(); !isWaiting && !p.isDead {
			p.tasks = slices.Delete(p.tasks, index, index+1)
		}
	}
}

func (s *simulation) addHost(name string, boot func(*process)) *host {
	h := &host{name: name, index: len(s.hosts), boot: boot}
	s.hosts = append(s.hosts, h)
	s.scheduleBoot(h, s.drawDuration(0, 5*time.Millisecond))
	return h
}

func (s *simulation) scheduleBoot(h *host, delay time.Duration) {
	s.schedule(&event{at: s.now + delay, host: h, run: func() {
		h.process, h.isSilent = &process{simulation: s, host: h}, false
		h.process.spawn(func() { h.boot(h.process) })
	}})
}

// exit ends the process, and starts another one after downtime.
func (p *process) exit(downtime time.Duration) {
	if p.isDead {
		return
	}
	for _, action := range p.onExit {
		action()
	}
	p.isDead, p.host.process = true, nil
	p.deadTasks = append(p.deadTasks, p.tasks...)
	p.scheduleBoot(p.host, downtime)
}

// getTime returns the host's clock, which faults can step.
func (p *process) getTime() time.Time { return time.Unix(1e9, int64(p.now+p.host.clockOffset)) }

// runAfter runs action, which must not wait.
func (p *process) runAfter(delay time.Duration, action func()) {
	p.schedule(&event{at: p.now + delay, host: p.host, process: p, run: action})
}

// spawn starts a task. The caller must be an event or a task of the process.
func (p *process) spawn(body func()) {
	t := &task{isReady: func() bool { return true }}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && value != (taskKilled{}) {
				p.fail(checkNoPanic, "%s: %v\n%s", p.host.name, value, debug.Stack())
			}
		}()
		t.yield = yield
		body()
	})
	p.tasks = append(p.tasks, t)
}

// spawnLoop starts a task that sleeps for about interval before each step.
func (p *process) spawnLoop(interval time.Duration, step func()) {
	p.spawn(func() {
		for {
			p.sleep(p.drawDuration(interval*3/4, interval))
			step()
		}
	})
}

// waitUntil suspends the running task. condition may depend only on what events
// of this process change.
func (p *process) waitUntil(timeout time.Duration, condition func() bool) bool {
	if p.isDead {
		panic(taskKilled{})
	}
	if condition() {
		return true
	}
	t, isExpired := p.runningTask, false
	if timeout != noTimeout {
		p.runAfter(timeout, func() { isExpired = true })
	}
	t.isReady = func() bool { return isExpired || condition() }
	if !t.yield(struct{}{}) {
		panic(taskKilled{})
	}
	return condition()
}

func (p *process) sleep(duration time.Duration) { p.waitUntil(duration, func() bool { return false }) }

// withLock runs action while no other task holds the lock *isLocked.
func (p *process) withLock(isLocked *bool, action func()) {
	p.waitUntil(noTimeout, func() bool { return !*isLocked })
	*isLocked = true
	action()
	*isLocked = false
}
