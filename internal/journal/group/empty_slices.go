package group

import (
	"context"
	"maps"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

const maxProbedSlices = 4096

// sliceKey names an inherited slice, whose records never change.
type sliceKey struct {
	journal cluster.JournalID
	cluster.RangeEpoch
}

func getFirstSliceKey(base *cluster.Range) sliceKey {
	return sliceKey{base.Pending[0].Journal, cluster.RangeEpoch{Range: base.Index, Epoch: base.Pending[0].Epoch}}
}

// emptySlices lets the requests for the slices of a journal follow its records, and not the number of ranges.
type emptySlices struct {
	mutex sync.Mutex
	// spans has each slice that was probed. The value is its span without a record, or zero.
	spans map[sliceKey]span.Span
}

// isEmpty reports whether the first pending slice of base is known to have no unflushed record.
func (r *SliceReader) isEmpty(base *cluster.Range) bool {
	r.empty.mutex.Lock()
	defer r.empty.mutex.Unlock()
	known, end := r.empty.spans[getFirstSliceKey(base)], base.Pending[0].End
	return base.Flushed.Sequence >= end || (known.First <= base.Flushed.Sequence+1 && end <= known.Last)
}

// probeOtherSlices follows a read that has found nothing in the first pending slice of base. With one
// request, it finds the other empty slices of that journal and owner. After a failure, each is read by itself.
func (r *SliceReader) probeOtherSlices(ctx context.Context, state *cluster.State, base *cluster.Range) {
	probed, revision := r.empty.beginProbe(state, base)
	if len(probed) < 2 {
		return
	}
	carrier := *base
	carrier.Revision = revision // The replica must know that all of them are pending.
	cursor := protocol.NewSliceCursor(&carrier)
	cursor.Filter = &pb.SliceFilter{ProbedSlices: probed}
	response, err := r.filterSlice(ctx, state, cursor)
	if err != nil {
		return
	}
	r.empty.mutex.Lock()
	defer r.empty.mutex.Unlock()
	for _, index := range response.FilterResult.EmptySlices {
		if int(index) < len(probed) {
			key := sliceKey{base.Pending[0].Journal, cluster.RangeEpoch{Range: probed[index].Range, Epoch: probed[index].Epoch}}
			r.empty.spans[key] = span.FromMessage(probed[index].Span)
		}
	}
}

// beginProbe returns nothing for a spilled slice, or one that an earlier probe has included.
func (e *emptySlices) beginProbe(state *cluster.State, base *cluster.Range) (probed []*pb.ProbedSlice, revision int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	first := getFirstSliceKey(base)
	if _, isProbed := e.spans[first]; isProbed || first.Epoch == base.Epoch {
		return nil, 0
	}
	maps.DeleteFunc(e.spans, func(key sliceKey, _ span.Span) bool {
		return state.Ranges[key.Range].FindJournal(key.Epoch) != key.journal
	})
	for offset := 0; offset < len(state.Ranges) && len(probed) < maxProbedSlices; offset++ {
		record := state.Ranges[(int(base.Index)+offset)%len(state.Ranges)]
		for position, slice := range record.Pending {
			key, unflushed := sliceKey{slice.Journal, cluster.RangeEpoch{Range: record.Index, Epoch: slice.Epoch}}, span.Span{First: 1, Last: slice.End}
			if position == 0 {
				unflushed.First += record.Flushed.Sequence
			}
			if record.Owner != base.Owner || key.journal != first.journal || unflushed.First > unflushed.Last {
				continue
			}
			if _, isProbed := e.spans[key]; !isProbed {
				e.spans[key], revision = span.Span{}, max(revision, record.Revision)
				probed = append(probed, &pb.ProbedSlice{Range: key.Range, Epoch: key.Epoch, Span: unflushed.ToMessage()})
			}
		}
	}
	return probed, max(revision, base.Revision)
}
