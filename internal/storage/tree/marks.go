package tree

import (
	"context"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// MarkEncoder returns the blob that replaces the marks of a root, or nil for none. readPrevious is ReadMarks for that root.
type MarkEncoder func(readPrevious func() ([]byte, error)) ([]byte, error)

// ReadMarks returns the encoded dedup.Table of a root, or nil if it has none.
func (s *Store) ReadMarks(ctx context.Context, encodedRoot []byte) ([]byte, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return nil, err
	}
	data, _, err := treeload.ReadFirstCopy(s.NewLoader(ctx), &root.Marks, func(data []byte) ([]byte, int, error) { return data, len(data), nil })
	return data, err
}

// storeMarks returns flushedRoot with the marks of update. Their loss only makes some retries fail, so they have one copy, and need no repair.
func (f *flush) storeMarks(ctx context.Context, update *RangeUpdate, flushedRoot []byte) ([]byte, error) {
	root, err := treeformat.ParseRoot(flushedRoot)
	if err != nil || (update.EncodeMarks == nil && !update.Relocation.MovesBlob(&root.Marks)) {
		return flushedRoot, err
	}
	readPrevious := func() (data []byte, err error) {
		admission.WaitForIO(ctx, func() { data, err = f.store.ReadMarks(f.ctx, flushedRoot) })
		return data, err
	}
	var data []byte
	if update.EncodeMarks != nil {
		data, err = update.EncodeMarks(readPrevious)
	} else if data, err = readPrevious(); series.HasCode(err, series.CodeDataLoss) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	f.garbage.AddBlob(&root.Marks)
	if root.Marks = (treeformat.Pointer{}); len(data) > 0 {
		root.Marks = f.writeRangeBlob(untilNextCatalog, update.Range, data)
	}
	return root.Encode(), nil
}
