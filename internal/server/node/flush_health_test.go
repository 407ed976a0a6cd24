package node

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isFlushFailureRetained records a failed flush, and reports whether the status has it after several probes of the object store.
func (f *fixture) isFlushFailureRetained() bool {
	inc := f.node.current.Load()
	inc.flushHealth.RecordResult(io.ErrShortWrite)
	time.Sleep(5 * time.Second)
	return inc.getStatus().FlushFailingMs > 0
}

func TestProbeEndsAFlushFailureOnlyIfNothingRemainsToFlush(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		<-f.node.current.Load().storeGate.Confirmed()
		require.False(t, f.isFlushFailureRetained(), "the range has no unflushed write")
		f.connectProducer(1, 1).writePoint(1)
		require.True(t, f.isFlushFailureRetained(), "the range has an unflushed write")
		f.addTargetJournal()
		require.NoError(t, <-f.startHandOff(1))
		require.False(t, f.isFlushFailureRetained(), "the node has no range")
	})
}
