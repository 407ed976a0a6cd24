package writer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestSessionExcludesTheProcessesBeforeOneThatHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		f.getStream("0").respond(&pb.AppendResponse{StartToken: 7})
		f.getStream("0").Close()
		time.Sleep(2 * reconnectDelay)
		open, _ := f.getStream("0").takeRequests()
		require.EqualValues(t, 7, open.Target.StartToken)
	})
}

func TestAcknowledgementCountsOnlyOnceTheReplicaIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWriter(t)
		var isRecorded atomic.Bool
		f.config.IsRecorded = func(replica *cluster.Replica) bool { return replica.Address == "0" || isRecorded.Load() }
		f.appendMutation()
		f.getStream("0").respond(&pb.AppendResponse{Durable: 1})
		f.getStream("1").respond(&pb.AppendResponse{Durable: 1})
		require.Zero(t, f.completedCount.Load())
		isRecorded.Store(true)
		f.getStream("1").respond(&pb.AppendResponse{})
		require.EqualValues(t, 1, f.completedCount.Load())
	})
}
