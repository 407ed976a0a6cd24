package virtual

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const millisecond = time.Millisecond

// recorder lists events with their virtual times.
type recorder struct {
	*Loop
	events []string
}

func (r *recorder) record(event any) { r.events = append(r.events, fmt.Sprint(r.Now(), " ", event)) }

func (r *recorder) requireEvents(t *testing.T, expected ...string) {
	t.Helper()
	if err := r.Run(); err != nil || !slices.Equal(r.events, expected) {
		t.Errorf("Run returned %v after the events %q, expected %q", err, r.events, expected)
	}
}

func TestSeedDeterminesTheOrderOfReadyTasks(t *testing.T) {
	listOrder := func(seed uint64) (order string) {
		loop := NewLoop(seed)
		p := loop.NewProcess("process")
		for _, name := range []string{"a", "b", "c"} {
			p.Go(func() { order += name })
		}
		if err := loop.Run(); err != nil {
			t.Fatal(err)
		}
		return order
	}
	orders := map[string]bool{}
	for seed := range uint64(100) {
		first, second := listOrder(seed), listOrder(seed)
		if first != second {
			t.Fatalf("seed=%d gave %q, and then %q", seed, first, second)
		}
		orders[first] = true
	}
	if len(orders) != 6 {
		t.Errorf("the orders are %v, expected all 6", orders)
	}
}

func TestTimersAndContextsUseVirtualTime(t *testing.T) {
	r := &recorder{Loop: NewLoop(1)}
	p := r.NewProcess("process")
	p.Go(func() {
		ctx, cancel := p.WithTimeout(context.Background(), time.Hour)
		defer cancel()
		p.AfterFunc(time.Second, func() { r.record("stopped timer") }).Stop()
		p.AfterFunc(time.Second, func() { r.record("reset timer") }).Reset(time.Minute)
		stop := p.AfterDone(ctx, func() { r.record("stopped action") })
		stop()
		p.AfterDone(ctx, func() {
			p.Sleep(context.Background(), time.Second)
			r.record(ctx.Err())
		})
		r.record(p.Sleep(ctx, 2*time.Hour))
	})
	r.requireEvents(t, "1m0s reset timer", "1h0m0s false", "1h0m1s context deadline exceeded")
}

func TestRepeatKeepsOneMissedTick(t *testing.T) {
	r := &recorder{Loop: NewLoop(1)}
	p := r.NewProcess("process")
	r.Schedule(65*millisecond, r.Stop)
	p.Go(func() {
		p.Repeat(context.Background(), 10*millisecond, func() {
			r.record("step")
			if len(r.events) == 1 {
				p.Sleep(context.Background(), 35*millisecond)
			}
		})
	})
	r.requireEvents(t, "10ms step", "45ms step", "50ms step", "60ms step")
}

func TestPausedProcessRunsNeitherTimersNorWokenTasks(t *testing.T) {
	loop, signal := NewLoop(1), task.NewSignal()
	p := loop.NewProcess("process")
	var actual []time.Duration
	recordTime := func() { actual = append(actual, loop.Now().Truncate(10*millisecond)) }
	p.AfterFunc(20*millisecond, recordTime)
	p.Go(func() {
		p.Select(task.Channels{signal})
		recordTime()
	})
	loop.Schedule(10*millisecond, func() {
		p.Pause(time.Second)
		signal.Notify()
		p.Wake()
	})
	expected := []time.Duration{1010 * millisecond, 1010 * millisecond}
	if err := loop.Run(); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("Run returned %v, and the tasks ran at %v, expected %v", err, actual, expected)
	}
}

// synctest.Test fails if a goroutine remains.
func TestKillAndTheEndOfTheRunUnwindEveryTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &recorder{Loop: NewLoop(1)}
		killed, survivor := r.NewProcess("killed"), r.NewProcess("survivor")
		for _, p := range []*Process{killed, survivor} {
			p.AfterFunc(2*time.Second, func() { r.record("timer of " + p.Name) })
			p.Go(func() {
				defer r.record(p.Name)
				defer p.Sleep(context.Background(), time.Hour)
				p.Select(task.Channels{})
				r.record("Select returned")
			})
		}
		r.Schedule(time.Second, killed.Kill)
		r.requireEvents(t, "1s killed", "2s timer of survivor", "2s survivor")
	})
}

func TestPanicAndLivelockEndTheRun(t *testing.T) {
	for expected, body := range map[string]func(*Process){
		"panic in process: example": func(*Process) { panic("example") },
		"livelock": func(p *Process) {
			for {
				p.Sleep(context.Background(), 0)
			}
		},
	} {
		loop := NewLoop(1)
		p := loop.NewProcess("process")
		p.Go(func() { body(p) })
		if err := loop.Run(); !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("Run returned %v, expected %q", err, expected)
		}
	}
}
