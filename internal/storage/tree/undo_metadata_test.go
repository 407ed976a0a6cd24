package tree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

func TestUndoRestoresTheLastTagsWhereverTheFlushesWere(t *testing.T) {
	id := testIDs[0]
	makeStream := func(key, value string) series.Stream {
		return series.Stream{ID: id, Name: "voltage", Tags: map[string]string{key: value}}
	}
	makeDeletion := func(deletionID series.DeletionID) memtable.MarkedDeletion {
		return memtable.MarkedDeletion{Mark: memtable.Mark{ID: deletionID, Time: 1}, Interval: series.AllTime, DeletesStream: true}
	}
	mutations := []func(*memtable.Buffer){
		func(buffer *memtable.Buffer) { buffer.Describe(makeStream("unit", "V")) },
		func(buffer *memtable.Buffer) { buffer.UpdateTags(makeStream("phase", "A")) },
		func(buffer *memtable.Buffer) { buffer.Delete(makeDeletion(1)) },
		func(buffer *memtable.Buffer) { buffer.Describe(makeStream("unit", "kV")) },
		func(buffer *memtable.Buffer) { buffer.UpdateTags(makeStream("nominal", "110")) },
		func(buffer *memtable.Buffer) { buffer.Delete(makeDeletion(2)) },
		func(buffer *memtable.Buffer) { buffer.Delete(makeDeletion(3)) },
	}
	for flushMask := range 1 << (len(mutations) - 1) {
		r := newTestRange(t, defaultShape)
		for index, mutate := range mutations {
			if mutate(r.getBuffer(id)); flushMask>>index&1 == 0 {
				r.flush(Maintenance{})
			}
		}
		r.undo(DeletionSet{{id, 1}: true, {id, 2}: true, {id, 3}: true}, 1<<20, func() {})
		actual, err := r.openStream(id).Stream(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[string]string{"unit": "kV", "nominal": "110"}, actual.Tags, "flushMask=%b", flushMask)
	}
}

func TestDeletionThatWasFlushedWithDamagedMetadataGetsItsName(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.describe(id, "name")
	r.write(id, makeRamp(0, 10))
	r.flush(Maintenance{})
	restore := r.damageBothCopies(r.parseRoot().Metadata)
	r.deleteAndFlush(1, id)
	getName := func() (string, error) {
		deletions, err := r.store.ListDeletions(t.Context(), r.state)
		require.NoError(t, err)
		err = r.store.NameDeletions(t.Context(), r.state, deletions)
		return deletions[0].Stream.Name, err
	}
	_, err := getName()
	require.True(t, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
	restore()
	for _, stage := range []string{"the stream exists", "the stream is deleted"} {
		actual, err := getName()
		require.NoError(t, err)
		require.Equal(t, "name", actual, stage)
		r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 2, Time: 2}, Interval: series.AllTime, DeletesStream: true})
		r.flush(Maintenance{})
	}
}

func TestDeletionOfAStreamIsNotNamedWhileItsMetadataIsDamaged(t *testing.T) {
	r, id := newTestRange(t, defaultShape), testIDs[0]
	r.describe(id, "name")
	r.write(id, makeRamp(0, 10))
	r.flush(Maintenance{})
	r.damageBothCopies(r.parseRoot().Metadata)
	r.getBuffer(id).Delete(memtable.MarkedDeletion{Mark: memtable.Mark{ID: 1, Time: 1}, Interval: series.AllTime, DeletesStream: true})
	for _, stage := range []string{"buffered", "deferred"} {
		deletions, err := r.store.ListDeletions(t.Context(), r.getSnapshot())
		require.NoError(t, err)
		err = r.store.NameDeletions(t.Context(), r.getSnapshot(), deletions)
		require.True(t, series.HasCode(err, series.CodeDataLoss), "stage=%s error=%v", stage, err)
		r.flushDeferring()
	}
}
