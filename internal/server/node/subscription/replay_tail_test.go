package subscription

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/replay"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// replayPending follows takeOver. Each record is a segment.
func (r *testRange) replayPending() {
	require.NoError(r.t, r.log.addSession()) // The subscriber also follows other ranges of the new owner.
	var blocks []replay.Block
	for _, record := range r.unflushed {
		block := &pb.RangeBlock{StreamIds: [][]byte{record.id[:]}, Deltas: [][]byte{record.delta.AppendBinary(nil)}}
		blocks = append(blocks, replay.Block{End: record.position, Data: pb.Marshal(block)})
	}
	r.log.RecordReplay(&cluster.Range{Epoch: r.position.Epoch, Root: r.root, Flushed: r.unflushed[0].position}, blocks)
	r.beginFlush()()
}

// flushUnjournaledPoint changes the root as an undo does, in the epoch of the first owner.
func (r *testRange) flushUnjournaledPoint(time int64) {
	defer r.log.Suspend(0)()
	var buffer memtable.Buffer
	buffer.AppendPoint(time, 1)
	r.unflushed = append(r.unflushed, testRecord{cluster.Position{Epoch: 1}, testStream.ID, buffer.Take()})
	r.beginFlush()()
}

// missReplay lets a subscriber receive the times 0 to 9, and connect again only after missed has run. It returns
// the number of points that it then receives, and requires that it ends with the times from 0 to expectedEnd.
func missReplay(t *testing.T, r *testRange, expectedEnd int64, missed func()) (pointCount int) {
	m := r.newMirror(series.StreamFilter{})
	r.write(testStream, 0, 10, 1)
	time.AfterFunc(300*time.Millisecond, r.endOwner)
	m.onRequest = func(*pb.SubscribeRequest) {
		if r.owner.Err() != nil {
			missed()
		}
	}
	m.receiveUntil(func(change series.Change) bool {
		pointCount += len(change.Times)
		return false
	})
	require.Equal(t, content{"a": makeValues(0, expectedEnd, 1)}, m.content)
	return pointCount - 10
}

func TestCatchUpAfterAReplaySendsOnlyWhatTheSubscriberLacks(t *testing.T) {
	runWithRange(t, func(t *testing.T, r *testRange) {
		pointCount := missReplay(t, r, 12, func() {
			r.write(testStream, 10, 12, 1)
			r.takeOver()
			r.replayPending()
		})
		require.Equal(t, 2, pointCount)
	})
}

func TestCatchUpAfterAReplaySendsTheChangesThatItsTailLacks(t *testing.T) {
	replayPoints := func(r *testRange, start, end int64) {
		r.write(testStream, start, end, 1)
		r.takeOver()
		r.replayPending()
	}
	for name, missed := range map[string]func(*testRange){
		"earlier segments": func(r *testRange) {
			for time := int64(10); time < 19; time++ {
				r.write(testStream, time, time+1, 1)
			}
			replayPoints(r, 19, 20)
		},
		"a flush of the former owner": func(r *testRange) {
			r.flushUnjournaledPoint(10)
			replayPoints(r, 11, 20)
		},
		"a flush of the new owner": func(r *testRange) {
			replayPoints(r, 10, 19)
			r.write(testStream, 19, 20, 1)
			r.beginFlush()()
		},
		"an unjournaled change of the new owner": func(r *testRange) {
			replayPoints(r, 10, 19)
			r.flushUnjournaledPoint(19)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRange(t, func(t *testing.T, r *testRange) { missReplay(t, r, 20, func() { missed(r) }) })
		})
	}
}
