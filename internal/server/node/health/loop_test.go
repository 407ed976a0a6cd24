package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

func TestLoopsSpreadOverARackThatJoinsLater(t *testing.T) {
	state := cluster.NewState(1, 1)
	addRack := func(rack string) {
		for host := range 5 {
			id := cluster.JournalID(len(state.Journals) + 1)
			state.Journals[id] = &cluster.Journal{ID: id, Location: cluster.Location(fmt.Sprint(rack, "/", host))}
		}
	}
	addRack("a")
	addRack("b")
	monitor := NewMonitor(Config{Scheduler: task.System, Journal: state.Journals[1], GetState: func() *cluster.State { return state }})
	countLoops := func() map[cluster.Location]int {
		counts := map[cluster.Location]int{}
		for index := range LoopCount {
			counts[monitor.resetFailedLoop(index).Location.GetRack()]++
		}
		return counts
	}
	require.Equal(t, map[cluster.Location]int{"a": 2, "b": 3}, countLoops())
	addRack("c")
	require.Equal(t, map[cluster.Location]int{"a": 1, "b": 2, "c": 2}, countLoops())
}

// recordingStream records the size of the padding of each probe.
type recordingStream struct {
	transport.Stream
	paddingSizes []int
}

func (s *recordingStream) Send(message pb.Message) {
	s.paddingSizes = append(s.paddingSizes, len(message.(*pb.LoopProbe).Padding))
}

func TestLoopSendsAFullPacketFirstAndThenOnceInEachInterval(t *testing.T) {
	stream := new(recordingStream)
	l := loop{stream: stream}
	for index := range time.Duration(4) {
		l.sendProbe(time.Unix(1, 0).Add(index*fullPacketInterval/2), nil)
	}
	require.Equal(t, []int{transport.FullPacketBytes, 0, transport.FullPacketBytes, 0}, stream.paddingSizes)
}
