package producer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/requestid"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// submitAttempt writes value to each range, in one mutation for each.
func (f *fixture) submitAttempt(request requestid.Request, value float64) *Write {
	write := MakeWrite(f.queue.GetRouting(), value)
	write.SetRequest(request, 1)
	for rangeID := range f.routes {
		write.AddFrames(f.newLayout(rangeID), batch.Frames{Times: []int64{1}, Values: []float64{value}, ColumnCount: 1})
	}
	f.submitWrite(&write)
	return &write
}

func TestRequestMarksDependOnTheContent(t *testing.T) {
	for _, released := range []*requestid.Attempt{nil, {Number: 1}} {
		f := newFixture(t, Config{}, 2)
		for _, value := range []float64{10, 10, 20} {
			f.submitAttempt(requestid.Request{Producer: 7, Number: 8, Attempt: released}, value)
		}
		c := f.getConnection("a")
		f.deliverResponse(c, &pb.WriteResponse{CommittedSequence: new(uint64(0))})
		message := f.takeMessage(c)
		mutations := message.Mutations
		require.Less(t, mutations[0].Request.Index, mutations[1].Request.Index)
		require.Equal(t, mutations[1].Request, mutations[3].Request)
		require.NotEqual(t, mutations[3].Request, mutations[5].Request)
		require.Equal(t, released == nil, mutations[3].Request.Producer == mutations[5].Request.Producer)
		require.Equal(t, released == nil, message.Attempts[0].Attempt.Stamp == nil, "release 0.4.0 must refuse a producer with several requests")
	}
}

func TestFailedAttemptSendsNoLaterMutation(t *testing.T) {
	for name, test := range map[string]struct {
		response    *pb.WriteResponse
		mayBeStored bool
	}{
		"UnknownOutcome": {&pb.WriteResponse{FailedNumber: 1}, true},
		"Unstored":       {&pb.WriteResponse{FailedNumber: 1, IsUnstored: true}, false},
		"OldOwner":       {&pb.WriteResponse{AttemptRefusal: &pb.AttemptRefusal{Attempt: &pb.WriteAttempt{Request: 7, Number: 1}, MinNumber: 9}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{}, 2)
			failed := f.submitAttempt(requestid.Request{Producer: 7, Attempt: &requestid.Attempt{Number: 1}}, 10)
			f.submitFrame(f.newLayout(0), 20)
			c := f.getConnection("a")
			f.deliverResponse(c, &pb.WriteResponse{CommittedSequence: new(uint64(0))})
			f.takeMessage(c)
			test.response.Refusal, test.response.AcceptedCount = pb.NewError(series.Errorf(series.CodeNotOwner, "refused")), new(uint64(0))
			f.deliverResponse(c, test.response)
			f.requirePoints(c, point{0, 1, 20})
			require.True(t, f.isComplete[failed])
			require.Equal(t, test.mayBeStored, series.AsError(failed.Err()).MayBeStored)
			_, isRefused := errors.AsType[*requestid.AttemptRefusedError](failed.Err())
			require.Equal(t, test.response.AttemptRefusal != nil, isRefused)
		})
	}
}
