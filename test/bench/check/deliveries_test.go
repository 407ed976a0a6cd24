package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/series"
)

// makeAcknowledgedStream returns a stream with four batches of one frame, and its points.
func makeAcknowledgedStream() (*Stream, Expected) {
	fleet := synth.Fleet{RateHz: 120, Values: synth.ValuesWalk}
	ledger := &Ledger{Fleet: fleet, Clock: synth.Clock{RateHz: 120}, FramesPerBatch: 1}
	for batch := range int64(4) {
		ledger.RecordSend(batch, Final)
		ledger.RecordAck(batch, Final, time.Now())
	}
	stream := &Stream{Channel: fleet.NewChannels(0, 1)[0], Ledger: ledger}
	var expected Expected
	expected.Load(stream, stream.Extent(), time.Now())
	return stream, expected
}

func TestDeliveriesFindAGapAWrongValueAndARepetition(t *testing.T) {
	stream, e := makeAcknowledgedStream()
	deliveries := Deliveries{Streams: []*Stream{stream}}
	for _, frame := range []int{0, 1, 1} {
		deliveries.Record(time.Now(), 0, e.times[frame], e.values[frame])
	}
	deliveries.Record(time.Now(), 0, e.times[3], -1)
	actual := deliveries.Compare(0)
	require.Equal(t, []int64{2, 1, 1, 1}, []int64{actual.CheckedPoints, actual.LostPoints, actual.WrongAnswers, deliveries.RepeatedPoints})
	delays, isComplete := deliveries.ListDelays()
	require.Len(t, delays, 2)
	require.False(t, isComplete)
}

func TestCompareChangesFindsTheOmittedPoints(t *testing.T) {
	stream, e := makeAcknowledgedStream()
	changes := []series.Interval{{Start: e.times[0], End: e.times[3]}}
	require.EqualValues(t, 1, stream.CompareChanges(changes, epoch, time.Now()).WrongAnswers)
	require.Zero(t, stream.CompareChanges(nil, time.Now(), time.Now()).WrongAnswers)
}
