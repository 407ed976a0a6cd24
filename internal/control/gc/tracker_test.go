package gc

import (
	"context"
	"errors"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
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
	isLost := func(readIsOpen func(context.Context, cluster.JournalID) (bool, error)) bool {
		_, err := tracker.GuardReads(s.Store, readIsOpen).ReadAt(t.Context(), "missing", 0, 1)
		if err == nil {
			t.Fatal("the read of a missing object succeeded")
		}
		return errors.Is(err, objectstore.ErrNotFound)
	}
	readIsOpen := func(_ context.Context, id cluster.JournalID) (bool, error) { return s.Snapshot().IsOpen(id), nil }
	whileOpen := isLost(readIsOpen)
	whileUnknown := isLost(func(context.Context, cluster.JournalID) (bool, error) { return false, errUnresponsive })
	s.crashNode(0)
	if whileFenced := isLost(readIsOpen); !whileOpen || whileUnknown || whileFenced {
		t.Fatalf("the object is lost: open=%t unknown=%t fenced=%t, expected only the first", whileOpen, whileUnknown, whileFenced)
	}
}

func TestMissingObjectReadsEachHeldJournalOnce(t *testing.T) {
	s := newQuietSimulation(t)
	tracker := NewTracker(s.Snapshot)
	for range 100 {
		tracker.NewHold(s.nodes[0].id)
	}
	var actual []cluster.JournalID
	guarded := tracker.GuardReads(s.Store, func(_ context.Context, id cluster.JournalID) (bool, error) {
		actual = append(actual, id)
		return true, nil
	})
	if _, err := guarded.ReadAt(t.Context(), "missing", 0, 1); !errors.Is(err, objectstore.ErrNotFound) || len(actual) != 1 || actual[0] != s.nodes[0].id {
		t.Fatalf("the read returned %v after reads of the journals %v, expected %v after one of %v", err, actual, objectstore.ErrNotFound, s.nodes[0].id)
	}
}
