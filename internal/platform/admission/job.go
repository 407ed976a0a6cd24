package admission

import (
	"cmp"
	"context"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// A job starts with initialWorkers, and adds one up to maxWorkers whenever one of them waits for I/O.
const (
	initialWorkers = 8
	maxWorkers     = 64
)

// Task is one of the independent parts of a job.
type Task func(ctx context.Context, index int) error

// Run calls body with each index below taskCount, in parallel and in the class Query, and returns the
// first error. A task that can outlast a quantum calls Yield with its context.
func Run(ctx context.Context, taskCount int, body Task) error {
	return runNested(ctx, Query, taskCount, body)
}

// RunBulk is Run for one of the many steps of a long job.
func RunBulk(ctx context.Context, taskCount int, body Task) error {
	return runNested(ctx, Bulk, taskCount, body)
}

// RunShortTasks is Run in the class of the calling task, for tasks that usually cost less than a new goroutine and its
// slot. They run on the calling goroutine, and on further ones only after one of them has waited or outlasted a quantum.
func RunShortTasks(ctx context.Context, taskCount int, body Task) error {
	return runNested(ctx, Query, taskCount, body, func(j *job) { j.startsAlone = true })
}

// RunParse is Run for one task in the class Parse.
func RunParse(ctx context.Context, work func(context.Context) error) error {
	return runNested(ctx, Parse, 1, func(ctx context.Context, _ int) error { return work(ctx) })
}

// RunInClass runs work as one task of class. Concurrent calls may share ctx. Outside of a server,
// where ctx has no controller, it calls work at once.
func RunInClass(ctx context.Context, class Class, work func(context.Context) error) error {
	c := findController(ctx)
	if c == nil {
		return work(ctx)
	}
	return c.runJob(ctx, class, 1, func(ctx context.Context, _ int) error { return work(ctx) })
}

// runNested gives up the slot of the calling task, if there is one.
func runNested(ctx context.Context, class Class, taskCount int, body Task, options ...func(*job)) error {
	if parent := findWorker(ctx); parent != nil {
		if parentClass := parent.getClass(); parentClass != Query {
			class = parentClass
		}
		Release(ctx)
	}
	return cmp.Or(findController(ctx), Process).runJob(ctx, class, taskCount, body, options...)
}

// job is one call of runJob.
type job struct {
	controller  *Controller
	class       Class
	ctx         context.Context
	cancel      context.CancelFunc
	taskCount   int
	body        Task
	finished    chan struct{}
	rounds      jobRounds
	startsAlone bool // See RunShortTasks.

	mutex        sync.Mutex
	startedCount int
	workerCount  int
	err          error
}

func (c *Controller) runJob(ctx context.Context, class Class, taskCount int, body Task, options ...func(*job)) error {
	j := &job{
		controller: c, class: class, ctx: ctx, cancel: func() {}, taskCount: taskCount, body: body,
		finished: make(chan struct{}), workerCount: 1,
	}
	for _, apply := range options {
		apply(j)
	}
	if taskCount > 1 {
		j.ctx, j.cancel = context.WithCancel(ctx)
		defer j.cancel()
	}
	for count := 1; count < min(taskCount, initialWorkers) && !j.startsAlone; count++ {
		j.addWorker(initialWorkers)
	}
	j.runWorker()
	if !task.TryReceive(j.finished) {
		c.scheduler.Select(task.Channels{j.finished})
	}
	return j.err
}

// addWorker starts another worker, if tasks remain and from 1 to limit-1 workers are running.
func (j *job) addWorker(limit int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.startedCount < j.taskCount && j.workerCount > 0 && j.workerCount < limit {
		j.workerCount++
		j.controller.scheduler.Go(j.runWorker)
	}
}

func (j *job) runWorker() {
	err := j.runTasks(context.WithValue(j.ctx, workerKey{}, &worker{job: j}))
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err != nil && j.err == nil {
		j.err = err
		j.cancel()
	}
	j.workerCount--
	if j.workerCount == 0 {
		close(j.finished)
	}
}

func (j *job) runTasks(ctx context.Context) error {
	defer Release(ctx)
	for index := j.takeIndex(); index < j.taskCount; index = j.takeIndex() {
		if err := Yield(ctx); err != nil {
			return err
		}
		if err := j.body(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) takeIndex() int {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.startedCount++
	return j.startedCount - 1
}
