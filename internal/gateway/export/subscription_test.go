package export

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/gateway/events"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

type discardingOutput struct{}

func (discardingOutput) WriteEvent(events.Event) error { return nil }
func (discardingOutput) Flush() error                  { return nil }

// checkEventDelay sends an event every 100 ms, beside 8 exports that saturate the process.
func checkEventDelay(t *testing.T, areWritesLate bool) error {
	const duration, exportStep, maxDelay = 20 * time.Second, 9 * time.Millisecond, time.Second
	loop := virtual.NewLoop(1)
	process := loop.NewProcess("node")
	scheduler := process.GetScheduler()
	controller := admission.NewController(scheduler, 8)
	ctx := admission.WithController(context.Background(), controller)
	for range 8 {
		scheduler.Go(func() {
			for {
				require.NoError(t, admission.RunInClass(ctx, admission.Bulk, func(ctx context.Context) error {
					scheduler.Sleep(ctx, exportStep)
					return nil
				}))
			}
		})
	}
	scheduler.Go(func() {
		scheduler.Repeat(ctx, 10*time.Millisecond, func() {
			process.UseCPU(8 * time.Millisecond)
			controller.RecordLiveWrite(areWritesLate)
		})
	})
	var worstDelay time.Duration
	writer := &eventWriter{output: discardingOutput{}}
	writer.encoder = events.NewEncoder("", nil, writer.writeEvent)
	scheduler.Go(func() {
		for scheduler.Sleep(ctx, 100*time.Millisecond) {
			start := loop.Now()
			require.NoError(t, writer.writeBatch(ctx, series.ChangeBatch{Cursor: start.String()}))
			worstDelay = max(worstDelay, loop.Now()-start)
		}
	})
	loop.Schedule(duration, loop.Stop)
	require.NoError(t, loop.Run())
	if worstDelay > maxDelay {
		return fmt.Errorf("an event waited for %v, expected at most %v", worstDelay, maxDelay)
	}
	return nil
}

func TestSheddingOfExportsDelaysNoHTTPSubscription(t *testing.T) {
	require.NoError(t, checkEventDelay(t, false))
	require.NoError(t, checkEventDelay(t, true))
}
