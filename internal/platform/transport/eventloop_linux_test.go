package transport

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
)

func TestEventLoopDeliversMessagesWhileAnotherSocketWaitsToClose(t *testing.T) {
	sender, receiver := connectPair(t)
	closingSender, closingReceiver := connectPair(t)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { _ = ReceiveEach(closingReceiver, func(*pb.Record, bool) error { return nil }) })

	eventLoops.mutex.Lock()
	defer eventLoops.mutex.Unlock()
	running.Go(closingReceiver.Close)
	for sequence := range uint64(200) {
		closingSender.Send(&pb.Record{Sequence: sequence})
		running.Go(func() { sender.Send(&pb.Record{Sequence: sequence}) })
		var received pb.Record
		require.NoError(t, receiver.Receive(&received))
		require.Equal(t, sequence, received.Sequence)
	}
}
