package gc

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestTrackerReportsTheOldestRunningFlushAndHeldRoots(t *testing.T) {
	s := newQuietSimulation(t)
	tracker := NewTracker(s.Snapshot)
	_, settleFirst := tracker.BeginFlush(1)
	_, settleSecond := tracker.BeginFlush(1)
	s.updateRange(2, func(r *cluster.Range) { r.Root = []byte("old") })
	hold := tracker.NewHold(1)
	hold.PinRange(2)
	s.updateRange(2, func(r *cluster.Range) { r.Root = []byte("new") })
	settleSecond()
	if actual := tracker.GetPins(1); actual.SettledFlushes != 1 || len(actual.Roots[2]) != 1 || string(actual.Roots[2][0]) != "old" {
		t.Fatalf("pins are %+v, expected no settled flush and the old root", actual)
	}
	settleFirst()
	hold.Release()
	if actual := tracker.GetPins(1); actual.SettledFlushes != 3 || len(actual.Roots) != 0 {
		t.Fatalf("pins are %+v, expected two settled flushes and no root", actual)
	}
}

func TestCollectorWaitsForTheRecordsOfARunningRead(t *testing.T) {
	tracker := NewTracker(newQuietSimulation(t).Snapshot)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	tracker.NewHold(1).PinRecords(func() []*cluster.Range {
		if tracker.WaitForRecords(ended, task.System) == nil {
			t.Error("WaitForRecords has returned during the read")
		}
		return []*cluster.Range{{Index: 2, Root: []byte("read")}}
	})
	if err := tracker.WaitForRecords(t.Context(), task.System); err != nil || len(tracker.GetPins(1).Roots[2]) != 1 {
		t.Fatalf("err=%v and pins are %+v, expected the root of the read", err, tracker.GetPins(1))
	}
}

func TestMissingObjectIsLostOnlyIfTheNodeIsNotFenced(t *testing.T) {
	s := newQuietSimulation(t)
	tracker := NewTracker(s.Snapshot)
	defer tracker.NewHold(s.nodes[0].id).Release()
	isLost := func(readState func(context.Context) (*cluster.State, error)) bool {
		_, err := tracker.GuardReads(s.Store, readState).ReadAt(t.Context(), "missing", 0, 1)
		if err == nil {
			t.Fatal("the read of a missing object succeeded")
		}
		return errors.Is(err, objectstore.ErrNotFound)
	}
	whileOpen := isLost(s.ReadState)
	whileUnknown := isLost(func(context.Context) (*cluster.State, error) { return nil, errUnresponsive })
	s.crashNode(0)
	if whileFenced := isLost(s.ReadState); !whileOpen || whileUnknown || whileFenced {
		t.Fatalf("the object is lost: open=%t unknown=%t fenced=%t, expected only the first", whileOpen, whileUnknown, whileFenced)
	}
}

func TestKnownIssueEachMissingObjectListsTheConfigStore(t *testing.T) {
	const readCount = 100
	s := newQuietSimulation(t)
	var listingCount int
	guarded := NewTracker(s.Snapshot).GuardReads(s.Store, func(ctx context.Context) (*cluster.State, error) {
		listingCount++
		return s.ReadState(ctx)
	})
	for range readCount {
		if _, err := guarded.ReadAt(t.Context(), "missing", 0, 1); !errors.Is(err, objectstore.ErrNotFound) {
			t.Fatalf("the read returned %v, expected %v", err, objectstore.ErrNotFound)
		}
	}
	var err error
	if listingCount >= readCount {
		err = fmt.Errorf("%d reads caused %d listings of the whole state", readCount, listingCount)
	}
	expectedfailure.RequireFailure(t, err, "listings of the whole state")
}
