package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

const roundInterval = 100 * time.Millisecond

// startPacedWriter returns a Writer to which node 0 has advertised roundInterval.
func (c *scriptedCluster) startPacedWriter() (*client.Writer, *scriptedSession) {
	writer := c.client.NewWriter(client.WriterOptions{})
	first := c.writePoint(writer, 0, 1)
	session := c.acceptSession(0)
	session.requireMutations("0@1=1")
	session.conn.Send(&pb.WriteResponse{DurableCount: 1, RequestIntervalMs: uint32(roundInterval.Milliseconds())})
	c.requireDurable(first)
	return writer, session
}

func TestFramesThatWaitForARoundKeepTheirOrderAndFailAtClose(t *testing.T) {
	const frameCount = 10
	c := startScriptedCluster(t)
	writer, session := c.startPacedWriter()
	set, err := writer.NewStreamSet(c.streams[:1])
	require.NoError(t, err)
	var expected, actual []float64
	for index := range frameCount {
		expected = append(expected, float64(index))
		_, err = set.Write(c.ctx, []int64{1}, expected[index:])
		require.NoError(t, err)
	}
	c.writePoint(writer, 0, frameCount)
	for len(actual) < frameCount {
		for _, mutation := range session.receiveMutations() {
			var block batch.Block
			require.NoError(t, block.Parse(mutation.Points, 1))
			actual = append(actual, block.Frames().Values...)
		}
	}
	require.Equal(t, expected, actual[:frameCount])

	last, err := set.Write(c.ctx, []int64{1}, []float64{0})
	require.NoError(t, err)
	writer.Close()
	require.ErrorIs(t, last.Wait(c.ctx), client.ErrClosed)
}

// writeAlternately writes the values 0 to callCount-1 to one set after the other, and counts the distinct Acks.
func (c *scriptedCluster) writeAlternately(writer *client.Writer, callCount int, setStreams ...[]series.Stream) (ackCount int) {
	var sets []*client.StreamSet
	for _, streams := range setStreams {
		set, err := writer.NewStreamSet(streams)
		require.NoError(c.t, err)
		sets = append(sets, set)
	}
	acks := map[*client.Ack]bool{}
	for call := range callCount {
		index := call % len(sets)
		ack, err := sets[index].Write(c.ctx, []int64{1}, slices.Repeat([]float64{float64(call)}, len(setStreams[index])))
		require.NoError(c.t, err)
		acks[ack] = true
	}
	return len(acks)
}

func TestAlternatingStreamSetsQueueOneWriteInEachRound(t *testing.T) {
	c := startScriptedCluster(t)
	writer, _ := c.startPacedWriter()
	start := time.Now()
	ackCount := c.writeAlternately(writer, 1000, c.streams[:1], c.streams[1:])
	maxRoundCount := int(time.Since(start)/roundInterval) + 4
	require.LessOrEqual(t, ackCount, 2*maxRoundCount)
}

func TestAlternatingStreamSetsKeepTheOrderOfASharedStream(t *testing.T) {
	const callCount = 30
	c := startScriptedCluster(t)
	writer, session := c.startPacedWriter()
	c.writeAlternately(writer, callCount, c.streams[1:], c.streams[:1], c.streams[:])
	c.writePoint(writer, 1, callCount) // Its size ends the wait for an acknowledgement.
	var expected, actual []float64
	for call := range callCount {
		if call%3 > 0 {
			expected = append(expected, float64(call))
		}
	}
	for len(actual) < len(expected) {
		for _, mutation := range session.receiveMutations() {
			columns := session.layouts[mutation.Layout]
			var block batch.Block
			require.NoError(t, block.Parse(mutation.Points, len(columns)))
			for index, value := range block.Frames().Values {
				if columns[index%len(columns)].Range == 0 {
					actual = append(actual, value)
				}
			}
		}
	}
	require.Equal(t, expected, actual)
}

func TestCombinedWrites(t *testing.T) {
	const pointsPerWrite = 1024
	c := startScriptedCluster(t)
	writer := c.client.NewWriter(client.WriterOptions{MaxBufferedBytes: 16 << 10})
	first := c.writePoint(writer, 0, 1)
	session := c.acceptSession(0)
	session.requireMutations("0@1=1")
	session.acknowledge(1)
	c.requireDurable(first)
	var mutationCount uint64 = 1
	// receivePoints acknowledges one message, and returns the number of its points.
	receivePoints := func() (pointCount int) {
		for _, mutation := range session.receiveMutations() {
			var block batch.Block
			require.NoError(t, block.Parse(mutation.Points, 1))
			pointCount, mutationCount = pointCount+len(block.Frames().Values), mutationCount+1
		}
		session.acknowledge(mutationCount)
		return pointCount
	}
	writePoints := func(count int) {
		writer.CombineWrites(func() {
			for range count {
				c.writePoint(writer, 0, 2)
			}
		})
	}
	writePoints(5)
	require.Equal(t, 5*pointsPerWrite, receivePoints(), "the writes share a message")

	const exceedingCount = 500 // These exceed the buffer, so some must be sent before the end of the call.
	isWritten := make(chan struct{})
	go func() { defer close(isWritten); writePoints(exceedingCount) }()
	for count := 0; count < exceedingCount*pointsPerWrite; {
		count += receivePoints()
	}
	<-isWritten
}
