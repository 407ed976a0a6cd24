// Package rules stores expressions as derived streams, and raises alarms on them. docs/rules.md describes it.
//
// Invariant: the points of a subscription serve only for the newest seconds of streams that grow at their end. Any other change leads to a query.
package rules

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// The rules are planned again after planInterval, because new streams and changed tags cause no event.
	// After a signal of needsPlan, and while there is no instance, that is minPlanInterval.
	planInterval       = time.Minute
	minPlanInterval    = 5 * time.Second
	checkpointInterval = 5 * time.Second
	restartDelay       = time.Second
	failureLogInterval = 10 * time.Second
	maxLoggedProblems  = 10
)

// Engine runs the rules of one file.
type Engine struct {
	connection *client.Client
	rules      []Rule
	state      *State
	logger     *slog.Logger
	firstPlan  *plan

	needsPlan task.Signal
	// hasOutdatedAlarm makes the next plan replace the current one, even if they are equivalent.
	hasOutdatedAlarm atomic.Bool

	failureLogs sync.Map // From message to *rate.Sometimes.
}

// New plans rules, which are a result of LoadRules. It changes nothing. Only Run needs state.
func New(ctx context.Context, connection *client.Client, rules []Rule, state *State, logger *slog.Logger) (_ *Engine, err error) {
	e := &Engine{rules: rules, state: state, logger: logger, needsPlan: task.NewSignal()}
	conflictLog := &rate.Sometimes{Interval: time.Minute}
	e.connection = connection.WithConflictObserver(func(id series.StreamID) {
		conflictLog.Do(func() {
			logger.Warn("an input has conflicting values, of which the rules use the preferred run", "example", id)
		})
	})
	if e.firstPlan, err = buildPlan(ctx, connection, rules); err != nil {
		return nil, err
	}
	return e, e.firstPlan.invalidRule // A later plan only omits such a rule, so that the others still follow new streams.
}

// PrintPlan prints each stream that the rules would write, and returns the problems.
func (e *Engine) PrintPlan(writer io.Writer) error {
	for _, planned := range e.firstPlan.instances {
		fmt.Fprintf(writer, "%s: %q from %s\n", planned.rule.Name, planned.output.Name, planned.expression)
	}
	return errors.Join(e.firstPlan.problems...)
}

// Run runs until ctx ends. It logs and retries each failure.
func (e *Engine) Run(ctx context.Context) error {
	for current := e.firstPlan; current != nil; {
		e.logProblems(current)
		problemGauge.Set(float64(len(current.problems)))
		e.hasOutdatedAlarm.Store(false)
		planContext, cancel := context.WithCancel(ctx)
		var group sync.WaitGroup
		for isAlarm, run := range map[bool]func(context.Context, []*instance) error{true: e.runAlarms, false: e.runDerivedStreams} {
			instances := slices.DeleteFunc(slices.Clone(current.instances), func(planned *instance) bool { return planned.rule.isAlarm() != isAlarm })
			group.Go(func() {
				for err := run(planContext, instances); err != nil && task.System.Sleep(planContext, restartDelay); err = run(planContext, instances) {
					e.reportFailure(planContext, "the rules have failed, and start again", err)
				}
			})
		}
		current = e.waitForOtherPlan(ctx, current)
		cancel()
		group.Wait()
	}
	return nil
}

// waitForOtherPlan returns nil when ctx ends.
func (e *Engine) waitForOtherPlan(ctx context.Context, current *plan) *plan {
	for task.System.Sleep(ctx, minPlanInterval) {
		if len(current.instances) > 0 {
			waitContext, cancel := context.WithTimeout(ctx, planInterval-minPlanInterval)
			task.System.Wait(waitContext, e.needsPlan)
			cancel()
		}
		next, err := buildPlan(ctx, e.connection, e.rules)
		switch {
		case err != nil:
			e.reportFailure(ctx, "cannot plan the rules again, so they continue with their previous streams", err)
		case !next.isEquivalent(current) || e.hasOutdatedAlarm.Load():
			return next
		case len(next.problems) > 0:
			e.logger.Error("a rule is not running for some streams", "problem_count", len(next.problems), "error", next.problems[0])
		}
		if err == nil {
			problemGauge.Set(float64(len(next.problems)))
		}
	}
	return nil
}

func (e *Engine) logProblems(current *plan) {
	for _, problem := range current.problems[:min(len(current.problems), maxLoggedProblems)] {
		e.logger.Error("a rule is not running for a stream; --dry-run lists all of them", "problem_count", len(current.problems), "error", problem)
	}
}

// reportFailure logs each message at most once in failureLogInterval, and nothing after the end of ctx.
func (e *Engine) reportFailure(ctx context.Context, message string, err error) {
	if ctx.Err() == nil {
		failureCounter.Inc()
		limiter, _ := e.failureLogs.LoadOrStore(message, &rate.Sometimes{Interval: failureLogInterval})
		limiter.(*rate.Sometimes).Do(func() { e.logger.Error(message, "error", err) })
	}
}

// isRefusedCursor reports whether err can mean that a cursor has expired, or belongs to another cluster.
func isRefusedCursor(err error) bool {
	return series.HasCode(err, series.CodeNotFound) || series.HasCode(err, series.CodeInvalid)
}

// consumeChanges passes each batch of subscription to apply, and returns the error that ends it.
func consumeChanges(ctx context.Context, subscription *client.Subscription, apply func(series.ChangeBatch)) error {
	for {
		batch, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		apply(batch)
	}
}
