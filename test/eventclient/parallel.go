package eventclient

import (
	"context"

	"github.com/phasordb/phasordb/series"
)

const maxConcurrentEvents = 64

// parallelSource parses the events of a subscription concurrently, and returns them in order.
type parallelSource struct {
	results chan chan parsedEvent
	cancel  context.CancelFunc
}

type parsedEvent struct {
	batch series.ChangeBatch
	err   error
}

// OpenParallel is Open for more JSON than one processor can parse.
func OpenParallel(ctx context.Context, request Request) (Source, error) {
	ctx, cancel := context.WithCancel(ctx)
	subscription, err := Open(ctx, request)
	if err != nil {
		cancel()
		return nil, err
	}
	source := &parallelSource{results: make(chan chan parsedEvent, maxConcurrentEvents), cancel: cancel}
	go source.readEvents(ctx, subscription)
	return source, nil
}

func (p *parallelSource) readEvents(ctx context.Context, subscription *Subscription) {
	defer subscription.Close()
	for {
		result := make(chan parsedEvent, 1)
		select {
		case p.results <- result:
		case <-ctx.Done():
			return
		}
		event, err := subscription.ReadEvent()
		if err != nil {
			result <- parsedEvent{err: err}
			return
		}
		go func() {
			batch, err := event.Parse()
			result <- parsedEvent{batch, err}
		}()
	}
}

func (p *parallelSource) Next(ctx context.Context) (series.ChangeBatch, error) {
	select {
	case result := <-p.results:
		parsed := <-result
		return parsed.batch, parsed.err
	case <-ctx.Done():
		return series.ChangeBatch{}, ctx.Err()
	}
}

func (p *parallelSource) Close() { p.cancel() }
