package rules

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	storeQueuePrefix   = "store/"
	webhookQueuePrefix = "webhook/"
	// A queue with refusedSuffix has the events of a rule whose streams the cluster refuses, so that they delay no others.
	refusedSuffix = "/refused"
	// One with withdrawalSuffix has the withdrawals, and the later events of their streams. A deletion can wait for a whole outage of the object store.
	withdrawalSuffix   = "/withdrawn"
	maxDeliveredEvents = 1000
	webhookTimeout     = 10 * time.Second
	minRetryDelay      = 100 * time.Millisecond
	maxRetryDelay      = 5 * time.Second
)

// A redirect would turn the POST into a GET, whose success would drop the events.
var webhookClient = &http.Client{Timeout: webhookTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// outbox delivers the events of one durable queue in order, and at least once.
type outbox struct {
	queue string
	// deliver returns the events that must move to refusedOutbox.
	deliver       func(context.Context, []event) (refused []event, _ error)
	hasEvents     task.Signal
	refusedOutbox *outbox
	// withdrawalOutbox is nil, except in the first outbox of the streams of a rule.
	withdrawalOutbox *outbox
}

// openOutboxes returns those of the rules, which it adds to byRule, and those of former rules that still have events.
// A rule has one for the streams of its alarms, and one for its webhook, so that neither waits for the other. They work until ctx ends.
func (e *Engine) openOutboxes(ctx context.Context, byRule map[*Rule][]*outbox) (outboxes []*outbox, _ error) {
	formerQueues, err := e.state.countEvents()
	if err != nil {
		return nil, err
	}
	byQueue := map[string]*outbox{}
	var openOutbox func(queue string) *outbox
	openOutbox = func(queue string) *outbox {
		if byQueue[queue] != nil {
			return byQueue[queue]
		}
		delete(formerQueues, queue)
		opened := &outbox{queue: queue, hasEvents: task.NewSignal()}
		outboxes, byQueue[queue] = append(outboxes, opened), opened
		if address := e.state.webhooks[queue]; address != "" {
			opened.deliver = func(ctx context.Context, events []event) ([]event, error) {
				return nil, postEvents(ctx, address, events)
			}
		} else {
			writer := e.connection.NewWriter(client.WriterOptions{}) // A refusal fails the other pending writes of its Writer.
			context.AfterFunc(ctx, writer.Close)
			opened.deliver = func(ctx context.Context, events []event) ([]event, error) { return e.storeEvents(ctx, writer, events) }
			firstQueue := strings.TrimSuffix(strings.TrimSuffix(queue, refusedSuffix), withdrawalSuffix)
			if opened.refusedOutbox = openOutbox(firstQueue + refusedSuffix); queue == firstQueue {
				opened.withdrawalOutbox = openOutbox(queue + withdrawalSuffix)
			}
		}
		return opened
	}
	for index := range e.rules {
		rule := &e.rules[index]
		if rule.isAlarm() {
			byRule[rule] = append(byRule[rule], openOutbox(storeQueuePrefix+rule.Name))
		}
		if queue := webhookQueuePrefix + rule.Name; rule.Webhook != "" {
			e.state.webhooks[queue] = rule.Webhook
			byRule[rule] = append(byRule[rule], openOutbox(queue))
		}
	}
	for queue, count := range formerQueues {
		switch {
		case count == 0:
		case strings.HasPrefix(queue, storeQueuePrefix) || e.state.webhooks[queue] != "":
			openOutbox(queue)
		default:
			e.logger.Error("alarms wait for a rule that is not in the file; add one with that name and a webhook to send them", "queue", queue, "count", count)
		}
	}
	return outboxes, nil
}

// deliverEvents runs until ctx ends, or until the state fails. Each failure halves the next request, because a receiver can limit its size.
func (o *outbox) deliverEvents(ctx context.Context, state *State, logger *slog.Logger) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for delay, limit := minRetryDelay, maxDeliveredEvents; ctx.Err() == nil; {
		events, err := state.peekEvents(o.queue, limit)
		if err != nil {
			return err
		}
		if len(events) == 0 {
			task.System.Wait(ctx, o.hasEvents)
			continue
		}
		direct, diverted, err := o.separateDiverted(state, events)
		if err != nil {
			return err
		}
		refused, err := o.deliver(ctx, direct)
		if err != nil {
			if task.System.Sleep(ctx, delay) {
				failureLog.Do(func() {
					logger.Error("alarms wait for a retry", "queue", o.queue, "oldest", events[0].Time, "error", err)
				})
			}
			delay, limit = min(2*delay, maxRetryDelay), max(1, len(events)/2)
			continue
		}
		if err := cmp.Or(o.refusedOutbox.addEvents(state, refused), o.withdrawalOutbox.addEvents(state, diverted)); err != nil {
			return err
		}
		if err := state.removeEvents(o.queue, len(events)); err != nil {
			return err
		}
		if delay, limit = minRetryDelay, min(2*limit, maxDeliveredEvents); len(refused) > 0 && o.refusedOutbox == o {
			task.System.Sleep(ctx, maxRetryDelay)
		}
	}
	return nil
}

