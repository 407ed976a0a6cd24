package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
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
	maxDeliveredEvents = 1000
	webhookTimeout     = 10 * time.Second
	minRetryDelay      = 100 * time.Millisecond
	maxRetryDelay      = 5 * time.Second
)

// A redirect would turn the POST into a GET, whose success would drop the events.
var webhookClient = &http.Client{Timeout: webhookTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// event is a change of the state of an alarm, as the webhook receives it.
type event struct {
	// ID is the same in each repetition of the event.
	ID     string `json:"id"`
	Rule   string `json:"rule"`
	Stream string `json:"stream"`
	// State is raisedState or clearedState.
	State string    `json:"state"`
	Time  time.Time `json:"time"`
	// Value is a number, or a string if it is infinite.
	Value json.RawMessage   `json:"value"`
	Tags  map[string]string `json:"tags"`
}

const (
	raisedState  = "raised"
	clearedState = "cleared"
	staleState   = "stale" // Only in the metrics.
)

// outbox delivers the events of one durable queue in order, and at least once.
type outbox struct {
	queue     string
	deliver   func(context.Context, []event) error
	hasEvents task.Signal
}

// openOutboxes returns those of the rules, which it adds to byRule, and those of former rules that still have events.
// A rule has one for the streams of its alarms, and one for its webhook, so that neither waits for the other.
func (e *Engine) openOutboxes(writer *client.Writer, byRule map[*Rule][]*outbox) (outboxes []*outbox, _ error) {
	formerQueues, err := e.state.countEvents()
	if err != nil {
		return nil, err
	}
	openOutbox := func(queue string) *outbox {
		delete(formerQueues, queue)
		opened := &outbox{queue, func(ctx context.Context, events []event) error { return storeEvents(ctx, e.connection, writer, events) }, task.NewSignal()}
		if address := e.state.webhooks[queue]; address != "" {
			opened.deliver = func(ctx context.Context, events []event) error { return postEvents(ctx, address, events) }
		}
		outboxes = append(outboxes, opened)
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

// deliverEvents runs until ctx ends, or until the state fails.
func (o *outbox) deliverEvents(ctx context.Context, state *State, logger *slog.Logger) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for delay := minRetryDelay; ctx.Err() == nil; {
		events, err := state.peekEvents(o.queue, maxDeliveredEvents)
		if err != nil {
			return err
		}
		if len(events) == 0 {
			task.System.Wait(ctx, o.hasEvents)
			continue
		}
		if err := o.deliver(ctx, events); err != nil {
			if task.System.Sleep(ctx, delay) {
				failureLog.Do(func() {
					logger.Error("alarms wait for a retry", "queue", o.queue, "oldest", events[0].Time, "error", err)
				})
			}
			delay = min(2*delay, maxRetryDelay)
			continue
		}
		if err := state.removeEvents(o.queue, len(events)); err != nil {
			return err
		}
		delay = minRetryDelay
	}
	return nil
}

func storeEvents(ctx context.Context, connection *client.Client, writer *client.Writer, events []event) error {
	var runs []client.Run
	for _, stored := range events {
		run := client.Run{Stream: connection.ResolveName(stored.Stream), Points: series.Points{Times: []int64{stored.Time.UnixNano()}, Values: []float64{0}}}
		if run.Stream.Tags = stored.Tags; stored.State == raisedState {
			run.Points.Values[0] = 1
		}
		runs = append(runs, run)
	}
	ack, err := writer.Write(ctx, runs...)
	if err != nil {
		return err
	}
	return ack.Wait(ctx)
}

// postEvents returns errors without address, which can contain a secret.
func postEvents(ctx context.Context, address string, events []event) error {
	body, err := json.Marshal(map[string][]event{"alarms": events})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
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
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook has answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
