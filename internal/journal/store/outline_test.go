package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestMaintainOutlinesTheCommittedRecordsOfAnOpenSegment(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(false, 0), f.makeRecord(false, 1))
	r.append(f.makeRecord(false, 0))
	r.maintain()
	require.Equal(t, 2, r.CountOutlinedRecords(journalID))
}

func TestReadOfMarksDoesNotWaitForQueries(t *testing.T) {
	f, replicas := newFixture(t, 1)
	r := replicas[0]
	r.appendCommitted(f.makeRecord(true, 0))
	r.TakeQueryTokens()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := r.FilterSlice(ctx, &pb.ReadSliceRequest{
		Journal: uint64(journalID), Epoch: 1, Span: span.Span{First: 1, Last: 1}.ToMessage(), Filter: &pb.SliceFilter{SelectsMarks: true},
	})
	require.NoError(t, err)
}