// addEvents accepts a nil outbox if events is empty.
func (o *outbox) addEvents(state *State, events []event) error {
	if len(events) == 0 {
		return nil
	}
	defer o.hasEvents.Notify()
	return state.save(nil, map[string][]event{o.queue: events})
}

// separateDiverted finds the events for withdrawalOutbox. Those of one stream keep their order.
func (o *outbox) separateDiverted(state *State, events []event) (direct, diverted []event, _ error) {
	if o.withdrawalOutbox == nil {
		return events, nil, nil
	}
	waiting, err := state.peekEvents(o.withdrawalOutbox.queue, math.MaxInt)
	isDiverted := map[string]bool{}
	for _, earlier := range waiting {
		isDiverted[earlier.Stream] = true
	}
	for _, next := range events {
		if isDiverted[next.Stream] = isDiverted[next.Stream] || next.ActualState != ""; isDiverted[next.Stream] {
			diverted = append(diverted, next)
		} else {
			direct = append(direct, next)
		}
	}
	return direct, diverted, err
}

// storeEvents repeats a refused write for each stream alone.
func (e *Engine) storeEvents(ctx context.Context, writer *client.Writer, events []event) (refused []event, _ error) {
	err := e.writeEvents(ctx, writer, events)
	if err == nil || ctx.Err() != nil || series.AsError(err).Retryable() {
		return nil, err
	}
	byStream := map[string][]event{}
	for _, stored := range events {
		byStream[stored.Stream] = append(byStream[stored.Stream], stored)
	}
	for name, ofStream := range byStream {
		if err := e.writeEvents(ctx, writer, ofStream); err != nil {
			e.reportFailure(ctx, "the cluster refuses the stream of an alarm, whose changes wait for a retry", fmt.Errorf("stream %q: %w", name, err))
			refused = append(refused, ofStream...)
		}
	}
	return refused, nil
}

// writeEvents replaces the point of a withdrawn change by the actual state before it deletes it, so that the stream is right without the scope delete too.
func (e *Engine) writeEvents(ctx context.Context, writer *client.Writer, events []event) error {
	type pointKey struct {
		stream string
		time   int64
	}
	var runs []client.Run
	isWithdrawn := map[pointKey]bool{}
	for _, stored := range slices.Backward(events) {
		key := pointKey{stored.Stream, stored.Time.UnixNano()}
		if _, hasLaterEvent := isWithdrawn[key]; hasLaterEvent || stored.IsRestated {
			continue
		}
		run := client.Run{Stream: e.connection.ResolveName(stored.Stream), Points: series.Points{Times: []int64{key.time}, Values: []float64{0}}}
		if run.Stream.Tags = stored.Tags; cmp.Or(stored.ActualState, stored.State) == raisedState {
			run.Points.Values[0] = 1
		}
		runs, isWithdrawn[key] = append(runs, run), stored.ActualState != ""
	}
	if len(runs) == 0 {
		return nil
	}
	slices.Reverse(runs)
	ack, err := writer.Write(ctx, runs...)
	if err == nil {
		err = ack.Wait(ctx)
	}
	if err != nil {
		return err
	}
	var deletions []*client.Ack
	for key, isDeleted := range isWithdrawn {
		if isDeleted && err == nil {
			if ack, err = writer.DeleteInterval(ctx, e.connection.ResolveName(key.stream), series.Interval{Start: key.time, End: key.time + 1}); err == nil {
				deletions = append(deletions, ack)
			}
		}
	}
	for _, deletion := range deletions {
		err = cmp.Or(err, deletion.Wait(ctx))
	}
	if series.HasCode(err, series.CodeForbidden) || series.HasCode(err, series.CodeInvalid) {
		e.reportFailure(ctx, "the stream of an alarm keeps a point with the actual state in place of a withdrawn change", err)
		return nil
	}
	return err
}

// postEvents returns errors without address, which can contain a secret. It removes the tags of a single event that is too large.
func postEvents(parentContext context.Context, address string, events []event) error {
	var document struct {
		Alarms    []event `json:"alarms"`
		Withdrawn []event `json:"withdrawn,omitempty"`
	}
	document.Alarms, document.Withdrawn = separateWithdrawals(events)
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(parentContext)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := webhookClient.Do(request)
	if failure, hasAddress := errors.AsType[*url.Error](err); hasAddress {
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	defer time.AfterFunc(minRetryDelay, cancel).Stop() // The status suffices, so the next events do not wait for the body.
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // This only lets the next request use the connection.
	if response.StatusCode == http.StatusRequestEntityTooLarge && len(events) == 1 && len(events[0].Tags) > 0 {
		events[0].Tags = map[string]string{}
		return postEvents(parentContext, address, events)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook has answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
