package storesync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// boundedVolume refuses an upload that would take it above capacityBytes.
type boundedVolume struct {
	objectstore.Store
	capacityBytes int64
}

func measureVolume(ctx context.Context, volume objectstore.Store) (sizeBytes int64) {
	infos, _ := objectstore.ListAll(ctx, volume, "") // Only ctx could make it fail.
	for _, info := range infos {
		sizeBytes += info.Size
	}
	return sizeBytes
}

func (v boundedVolume) Put(ctx context.Context, name string, data []byte) error {
	if measureVolume(ctx, v.Store)+int64(len(data)) > v.capacityBytes {
		return errRefused
	}
	return v.Store.Put(ctx, name, data)
}

// flushChange returns the object with the leaves of the flush.
func (f *fixture) flushChange(change func(*memtable.Buffer)) string {
	var buffer memtable.Buffer
	change(&buffer)
	f.flushCount++
	prefix, deltas := gc.FormatObjectPrefix(1, uint64(f.flushCount)), map[series.StreamID][]memtable.Delta{series.IDFromName("a"): {buffer.Take()}}
	roots, err := tree.NewSerialStore(task.System, f.Stores).Flush(f.t.Context(), prefix, []tree.RangeUpdate{{
		RangeState: tree.RangeState{Root: f.Snapshot().Ranges[0].Root, Deltas: deltas},
	}})
	require.NoError(f.t, err)
	f.changeState(func(state *cluster.State) { state.Ranges[0] = &cluster.Range{Root: roots[0]} })
	require.NoError(f.t, f.saveCheckpoint())
	return prefix + "-0"
}

func TestFullStoreLosesOnlyTheDataThatTheClusterHasDeletedAndThenJoins(t *testing.T) {
	const pointCount = 100 * memtable.ChunkPoints
	writeFrom := func(start, count int64) func(*memtable.Buffer) {
		return func(buffer *memtable.Buffer) {
			for time := start; time < start+count; time++ {
				buffer.AppendPoint(time, 1/float64(1+time))
			}
		}
	}
	for name, isForeign := range map[string]bool{"of this cluster": false, "of a later generation": true} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f := newEmptyFixture(t, createMemoryVolume, 1)
				f.flushChange(writeFrom(-1<<40, 1)) // The object with the metadata list is never deleted.
				expired, replaced := f.flushChange(writeFrom(0, 2*pointCount)), f.flushChange(writeFrom(4*pointCount, pointCount))
				f.excludeTarget()
				volume := f.target.getVolume()
				if isForeign {
					later := f.Snapshot().Clone()
					later.Generation++
					require.NoError(t, f.Stores.FindMember("target").Chain.Save(t.Context(), later))
				}
				f.target.setVolume(boundedVolume{volume, measureVolume(t.Context(), volume)})
				hasObject := func(name string) bool {
					isPresent, err := objectstore.HasObject(t.Context(), volume, name)
					require.NoError(t, err)
					return isPresent
				}
				f.flushChange(writeFrom(4*pointCount, pointCount)) // As after a compaction, the cluster has these points in another object.
				require.NoError(t, f.Stores.GetCollectorView().Delete(t.Context(), []string{replaced}))
				stop := f.startJoins()
				time.Sleep(waitTimeout)
				require.Equal(t, cluster.StoreAbsent, f.getStore("target").State)
				require.True(t, hasObject(replaced), "it is the second copy of live points")
				stop()

				withPoints := f.Snapshot().Ranges[0]
				f.flushChange(func(buffer *memtable.Buffer) {
					buffer.Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime})
				})
				stop = f.startJoins()
				time.Sleep(waitTimeout)
				require.True(t, hasObject(replaced), "it is the second copy of points that an undo can restore")
				stop()
				f.changeState(func(state *cluster.State) { state.Ranges[0] = withPoints })

				f.flushChange(func(buffer *memtable.Buffer) {
					buffer.DeleteInterval(series.Interval{Start: series.MinTime, End: 3 * pointCount})
				})
				require.NoError(t, f.Stores.GetCollectorView().Delete(t.Context(), []string{expired}))
				f.startJoins()
				if isForeign {
					time.Sleep(waitTimeout)
					require.True(t, hasObject(expired))
					return
				}
				f.waitForTarget(cluster.Store.IsSelfSufficient)
				require.False(t, hasObject(expired))
				require.NoError(t, f.findDamage(volume, f.Snapshot()))
			})
		})
	}
}
