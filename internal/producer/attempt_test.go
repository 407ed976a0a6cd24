package producer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/fencing"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// submitAttempt writes value to each range, in one mutation for each.
func (f *fixture) submitAttempt(attempt *fencing.Attempt, value float64) *Write {
	write := MakeWrite(f.queue.GetRouting(), value)
	write.Attempt = attempt
	for rangeID := range f.routes {
		write.AddFrames(f.newLayout(rangeID), batch.Frames{Times: []int64{1}, Values: []float64{value}, ColumnCount: 1})
	}
	f.submitWrite(&write)
	return &write
}

func TestRefusalOfAnAttemptAffectsOnlyItsStaleRanges(t *testing.T) {
	for _, hasOtherFailure := range []bool{false, true} {
		f := newFixture(t, Config{}, 2)
		attempt := &fencing.Attempt{Message: &pb.WriteAttempt{Request: 7, Number: 1}}
		refused := f.submitAttempt(attempt, 10)
		f.submitFrame(f.newLayout(0), 20)
		c := f.completeHandshake("a")
		spans := f.takeMessage(c).Attempts
		require.Len(t, spans, 1)
		require.Equal(t, []uint32{0, 2}, []uint32{spans[0].Start, spans[0].End})

		f.deliverResponse(c, &pb.WriteResponse{
			Refusal: pb.NewError(series.Errorf(series.CodeNotOwner, "refused")), AcceptedCount: new(uint64(0)),
			AttemptRefusal: &pb.AttemptRefusal{Attempt: attempt.Message, StaleRanges: []uint32{0}},
		})
		f.requirePoints(c, point{1, 1, 10}, point{0, 1, 20})
		require.False(t, f.isComplete[refused])
		if hasOtherFailure {
			f.queue.Abort(f.now, series.Errorf(series.CodeClosed, "closed"))
			require.NotErrorIs(t, refused.Err(), fencing.ErrAttemptRefused, "range 1 is not durable, and not among the refused ranges")
			continue
		}
		f.deliverResponse(c, &pb.WriteResponse{DurableCount: 2})
		require.ErrorIs(t, refused.Err(), fencing.ErrAttemptRefused)
		f.submitAttempt(&fencing.Attempt{Message: &pb.WriteAttempt{Request: 7, Number: 2}, Ranges: &attempt.RefusedRanges}, 10)
		f.requirePoints(c, point{0, 1, 10})
	}
}

func TestRemainderMayBeStoredOnlyIfARefusedRangeMayHaveAMutation(t *testing.T) {
	const lastRange = 1024
	for name, test := range map[string]struct {
		acknowledgedRange            int
		losesConnection, mayBeStored bool
	}{
		"OtherRange":     {acknowledgedRange: lastRange},
		"SameRange":      {mayBeStored: true},
		"UnknownOutcome": {acknowledgedRange: lastRange, losesConnection: true, mayBeStored: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{}, lastRange+1)
			attempt := &fencing.Attempt{Message: &pb.WriteAttempt{Request: 7}, StartTime: uint64(f.now.Add(-time.Second).UnixNano())}
			write := MakeWrite(f.queue.GetRouting(), nil)
			write.Attempt = attempt
			for _, rangeID := range []int{test.acknowledgedRange, 0} {
				write.AddFrames(f.newLayout(rangeID), batch.Frames{Times: []int64{1}, Values: []float64{1}, ColumnCount: 1})
			}
			expected := &fencing.Remainder{StartTime: uint64(f.now.UnixNano()), MayBeStored: test.mayBeStored}
			expected.Ranges.AddRange(0)
			f.submitWrite(&write)
			c := f.completeHandshake("a")
			f.takeMessage(c)
			if test.losesConnection {
				f.breakConnection(c)
				f.advanceClock(time.Second)
				c = f.completeHandshake("a")
				f.takeMessage(c)
			}
			f.deliverResponse(c, &pb.WriteResponse{
				Refusal: pb.NewError(series.Errorf(series.CodeNotOwner, "refused")), AcceptedCount: new(uint64(1)), DurableCount: 1,
				AttemptRefusal: &pb.AttemptRefusal{Attempt: attempt.Message, StaleRanges: []uint32{0}},
			})
			require.ErrorIs(t, write.Err(), fencing.ErrAttemptRefused)
			require.Equal(t, expected, attempt.GetRemainder())
		})
	}
}

func TestRequestMarksDependOnTheContentAndNotOnTheOmittedRanges(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	message, remaining := &pb.WriteAttempt{Request: 7}, new(fencing.RangeSet)
	remaining.AddRange(1)
	f.submitAttempt(&fencing.Attempt{Message: message}, 10)
	f.submitAttempt(&fencing.Attempt{Message: message, Ranges: remaining}, 10)
	f.submitAttempt(&fencing.Attempt{Message: message, Ranges: remaining}, 20)
	c := f.getConnection("a")
	f.deliverResponse(c, &pb.WriteResponse{CommittedSequence: new(uint64(0))})
	mutations := f.takeMessage(c).Mutations
	require.Less(t, mutations[0].Request.Index, mutations[1].Request.Index)
	require.Equal(t, mutations[1].Request, mutations[2].Request)
	require.NotEqual(t, mutations[2].Request.Key, mutations[3].Request.Key)
}

func TestFailedAttemptSendsNoLaterMutation(t *testing.T) {
	f := newFixture(t, Config{}, 2)
	failed := f.submitAttempt(&fencing.Attempt{Message: &pb.WriteAttempt{Request: 7, IsRepeated: true}}, 10)
	f.submitFrame(f.newLayout(0), 20)
	c := f.getConnection("a")
	f.deliverResponse(c, &pb.WriteResponse{CommittedSequence: new(uint64(0))})
	refusal := pb.NewError(series.Errorf(series.CodeUnavailable, "unknown outcome"))
	f.deliverResponse(c, &pb.WriteResponse{Refusal: refusal, AcceptedCount: new(uint64(0)), FailedNumber: f.takeMessage(c).Mutations[0].Number})
	f.requirePoints(c, point{0, 1, 20})
	require.ErrorContains(t, failed.Err(), "unknown outcome")
	require.True(t, series.AsError(failed.Err()).MayBeStored)
}
