package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestEachProducerCountsOnceUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMonitor(Config{Scheduler: task.System})
		m.RecordProducer(&pb.ProducerReport{Id: 1, BytesPerSecond: 7}, time.Millisecond)
		m.RecordProducer(&pb.ProducerReport{Id: 1, BytesPerSecond: 10}, time.Millisecond)
		m.RecordProducer(&pb.ProducerReport{Id: 2, BytesPerSecond: 1}, time.Hour)
		actual := m.SumProducers()
		require.EqualValues(t, 11, actual.BytesPerSecond)
		require.EqualValues(t, 10*time.Millisecond+maxProducerRoundTrip, actual.WeightedRoundTrip)
		time.Sleep(producerLifetime + 1)
		require.Nil(t, m.SumProducers())
	})
}
