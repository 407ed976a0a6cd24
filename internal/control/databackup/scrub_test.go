package databackup

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// earlierObject has only leaves that the last root reaches.
const earlierObject = "0000000000000001/1-0"

// newCopiedRun returns a run whose destination has the objects of three flushes. The source also has those of a later one.
func newCopiedRun(t *testing.T) *run {
	source, destination := memory.New(), memory.New()
	r := &run{destination: destination, next: cluster.NewState(7, 1), Service: &Service{
		Service:      snapshot.NewService(snapshot.Dependencies{Scheduler: task.System, Objects: source}),
		NewTreeStore: func(objects objectstore.Store) TreeStore { return tree.NewStore(objects, 0) },
	}}
	flushStream := func(objects objectstore.Store, number int) []byte {
		buffer, stream := new(memtable.Buffer), series.Named(fmt.Sprint("stream", number))
		buffer.Append([]int64{1, 2, 3}, []float64{4, 5, 6})
		state := tree.RangeState{Root: r.next.Ranges[0].Root, Deltas: map[series.StreamID][]memtable.Delta{stream.ID: {buffer.Take()}}}
		roots, err := tree.NewStore(objects, 0).Flush(t.Context(), fmt.Sprintf("%016x/1", number), []tree.RangeUpdate{{RangeState: state}})
		require.NoError(t, err)
		return roots[0]
	}
	for number := 1; number <= 3; number++ {
		flushStream(source, number)
		r.next.Ranges[0].Root = flushStream(destination, number)
	}
	flushStream(source, 4)
	return r
}

func flipLeafBit(data []byte) []byte {
	data[treeformat.ObjectHeaderBytes+1] ^= 1
	return data
}

func TestBackupCopiesADamagedObjectOfAnEarlierOneAgain(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"missing": nil, "truncated": func(data []byte) []byte { return data[:len(data)/2] }, "changed": flipLeafBit,
	} {
		for _, maxListed := range []int{maxListedObjects, 2} {
			t.Run(fmt.Sprint(name, "/", maxListed), func(t *testing.T) {
				r := newCopiedRun(t)
				expected, err := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
				require.NoError(t, err)
				require.NoError(t, r.destination.Delete(t.Context(), []string{earlierObject}))
				if damage != nil {
					require.NoError(t, r.destination.Put(t.Context(), earlierObject, damage(bytes.Clone(expected))))
				}
				require.NoError(t, (&scrub{run: r, maxListedObjects: maxListed, remainingBytes: minScrubBytes}).checkAll(t.Context()))
				actual, _ := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
				require.Equal(t, expected, actual)
				require.EqualValues(t, 1, r.copiedObjectCount.Load())
			})
		}
	}
}

func TestSuccessiveBackupsReadEachEarlierObjectInTurn(t *testing.T) {
	for _, maxListed := range []int{maxListedObjects, 2} {
		r := newCopiedRun(t)
		infos, err := objectstore.ListAll(t.Context(), r.destination, "0")
		require.NoError(t, err)
		for range 10 {
			expected, err := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
			require.NoError(t, err)
			require.NoError(t, r.destination.Put(t.Context(), earlierObject, flipLeafBit(bytes.Clone(expected))))
			for range infos { // Each reads one object.
				require.NoError(t, (&scrub{run: r, maxListedObjects: maxListed, remainingBytes: 1}).checkAll(t.Context()))
			}
			actual, _ := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
			require.Equal(t, expected, actual)
		}
	}
}

// The scrub may read one byte instead of minScrubBytes, and continues after the changed object.
func TestKnownIssueBackupMissesAChangeInAnObjectThatItDoesNotRead(t *testing.T) {
	r := newCopiedRun(t)
	data, err := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
	require.NoError(t, err)
	require.NoError(t, r.destination.Put(t.Context(), earlierObject, flipLeafBit(data)))
	require.NoError(t, r.destination.Put(t.Context(), scrubPositionName, []byte(earlierObject)))
	require.NoError(t, (&scrub{run: r, maxListedObjects: maxListedObjects, remainingBytes: 1}).checkAll(t.Context()))
	damages, err := r.NewTreeStore(r.destination).FindDamagedObjects(t.Context(), r.next.ListRoots(), [][]byte{nil})
	require.NoError(t, err)
	expectedfailure.RequireFailure(t, damages[earlierObject], "checksum")
}

func TestBackupFailsIfAnEarlierObjectIsDamagedInBothStores(t *testing.T) {
	r := newCopiedRun(t)
	for _, objects := range []objectstore.Store{r.Objects, r.destination} {
		data, err := objectstore.ReadWhole(t.Context(), objects, earlierObject)
		require.NoError(t, err)
		require.NoError(t, objects.Put(t.Context(), earlierObject, flipLeafBit(data)))
	}
	err := r.repairEarlierObjects(t.Context())
	require.True(t, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
}

func TestBackupHasTheSavedPointsOfARepairAndTheWholeAuditLog(t *testing.T) {
	source, destination := memory.New(), memory.New()
	names := []string{"salvage/range-0-1/stream-000000.parquet", "audit/truncated.json"}
	require.NoError(t, destination.Put(t.Context(), names[1], []byte("c")))
	for _, name := range names {
		require.NoError(t, source.Put(t.Context(), name, []byte("content")))
	}
	require.NoError(t, copyUnreferenced(t.Context(), task.System, source, destination))
	for _, name := range names {
		actual, _ := objectstore.ReadWhole(t.Context(), destination, name)
		require.Equal(t, "content", string(actual), name)
	}
}
