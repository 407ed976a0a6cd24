package subscription

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

// isExpired reports whether a subscription to tags is refused at after.
func (r *testRange) isExpired(after stamp.Stamp, tags map[string]string) bool {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	request := &pb.SubscribeRequest{Tags: tags, Starts: []*pb.SubscribeRequest_Start{{Ranges: []uint32{0}, After: after.ToMessage()}}}
	err := r.serve(ctx, request, func(*pb.SubscribeResponse) error { return nil })
	require.True(r.t, ctx.Err() != nil || series.HasCode(err, series.CodeNotFound), "err=%v", err)
	return ctx.Err() == nil
}

func TestCursorOfOldData(t *testing.T) {
	// An old segment has the encoding of AppendBinary, without the tags that its stream has lost.
	for name, storeOldData := range map[string]func(*testRange){
		"LostTag": func(r *testRange) {
			r.migratedEpochSum = r.position.Epoch
			r.commitSegment(testStream, memtable.Delta.AppendBinary, func(buffer *memtable.Buffer) {
				buffer.UpdateTags(makeTaggedStream("a", "1"))
				buffer.Append([]int64{0}, []float64{1})
				buffer.UpdateTags(makeTaggedStream("a", "2"))
			})
		},
		"Deletion": commitOldDeletion,
		"FlushedDeletion": func(r *testRange) {
			commitOldDeletion(r)
			r.beginFlush()()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) {
				tags, before := map[string]string{"bay": "1"}, r.log.takeStamp()
				storeOldData(r)
				require.True(t, r.isExpired(before, tags))
				require.False(t, r.isExpired(before, nil))

				r.beginFlush()()
				after := r.log.takeStamp()
				r.takeOver()
				require.False(t, r.isExpired(after, tags))
			})
		})
	}
}

func commitOldDeletion(r *testRange) {
	r.commitSegment(testStream, memtable.Delta.AppendBinary, func(buffer *memtable.Buffer) {
		buffer.Describe(makeTaggedStream("a", "2"))
		buffer.DeleteStream()
	})
}
