package storeset

import (
	"context"
	"errors"
	"io"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

const objectName = "0000000000000001/1-0"

var errRefused = errors.New("connection refused")

// faultyStore refuses or ignores its requests on demand.
type faultyStore struct {
	*memory.Store
	isDown, isSilent atomic.Bool
	// isUnreadable fails the reads of names that end with objectName until the next Put.
	isUnreadable atomic.Bool
	readCount    atomic.Int32
}

func (s *faultyStore) injectFault(ctx context.Context) error {
	if s.isSilent.Load() {
		<-ctx.Done()
	}
	if s.isDown.Load() {
		return errRefused
	}
	return ctx.Err()
}

func (s *faultyStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.injectFault(ctx); err != nil {
		return err
	}
	s.isUnreadable.Store(false)
	return s.Store.Put(ctx, name, data)
}

func (s *faultyStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	s.readCount.Add(1)
	if err := s.injectFault(ctx); err != nil {
		return nil, err
	}
	if s.isUnreadable.Load() && strings.HasSuffix(name, objectName) {
		return nil, io.ErrUnexpectedEOF
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func (s *faultyStore) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	if err := s.injectFault(ctx); err != nil {
		return func(yield func(objectstore.ObjectInfo, error) bool) { yield(objectstore.ObjectInfo{}, err) }
	}
	return s.Store.List(ctx, prefix)
}

// fixture is a node in the site "near", and its config store.
type fixture struct {
	*Set
	t         *testing.T
	far, near *faultyStore

	mutex   sync.Mutex
	state   *cluster.State
	changed task.Broadcast
}

func runWithStores(t *testing.T, name string, test func(*testing.T, *fixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{t: t, far: &faultyStore{Store: memory.New()}, near: &faultyStore{Store: memory.New()}, state: cluster.NewState(7, 1)}
			f.state.Revision, f.state.Stores.Stores = 1, []cluster.Store{{Name: "far"}, {Name: "near"}}
			f.Set = New(task.System, f, "near", Config{Name: "near", Objects: f.near}, Config{Name: "far", Objects: f.far})
			for _, member := range f.members {
				require.NoError(t, errors.Join(member.Chain.Save(t.Context(), f.state), member.BeginMembership(t.Context(), f.state, 0)))
			}
			require.NoError(t, f.Put(t.Context(), objectName, []byte("abcd")))
			f.far.readCount.Store(0)
			f.near.readCount.Store(0)
			go f.RunRepairs(t.Context())
			test(t, f)
		})
	})
}

func (f *fixture) Watch() (*cluster.State, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state, f.changed.Next()
}

func (f *fixture) Snapshot() *cluster.State {
	state, _ := f.Watch()
	return state
}

func (f *fixture) ReadState(context.Context) (*cluster.State, error) { return f.Snapshot(), nil }

func (f *fixture) changeStore(name string, decide func(cluster.Store) cluster.Decision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	store, _ := f.state.Stores.FindStore(name)
	steps, err := decide(store)(f.state)
	require.NoError(f.t, err)
	f.state = f.state.Clone()
	f.state.Revision++
	f.state.Stores = *steps[0].Stores
	f.state.Stores.Revision = f.state.Revision
	f.changed.Notify()
}

func excludeStore(store cluster.Store) cluster.Decision { return cluster.ExcludeStore(store, "test") }

// excludeWhenSuspected stands in for package storesync.
func (f *fixture) excludeWhenSuspected(name string) {
	go func() {
		if task.System.Wait(f.t.Context(), f.Suspected()) && f.FindMember(name).TakeSuspicion() {
			f.changeStore(name, excludeStore)
		}
	}()
}

func (f *fixture) readBlob(ctx context.Context, offset int64, expected string) ([]byte, error) {
	return f.ReadAt(objectstore.WithCheck(ctx, func(data []byte) bool { return string(data) == expected }), objectName, offset, len(expected))
}

func (f *fixture) requireBlob(offset int64, expected string) {
	f.t.Helper()
	actual, err := f.readBlob(f.t.Context(), offset, expected)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(actual))
}

func (f *fixture) replaceObject(store *faultyStore, content string) {
	require.NoError(f.t, store.Store.Put(f.t.Context(), objectName, []byte(content)))
}

// getContent returns the empty string for a missing object.
func (f *fixture) getContent(store *faultyStore, name string) string {
	data, _ := objectstore.ReadWhole(f.t.Context(), store.Store, name)
	return string(data)
}

func (f *fixture) readHead(store *faultyStore) *cluster.State {
	head, _, err := readHead(f.t.Context(), store.Store)
	require.NoError(f.t, err)
	return head
}

