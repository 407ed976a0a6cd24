package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// deliverQueue returns once the queue of delivered, which starts with events, is empty.
func deliverQueue(t *testing.T, delivered *outbox, events []event) *State {
	logger := slog.New(slog.DiscardHandler)
	state, err := OpenState(t.TempDir(), logger)
	require.NoError(t, err)
	t.Cleanup(func() { state.Close() })
	require.NoError(t, state.save(nil, map[string][]event{delivered.queue: events}))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { assert.NoError(t, delivered.deliverEvents(ctx, state, logger)) })
	require.Eventually(t, func() bool {
		remaining, err := state.peekEvents(delivered.queue, 1)
		return err == nil && len(remaining) == 0
	}, time.Minute, 10*time.Millisecond)
	return state
}

func TestWebhookWithALimitOnBodiesReceivesAllEventsInOrder(t *testing.T) {
	const maxBodyBytes = 1000
	var mutex sync.Mutex
	var actual, expected []string
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var body struct{ Alarms []event }
		if json.NewDecoder(http.MaxBytesReader(response, request.Body, maxBodyBytes)).Decode(&body) != nil {
			response.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, received := range body.Alarms {
			actual = append(actual, received.ID)
		}
	}))
	defer server.Close()
	events := make([]event, 20)
	for index := range events {
		events[index].ID = fmt.Sprint(index)
		expected = append(expected, events[index].ID)
	}
	events[15].Tags = map[string]string{"note": strings.Repeat("x", maxBodyBytes)}
	post := func(ctx context.Context, events []event) ([]event, error) {
		return nil, postEvents(ctx, server.URL, events)
	}
	deliverQueue(t, &outbox{queue: "webhook/rule", deliver: post, hasEvents: task.NewSignal()}, events)
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, expected, actual)
}

func TestRefusedEventsMoveToTheirOwnQueue(t *testing.T) {
	refuseFirst := func(_ context.Context, events []event) ([]event, error) { return events[:1], nil }
	refusedOutbox := &outbox{queue: "store/rule" + refusedSuffix, hasEvents: task.NewSignal()}
	state := deliverQueue(t, &outbox{queue: "store/rule", deliver: refuseFirst, hasEvents: task.NewSignal(), refusedOutbox: refusedOutbox}, []event{{ID: "a"}, {ID: "b"}})
	refused, err := state.peekEvents(refusedOutbox.queue, 2)
	require.NoError(t, err)
	require.Len(t, refused, 1)
	require.Equal(t, "a", refused[0].ID)
}

// The deletion of a withdrawn point waits for the object store.
func TestWithdrawalDelaysOnlyTheLaterEventsOfItsStream(t *testing.T) {
	var storedIDs []string
	store := func(_ context.Context, events []event) ([]event, error) {
		for _, stored := range events {
			storedIDs = append(storedIDs, stored.ID)
		}
		return nil, nil
	}
	events := slices.Repeat([]event{{ID: "other", Stream: "b"}}, maxDeliveredEvents+2)
	events[0], events[maxDeliveredEvents] = event{ID: "withdrawn", Stream: "a", ActualState: clearedState}, event{ID: "later", Stream: "a"}
	withdrawalOutbox := &outbox{queue: "store/rule" + withdrawalSuffix, hasEvents: task.NewSignal()}
	state := deliverQueue(t, &outbox{queue: "store/rule", deliver: store, hasEvents: task.NewSignal(), withdrawalOutbox: withdrawalOutbox}, events)
	require.Equal(t, slices.Repeat([]string{"other"}, maxDeliveredEvents), storedIDs)
	diverted, err := state.peekEvents(withdrawalOutbox.queue, 3)
	require.NoError(t, err)
	require.Len(t, diverted, 2)
	require.Equal(t, "later", diverted[1].ID)
}
