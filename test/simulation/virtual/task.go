package virtual

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// taskState is a task. It runs only when the loop resumes it, and until it blocks.
type taskState struct {
	id      uint64
	process *Process
	body    func()
	// coroutine is nil until the task starts.
	coroutine *coroutine
	// selectedIndex is the result of the latest Select.
	selectedIndex int
}

// taskKilled is the panic value that unwinds a task of a dead process.
type taskKilled struct{}

// coroutine runs one task after another, so that they reuse its stack.
type coroutine struct {
	task   *taskState
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// sleepTimer notifies hasSlept.
	sleepTimer timer
	hasSlept   task.Signal
}

func (l *Loop) takeCoroutine() *coroutine {
	if count := len(l.idleCoroutines); count > 0 {
		idle := l.idleCoroutines[count-1]
		l.idleCoroutines = l.idleCoroutines[:count-1]
		return idle
	}
	c := &coroutine{hasSlept: task.NewSignal()}
	c.sleepTimer.action = func() { c.sleepTimer.process.Notify(c.hasSlept) }
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.yield = yield
		for hasTask := true; hasTask; hasTask = yield(struct{}{}) {
			l.runTask(c.task)
			c.task.process.startedTasks = removeTask(c.task.process.startedTasks, c.task)
			c.task = nil
			l.idleCoroutines = append(l.idleCoroutines, c)
		}
	})
	return c
}

func (l *Loop) runTask(t *taskState) {
	defer func() {
		value := recover()
		if _, isKilled := value.(taskKilled); value != nil && !isKilled {
			l.fail(fmt.Errorf("panic in %s: %v\n%s", t.process.Name, value, debug.Stack()))
		}
	}()
	t.body()
}

func (l *Loop) resumeTask(t *taskState) {
	if t.coroutine == nil {
		t.coroutine = l.takeCoroutine()
		t.coroutine.task = t
		t.process.startedTasks = append(t.process.startedTasks, t)
	}
	l.runningTask = t
	t.coroutine.resume()
	l.runningTask = nil
}

// blockedTask has the channels inline, because polling them is the main cost of a run.
type blockedTask struct {
	channels task.Channels
	task     *taskState
}

// pollChannels receives from the first ready channel, in a cyclic order that starts at firstIndex.
func (b *blockedTask) pollChannels(firstIndex uint) bool {
	for offset := range uint(len(b.channels)) {
		index := (firstIndex + offset) % uint(len(b.channels))
		if b.channels[index] != nil && task.TryReceive(b.channels[index]) {
			b.task.selectedIndex = int(index)
			return true
		}
	}
	return false
}

func removeTask(tasks []*taskState, removed *taskState) []*taskState {
	index := slices.Index(tasks, removed)
	return slices.Delete(tasks, index, index+1)
}
