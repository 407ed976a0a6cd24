// Package virtual runs the tasks of many processes one at a time, on virtual time.
//
// Invariant: every choice comes from one seeded generator, so the seed determines
// the execution, provided that the tasks keep the rules of package task.
package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// maxStepsPerInstant ends a run whose tasks keep waking each other while no time passes.
const (
	maxStepsPerInstant = 200_000
	// maxStepCount is about five minutes of processor time.
	maxStepCount = 20_000_000
)

// Loop is the clock and the event queue. It is not safe for concurrent use.
type Loop struct {
	// DrawTaskDelay, if not nil, returns the time for which a task that has become ready waits for a CPU.
	DrawTaskDelay func() time.Duration

	random *rand.Rand
	now    time.Duration
	events eventQueue

	processes      []*Process
	wokenProcesses []*Process
	// killedProcesses have tasks that are not unwound yet.
	killedProcesses []*Process
	runningTask     *taskState
	idleCoroutines  []*coroutine

	taskCount        uint64
	stepCount        atomic.Int64
	instantStepCount int
	digest           uint64
	isStopped        bool
	failure          error
}

// NewLoop returns a loop at time zero.
func NewLoop(seed uint64) *Loop { return &Loop{random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the virtual time.
func (l *Loop) Now() time.Duration { return l.now }

// Random returns the generator of the run.
func (l *Loop) Random() *rand.Rand { return l.random }

// DrawDuration returns a uniform duration in [low, high].
func (l *Loop) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(l.random.Int64N(int64(high-low)+1))
}

// DrawChance returns true with the given probability.
func (l *Loop) DrawChance(probability float64) bool {
	return probability > 0 && l.random.Float64() < probability
}

// GetDigest returns a hash of the time and the task of every step, and of the arguments of MixDigest.
func (l *Loop) GetDigest() uint64 { return l.digest }

// MixDigest is one step of FNV-1a, on a whole word.
func (l *Loop) MixDigest(value uint64) { l.digest = (l.digest ^ value) * 0x100000001b3 }

// CountSteps returns the number of times that a task was resumed. Any goroutine may call it.
func (l *Loop) CountSteps() int { return int(l.stepCount.Load()) }

// GetRunningProcess returns the process of the running task, or nil outside a task.
func (l *Loop) GetRunningProcess() *Process {
	if l.runningTask == nil {
		return nil
	}
	return l.runningTask.process
}

// Schedule runs action after delay, outside any process. action must not block.
// Actions with the same due time run in the order of the calls.
func (l *Loop) Schedule(delay time.Duration, action func()) {
	l.startTimer(&timer{action: action}, delay)
}

// Stop makes Run return once the running task blocks.
func (l *Loop) Stop() { l.isStopped = true }

// Run runs until Stop is called or no event remains, and then ends every task.
// It returns an error if a task panicked or time could not advance.
func (l *Loop) Run() error {
	defer l.endTasks()
	for !l.isStopped {
		switch {
		case len(l.killedProcesses) > 0:
			l.unwindKilledTasks()
		case len(l.wokenProcesses) > 0:
			next := l.wokenProcesses[0]
			l.wokenProcesses = slices.Delete(l.wokenProcesses, 0, 1)
			next.runReadyTasks()
		case len(l.events.timers) > 0:
			l.fireNextTimer()
		default:
			l.Stop()
		}
	}
	return l.failure
}

func (l *Loop) fail(err error) {
	if l.failure == nil {
		l.failure = err
	}
	l.Stop()
}

func (l *Loop) recordStep(t *taskState) {
	l.MixDigest(uint64(l.now) ^ t.id<<40)
	if l.stepCount.Add(1) == maxStepCount {
		l.fail(fmt.Errorf("the run does not end: %d steps at time %v", maxStepCount, l.now))
	}
	l.instantStepCount++
	if l.instantStepCount == maxStepsPerInstant {
		l.fail(fmt.Errorf("livelock: %d steps at time %v, the last in %s", maxStepsPerInstant, l.now, t.process.Name))
	}
}

func (l *Loop) unwindKilledTasks() {
	for len(l.killedProcesses) > 0 {
		killed := l.killedProcesses[0]
		l.killedProcesses = l.killedProcesses[1:]
		for len(killed.startedTasks) > 0 {
			l.resumeTask(killed.startedTasks[len(killed.startedTasks)-1])
		}
		killed.readyTasks, killed.blockedTasks = nil, nil
	}
}

func (l *Loop) endTasks() {
	for len(l.processes) > 0 {
		l.processes[0].Kill()
	}
	l.unwindKilledTasks()
	for _, idle := range l.idleCoroutines {
		idle.stop()
	}
	l.idleCoroutines = nil
}
