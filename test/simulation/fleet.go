package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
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

// sensors are the streams of one producer that cause load. They are checked only at the end of a run.
type sensors struct {
	streams []series.Stream
	layout  *producer.Layout
	frames  []sensorFrame // By ascending time.
}

type sensorFrame struct {
	write  *clientWrite
	time   int64
	values []float64
}

func newSensors(producerIndex int, settings Settings) *sensors {
	streams := make([]series.Stream, settings.SensorCount)
	for index := range streams {
		streams[index] = series.Named(fmt.Sprintf("%d/%d", producerIndex, index))
	}
	return &sensors{streams: streams, layout: producer.NewLayout(streams, settings.RangeCount)}
}

func (s *sensors) addFrame(c *Cluster, write *clientWrite) {
	if len(s.streams) == 0 {
		return
	}
	frame := sensorFrame{write, firstTime + int64(c.Now()), make([]float64, len(s.streams))}
	for index := range frame.values {
		frame.values[index] = c.random.Float64()
	}
	if last := len(s.frames) - 1; last >= 0 {
		frame.time = max(frame.time, s.frames[last].time+1)
	}
	s.frames = append(s.frames, frame)
	write.queued.AddFrames(s.layout, batch.Frames{ColumnCount: len(s.streams), Times: []int64{frame.time}, Values: frame.values})
}

// checkRoots requires that the committed roots have every acknowledged frame.
func (s *sensors) checkRoots(c *Cluster) {
	ctx, trees := context.Background(), tree.NewSerialStore(c.operator.Process.GetScheduler(), c.Bucket.Objects)
	acknowledged := slices.DeleteFunc(slices.Clone(s.frames), func(frame sensorFrame) bool { return !frame.write.isAcknowledged })
	for column, stream := range s.streams {
		record, missing := c.GetState().Ranges[series.RangeOf(stream.ID, c.Settings.RangeCount)], acknowledged
		reader, err := trees.OpenStream(ctx, tree.RangeState{Root: record.Root}, stream.ID)
		if err == nil {
			err = reader.Raw(ctx, series.AllTime, func(points series.Points) error {
				for index, time := range points.Times {
					if len(missing) > 0 && missing[0].time == time && missing[0].values[column] == points.Values[index] {
						missing = missing[1:]
					}
				}
				return nil
			})
		}
		if len(missing) > 0 {
			c.Fail(checkQueryResult, "sensor %q of %s lacks its value at time=%d; error=%v", stream.Name, describeRange(record), missing[0].time, err)
			return
		}
	}
	c.counts["sensor points read back"] += len(acknowledged) * len(s.streams)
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
