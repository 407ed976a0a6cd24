// Package fault runs the fault schedule of a workload against a local cluster.
// Every fault comes from outside the servers: signals, a packet filter, a
// change to a directory, or a procedure of the runbook.
package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/test/bench/monitor"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// electionTimeout ends the wait for an election that a fault did not cause.
const electionTimeout = 5 * time.Second

// Event is one action on one process, or on the object store or the page cache.
type Event struct {
	// Step is equal for the events that started together.
	Step    int
	Action  workload.Action
	Process localcluster.Process // Zero for an action without targets.
	// EndedAt is zero until the fault is undone.
	StartedAt, EndedAt time.Time
	// RecoveredAt is when workload.ConditionRecovered was first seen to hold after EndedAt, or zero.
	RecoveredAt time.Time
	// NodeStatus is that of a node just before the fault, or nil.
	NodeStatus *pb.NodeStatus
	// PendingRangeCount is the number of ranges that a node had yet to replay.
	PendingRangeCount int
	// ExpectsReplay is true if the fault was meant for a node that is replaying.
	ExpectsReplay bool
	// ElectedAt is when another etcd member had replaced the process as the leader, or zero.
	ElectedAt time.Time

	undo        func() error
	hasDuration bool
}

// EndsProcess reports whether the action ends the process until it is undone.
func (e *Event) EndsProcess() bool {
	return slices.Contains([]workload.Action{workload.ActionKill, workload.ActionTerminate, workload.ActionWipe, workload.ActionCutPower}, e.Action)
}

// Config holds what an Injector acts on.
type Config struct {
	Cluster     *localcluster.Cluster
	Monitor     *monitor.Monitor
	Dialer      *transport.Dialer
	ObjectStore ObjectStore
	// Victims maps the name of a victim to the names of its processes.
	Victims   map[string][]string
	Locations workload.Locations
	// IsJournalFull evaluates workload.ConditionJournalFull.
	IsJournalFull func(context.Context) bool
	Seed          uint64
}

// Injector runs one fault schedule.
type Injector struct {
	Config
	random    *rand.Rand
	stepCount int
	timers    errgroup.Group // Undoes the faults that have a duration.

	mutex  sync.Mutex
	events []*Event
}

// NewInjector returns an Injector, which the caller ends with Restore.
func NewInjector(config Config) *Injector {
	return &Injector{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
}

// Run applies the faults of w, then its random faults until deadline, and
// returns when those with a duration are undone.
func (i *Injector) Run(ctx context.Context, w workload.Workload, deadline time.Time) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
		err = errors.Join(err, i.timers.Wait())
		cancel()
	}()
	for index, fault := range w.Faults {
		if err := i.runStep(ctx, fault); err != nil {
			return fmt.Errorf("fault %d: %w", index, err)
		}
	}
	for len(w.RandomFaults) > 0 {
		fault := w.RandomFaults[i.random.IntN(len(w.RandomFaults))]
		if time.Until(deadline) < time.Duration(fault.Delay+fault.Duration) {
			break
		}
		if err := i.runStep(ctx, fault); err != nil {
			return fmt.Errorf("random fault: %w", err)
		}
	}
	return nil
}

