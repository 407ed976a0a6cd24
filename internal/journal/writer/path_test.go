package writer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestPathDelayIsTheShortestTimeOfTheReplicaThatCompletesTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		acknowledgeAfter := func(delay time.Duration, address string, sequence uint64) {
			time.Sleep(delay)
			f.getStream(address).respond(&pb.AppendResponse{Durable: sequence})
		}
		f.appendMutation()
		acknowledgeAfter(time.Millisecond, "0", 1)
		acknowledgeAfter(5*time.Millisecond, "1", 1)
		acknowledgeAfter(34*time.Millisecond, "2", 1)
		require.Equal(t, 6*time.Millisecond, f.GetPathDelay())

		f.appendMutation()
		acknowledgeAfter(time.Millisecond, "0", 2)
		acknowledgeAfter(80*time.Millisecond, "1", 2)
		acknowledgeAfter(0, "2", 2)
		require.Equal(t, 6*time.Millisecond, f.GetPathDelay(), "a queue is no distance")

		f.appendMutation()
		acknowledgeAfter(time.Millisecond, "0", 3)
		acknowledgeAfter(70*time.Millisecond, "2", 3)
		require.Equal(t, 40*time.Millisecond, f.GetPathDelay())
	})
}

func TestReplicaThatRespondsSteadilyButLateCountsAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, late := startWriter(t), cluster.ReplicaID{Group: "a", Member: 2}
		for index, delay := range []time.Duration{200 * time.Millisecond, 40 * time.Millisecond} {
			f.appendMutation()
			time.Sleep(delay)
			f.getStream("2").respond(&pb.AppendResponse{Durable: uint64(index + 1)})
			require.Equal(t, index == 0, f.IsSilent(late), "delay=%v", delay)
			f.getStream("0").respond(&pb.AppendResponse{Durable: uint64(index + 1)})
		}
	})
}