func TestRead(t *testing.T) {
	runWithStores(t, "uses only the nearest store", func(t *testing.T, f *fixture) {
		f.requireBlob(0, "abcd")
		require.Zero(t, f.far.readCount.Load())
	})
	runWithStores(t, "stops waiting for a silent store", func(t *testing.T, f *fixture) {
		f.near.isSilent.Store(true)
		startTime := time.Now()
		for range 100 {
			f.requireBlob(0, "abcd")
		}
		require.InDelta(t, maxLossCount*initialHedgeDelay, time.Since(startTime), float64(time.Millisecond))
	})
	runWithStores(t, "repairs a missing and a truncated object", func(t *testing.T, f *fixture) {
		for _, damage := range []func(){func() { _ = f.near.Delete(t.Context(), []string{objectName}) }, func() { f.replaceObject(f.near, "a") }} {
			damage()
			f.requireBlob(1, "bc")
			time.Sleep(2 * repairDelay)
			require.Equal(t, "abcd", f.getContent(f.near, objectName))
		}
	})
	runWithStores(t, "keeps the intact blobs of two damaged copies", func(t *testing.T, f *fixture) {
		f.replaceObject(f.near, "XXcd")
		f.replaceObject(f.far, "abXX")
		repairedCount, err := f.VerifyEach(t.Context(), func(ctx context.Context) error {
			_, firstError := f.readBlob(ctx, 0, "ab")
			_, secondError := f.readBlob(ctx, 2, "cd")
			return errors.Join(firstError, secondError)
		})
		require.NoError(t, err)
		require.EqualValues(t, 2, repairedCount)
		require.Equal(t, "abcd abcd", f.getContent(f.near, objectName)+" "+f.getContent(f.far, objectName))
	})
	runWithStores(t, "of a listed object passes over a truncated copy", func(t *testing.T, f *fixture) {
		f.replaceObject(f.near, "a")
		data, err := objectstore.ReadWhole(t.Context(), f, objectName)
		require.NoError(t, err)
		require.Equal(t, "abcd", string(data))
	})
	runWithStores(t, "of a verification repairs the unreferenced objects", func(t *testing.T, f *fixture) {
		names := []string{"salvage/missing", "successions/truncated", "audit/damaged"}
		for _, name := range names {
			require.NoError(t, f.Put(t.Context(), name, []byte("abcd")))
		}
		require.NoError(t, errors.Join(f.far.Delete(t.Context(), names[:1]), f.near.Put(t.Context(), names[1], nil), f.far.Put(t.Context(), names[2], []byte("abXd"))))
		repairedCount, err := f.VerifyEach(t.Context(), func(ctx context.Context) error {
			return f.RepairUnreferenced(ctx, func(_ string, data []byte) bool { return string(data) != "abXd" })
		})
		require.NoError(t, err)
		require.EqualValues(t, len(names), repairedCount)
		for _, name := range names {
			require.Equal(t, "abcd abcd", f.getContent(f.near, name)+" "+f.getContent(f.far, name), name)
		}
	})
	runWithStores(t, "reports no damage while another store is down", func(t *testing.T, f *fixture) {
		f.far.isDown.Store(true)
		f.replaceObject(f.near, "XXXX")
		_, err := f.readBlob(t.Context(), 0, "abcd")
		require.ErrorIs(t, err, errRefused)
		_, err = f.ReadAt(t.Context(), "missing", 0, 1)
		require.ErrorIs(t, err, errRefused)
		f.far.isDown.Store(false)
		_, err = f.ReadAt(t.Context(), "missing", 0, 1)
		require.ErrorIs(t, err, objectstore.ErrNotFound)
	})
	runWithStores(t, "falls back to an absent store only for immutable objects", func(t *testing.T, f *fixture) {
		require.NoError(t, f.Put(t.Context(), "expiry-clock", []byte("old")))
		f.changeStore("far", excludeStore)
		f.near.isDown.Store(true)
		f.requireBlob(0, "abcd")
		_, err := f.ReadAt(t.Context(), "expiry-clock", 0, 1)
		require.ErrorIs(t, err, errRefused)
	})
	runWithStores(t, "of a verification replaces an unreadable object only by an intact copy", func(t *testing.T, f *fixture) {
		verifyBlob := func(ctx context.Context) error {
			_, err := f.readBlob(ctx, 0, "abcd")
			return err
		}
		f.far.isUnreadable.Store(true)
		for _, otherCopy := range []string{"XXXX", "abcd without a checksum"} {
			f.replaceObject(f.near, otherCopy)
			_, err := f.VerifyEach(t.Context(), verifyBlob)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF, otherCopy)
		}
		intact := string(wire.AppendChecksum([]byte("abcd"), 0))
		f.replaceObject(f.near, intact)
		_, err := f.VerifyEach(t.Context(), verifyBlob)
		require.NoError(t, err)
		require.Equal(t, intact, f.getContent(f.far, objectName))
	})
	runWithStores(t, "of a verification takes an unreadable object for deleted only if it may be garbage", func(t *testing.T, f *fixture) {
		require.NoError(t, f.near.Delete(t.Context(), []string{objectName}))
		f.far.isUnreadable.Store(true)
		_, err := f.VerifyEach(t.Context(), func(ctx context.Context) error {
			_, err := f.ReadAt(ctx, objectName, 0, 1)
			require.ErrorIs(t, err, ErrUnreadable)
			_, err = f.ReadAt(WithGarbageReads(ctx), objectName, 0, 1)
			require.ErrorIs(t, err, objectstore.ErrNotFound)
			return nil
		})
		require.NoError(t, err)
	})
	runWithStores(t, "of a verification does not take unreadable salvaged points for garbage", func(t *testing.T, f *fixture) {
		require.NoError(t, f.far.Put(t.Context(), "salvage/"+objectName, []byte("abcd")))
		f.far.isUnreadable.Store(true)
		_, err := f.VerifyEach(t.Context(), func(ctx context.Context) error {
			return f.RepairUnreferenced(WithGarbageReads(ctx), func(string, []byte) bool { return true })
		})
		require.ErrorIs(t, err, ErrUnreadable)
	})
	runWithStores(t, "of a verification keeps an unreadable object of a snapshot if the other copy is damaged", func(t *testing.T, f *fixture) {
		const name = "snapshots/" + objectName
		intact := wire.AppendChecksum([]byte("abcdefgh"), 0)
		require.NoError(t, f.far.Put(t.Context(), name, intact))
		require.NoError(t, f.near.Put(t.Context(), name, append([]byte("abcdXXXX"), intact[8:]...)))
		f.far.isUnreadable.Store(true)
		_, err := f.VerifyEach(t.Context(), func(ctx context.Context) error {
			_, err := f.ReadAt(ctx, name, 0, 4)
			return err
		})
		f.far.isUnreadable.Store(false)
		require.Equal(t, string(intact), f.getContent(f.far, name))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
	runWithStores(t, "of a verification fails with its store", func(t *testing.T, f *fixture) {
		f.far.isDown.Store(true)
		_, err := f.VerifyEach(t.Context(), func(ctx context.Context) error {
			_, err := f.readBlob(ctx, 0, "abcd")
			return err
		})
		require.ErrorIs(t, err, errRefused)
	})
}

func TestPut(t *testing.T) {
	runWithStores(t, "fails while a failing store is listed", func(t *testing.T, f *fixture) {
		f.far.isDown.Store(true)
		require.ErrorIs(t, f.Put(t.Context(), "new", []byte("x")), errRefused)
	})
	runWithStores(t, "ends when a silent store leaves", func(t *testing.T, f *fixture) {
		f.far.isSilent.Store(true)
		f.excludeWhenSuspected("far")
		require.NoError(t, f.Put(t.Context(), "new", []byte("x")))
		require.Equal(t, "x", f.getContent(f.near, "new"))
	})
	runWithStores(t, "includes a joining store", func(t *testing.T, f *fixture) {
		f.changeStore("far", excludeStore)
		require.NoError(t, f.Put(t.Context(), "before", []byte("x")))
		f.changeStore("far", cluster.BeginJoin)
		require.NoError(t, f.Put(t.Context(), "after", []byte("y")))
		require.Equal(t, "y", f.getContent(f.far, "before")+f.getContent(f.far, "after"))
	})
}

func TestCheckpoint(t *testing.T) {
	runWithStores(t, "records a store that leaves meanwhile", func(t *testing.T, f *fixture) {
		f.far.isSilent.Store(true)
		f.excludeWhenSuspected("far")
		require.NoError(t, f.SaveCheckpoint(t.Context(), f.Snapshot()))
		require.Len(t, f.readHead(f.near).Stores.Select(cluster.StoreAbsent), 1)
	})
	runWithStores(t, "gives an emptied store no head", func(t *testing.T, f *fixture) {
		f.far.Store = memory.New()
		require.ErrorIs(t, f.SaveCheckpoint(t.Context(), f.Snapshot()), ErrOutdated)
		entries, err := checkpoint.List(t.Context(), f.far)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
	runWithStores(t, "in transit does not make an emptied store complete", func(t *testing.T, f *fixture) {
		f.far.Store = memory.New()
		require.NoError(t, checkpoint.NewChain(task.System, f.far).Save(t.Context(), f.Snapshot()))
		require.ErrorIs(t, f.SaveCheckpoint(t.Context(), f.Snapshot()), ErrOutdated)
	})
	runWithStores(t, "that a store refuses is no failure of that store", func(t *testing.T, f *fixture) {
		require.NoError(t, checkpoint.Fence(t.Context(), f.far, 7, 1))
		require.ErrorContains(t, f.SaveCheckpoint(t.Context(), f.Snapshot()), "a restore is superseding")
		require.False(t, task.TryReceive(f.Suspected()))
	})
	runWithStores(t, "permits deletions only in its own stores", func(t *testing.T, f *fixture) {
		require.Error(t, f.GetCollectorView().Delete(t.Context(), []string{objectName}))
		f.changeStore("far", excludeStore)
		f.changeStore("far", cluster.BeginJoin)
		require.NoError(t, f.SaveCheckpoint(t.Context(), f.Snapshot()))
		f.changeStore("far", cluster.CompleteJoin)
		require.NoError(t, f.GetCollectorView().Delete(t.Context(), []string{objectName}))
		require.Equal(t, " abcd", f.getContent(f.near, objectName)+" "+f.getContent(f.far, objectName))
		missed, err := objectstore.ListAll(t.Context(), f, MissedPrefix)
		require.NoError(t, err)
		require.Len(t, missed, 1)
	})
}