func (i *Injector) runStep(ctx context.Context, fault workload.Fault) error {
	if err := i.WaitFor(ctx, fault.WaitFor); err != nil {
		return err
	}
	if !task.System.Sleep(ctx, time.Duration(fault.Delay)) {
		return ctx.Err()
	}
	processes, err := i.resolveTargets(ctx, fault.Targets)
	if err != nil {
		return err
	}
	switch fault.Action {
	case "":
		return nil
	case workload.ActionUndo:
		return i.undoAll(func(event *Event) bool {
			isTarget := func(process localcluster.Process) bool { return process.Name == event.Process.Name }
			return !event.hasDuration && (len(fault.Targets) == 0 || slices.ContainsFunc(processes, isTarget))
		})
	}
	i.stepCount++
	events := i.prepareEvents(ctx, fault, processes)
	if slices.Contains(fault.Targets, workload.TargetEtcdLeader) || slices.Contains(fault.Targets, workload.TargetBusiestSite) {
		if err := i.measureElection(ctx, events); err != nil {
			return err
		}
	}
	// The events of a network fault share one packet filter.
	applyToNetwork := sync.OnceValues(func() (func() error, error) {
		undo, err := i.applyToNetwork(fault, processes)
		return sync.OnceValue(undo), err
	})
	startedAt := time.Now()
	var applying errgroup.Group
	for _, event := range events {
		applying.Go(func() (err error) {
			event.Step, event.StartedAt = i.stepCount, startedAt
			if fault.Action.FiltersPackets() {
				event.undo, err = applyToNetwork()
			} else {
				event.undo, err = i.apply(ctx, fault, event.Process)
			}
			if err != nil {
				return err
			}
			slog.Info("fault", "action", event.Action, "process", event.Process.Name)
			i.mutex.Lock()
			defer i.mutex.Unlock()
			if i.events = append(i.events, event); event.undo == nil {
				event.EndedAt = time.Now()
			}
			return nil
		})
	}
	if err := applying.Wait(); err != nil || fault.Duration == 0 {
		return err
	}
	i.timers.Go(func() error {
		task.System.Sleep(ctx, time.Duration(fault.Duration))
		return i.undoAll(func(event *Event) bool { return slices.Contains(events, event) })
	})
	return nil
}

// measureElection starts to wait for the successor of the etcd leader, if that is the process of one of events.
func (i *Injector) measureElection(ctx context.Context, events []*Event) error {
	status, err := i.Monitor.GetEtcdStatus(ctx)
	if err != nil {
		return err
	}
	for _, event := range events {
		if event.Process.Name != localcluster.CoordinatorName(status.LeaderIndex) {
			continue
		}
		i.timers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, electionTimeout)
			defer cancel()
			if i.Monitor.WaitForEtcdElection(ctx, status.LeaderIndex) {
				i.mutex.Lock()
				defer i.mutex.Unlock()
				event.ElectedAt = time.Now()
			}
			return nil
		})
	}
	return nil
}

func (i *Injector) prepareEvents(ctx context.Context, fault workload.Fault, processes []localcluster.Process) []*Event {
	if len(fault.Targets) == 0 {
		return []*Event{{Action: fault.Action, hasDuration: fault.Duration > 0}}
	}
	var events []*Event
	for _, process := range processes {
		event := &Event{Action: fault.Action, Process: process, hasDuration: fault.Duration > 0}
		if process.Role == localcluster.RoleNode {
			event.ExpectsReplay = slices.Contains(fault.Targets, workload.TargetSuccessor)
			event.NodeStatus = monitor.GetNodeStatus(ctx, i.Dialer, process.Address())
			for _, r := range i.Monitor.Snapshot().Ranges {
				if r.Owner == cluster.JournalID(event.NodeStatus.GetJournal()) && len(r.Pending) > 0 {
					event.PendingRangeCount++
				}
			}
		}
		events = append(events, event)
	}
	return events
}

func (i *Injector) undoAll(selects func(*Event) bool) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	var undoing errgroup.Group
	for _, event := range i.events {
		if event.EndedAt.IsZero() && selects(event) {
			undoing.Go(func() error {
				err := event.undo()
				event.EndedAt = time.Now()
				slog.Info("fault undone", "action", event.Action, "process", event.Process.Name)
				return err
			})
		}
	}
	return undoing.Wait()
}

// Restore undoes the remaining faults, except that it restarts no process.
func (i *Injector) Restore() error {
	return i.undoAll(func(event *Event) bool { return !event.EndsProcess() })
}

// Events returns the faults so far, in the order in which they completed their start.
func (i *Injector) Events() []Event {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	events := make([]Event, len(i.events))
	for index, event := range i.events {
		events[index] = *event
	}
	return events
}
