package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// MakeFleetSettings returns 64 nodes on 16 hosts in three racks, with an open-loop load that reaches every node in
// every write. The load is a small part of a real fleet's, so a byte costs as much CPU time as many real ones.
func MakeFleetSettings() Settings {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.NodesPerHost, settings.RackCount = 64, 4, 3
	settings.RangeCount = 512
	settings.StreamCount, settings.SensorCount = 2, 512
	settings.WriteInterval, settings.MaxPendingWrites = 40*time.Millisecond, 1<<20
	settings.StepCost, settings.UploadedByteCost = 30*time.Microsecond, 500*time.Nanosecond
	settings.SkipsDiskAudits = true
	settings.Node.FlushInterval = 5 * time.Minute
	settings.Replica.LogFileBytes = 1 << 20
	return settings
}

// sensors are the streams of one producer that only cause load. The checker ignores them.
type sensors struct {
	layout *producer.Layout
	values []float64
}

func newSensors(producerIndex int, settings Settings) *sensors {
	streams := make([]series.Stream, settings.SensorCount)
	for index := range streams {
		streams[index] = series.Named(fmt.Sprintf("%d/%d", producerIndex, index))
	}
	return &sensors{producer.NewLayout(streams, settings.RangeCount), make([]float64, len(streams))}
}

func (s *sensors) addFrame(c *Cluster, write *producer.Write) {
	if len(s.values) == 0 {
		return
	}
	for index := range s.values {
		s.values[index] = c.random.Float64()
	}
	times := []int64{firstTime + int64(c.Now())}
	write.AddFrames(s.layout, batch.Frames{ColumnCount: len(s.values), Times: times, Values: s.values})
}

// timeSlice is the time after which the Go runtime preempts a goroutine.
const timeSlice = 10 * time.Millisecond

// chargedStore accounts for the CPU time that a flush or a replay needs to produce its objects.
type chargedStore struct {
	objectstore.Store
	process  *virtual.Process
	byteCost time.Duration
}

func (s chargedStore) Put(ctx context.Context, name string, data []byte) error {
	for remaining := time.Duration(len(data)) * s.byteCost; remaining > 0; remaining -= timeSlice {
		s.process.UseCPU(min(remaining, timeSlice))
		s.process.Sleep(ctx, 0)
	}
	return s.Store.Put(ctx, name, data)
}
