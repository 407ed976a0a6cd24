package producer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

func (f *fixture) submitRunFrame(layout *Layout, run series.RunID, frameTime int64) *Write {
	write := MakeWrite(f.queue.GetRouting(), frameTime)
	write.Run = run
	write.AddFrames(layout, batch.Frames{Times: []int64{frameTime}, Values: []float64{1}, ColumnCount: 1})
	f.submitWrite(&write)
	return &write
}

func TestRuns(t *testing.T) {
	first, second := series.MakeRunID(1, 1), series.MakeRunID(2, 1)
	t.Run("JoinedOnlyWithinOneRun", func(t *testing.T) {
		f := newFixture(t, Config{}, 1)
		layout := f.newLayout(0)
		for index, run := range []series.RunID{first, first, second, {}} {
			f.submitRunFrame(layout, run, int64(index))
		}
		var actual []series.RunID
		for _, mutation := range f.takeMessage(f.completeHandshake("a")).Mutations {
			require.Equal(t, mutation.Kind == pb.Mutation_KIND_POINTS, mutation.GetRunID().IsZero())
			actual = append(actual, mutation.GetRunID())
		}
		require.Equal(t, []series.RunID{first, second, {}}, actual)
	})
	t.Run("RetriedAfterRefusalByOldNode", func(t *testing.T) {
		f := newFixture(t, Config{}, 1)
		write := f.submitRunFrame(f.newLayout(0), first, 1)
		refusing := f.completeHandshake("a")
		f.takeMessage(refusing)
		f.deliverResponse(refusing, &pb.WriteResponse{Refusal: pb.NewError(series.Errorf(series.CodeInvalid, "mutation has the unknown kind 5"))})
		require.False(t, f.isComplete[write])
		require.Equal(t, first, f.takeMessage(f.completeHandshake("a")).Mutations[0].GetRunID())
	})
}
