package collector

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

const (
	testIDCode   = 7
	testRate     = 50
	firstSecond  = 1_700_000_000
	testStream   = "site/PMU/VA.magnitude"
	testDeadline = 30 * time.Second
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testDeadline); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// buildConfig returns one station with integer polar phasors, whose magnitudes have the factor scale.
func buildConfig(scale float64, phasorNames ...string) *c37118.Config {
	station := c37118.Station{Name: "PMU", IDCode: 1, Format: c37118.FormatPolar, NominalFrequency: 50}
	for _, name := range phasorNames {
		station.Phasors = append(station.Phasors, c37118.Phasor{Name: name, Scale: c37118.Scale{Multiplier: scale * 1e5}})
	}
	return &c37118.Config{TimeBase: 1e6, DataRate: testRate, Stations: []c37118.Station{station}}
}

func encodeConfigFrames(frameType c37118.FrameType, idCode uint16, config *c37118.Config) (stream []byte) {
	for _, frame := range c37118test.BuildConfigFrames(frameType, idCode, config, 40) {
		stream = frame.AppendTo(stream)
	}
	return stream
}

func getFrameTime(index int) int64 { return firstSecond*1e9 + int64(index)*1e9/testRate }

// encodeDataFrames returns the frames [start, end). The first magnitude of each is its index.
func encodeDataFrames(idCode uint16, config *c37118.Config, status uint16, start, end int) (stream []byte) {
	for index := start; index < end; index++ {
		body := make([]byte, config.DataBytes())
		copy(body, c37118test.Pack(status, uint16(index)))
		stream = c37118.Frame{
			Version: 1, IDCode: idCode, Seconds: uint32(firstSecond + index/testRate), Fraction: uint32(index % testRate * 1e6 / testRate), Body: body,
		}.AppendTo(stream)
	}
	return stream
}

// fakeDestination stores points in maps. While it is paused, writes stay unacknowledged.
type fakeDestination struct {
	mutex       sync.Mutex
	streams     map[series.StreamID]*series.Stream
	points      map[string]map[int64]float64
	isPaused    bool
	isWriteOnly bool
	isDamaged   bool
	readCount   int
	pending     []*fakeAck
}

type fakeAck struct {
	done  chan struct{}
	err   error
	store func()
}

func (a *fakeAck) Done() <-chan struct{} { return a.done }
func (a *fakeAck) Err() error            { return a.err }

func newFakeDestination() *fakeDestination {
	return &fakeDestination{streams: map[series.StreamID]*series.Stream{}, points: map[string]map[int64]float64{}}
}

func (d *fakeDestination) DescribeStreams(_ context.Context, ids []series.StreamID) (streams []*series.Stream, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isWriteOnly {
		return nil, series.Errorf(series.CodeForbidden, "the token lacks the scope read")
	}
	if d.isDamaged {
		return nil, series.Errorf(series.CodeDataLoss, "the metadata is missing")
	}
	for _, id := range ids {
		streams = append(streams, d.streams[id])
	}
	return streams, nil
}

func (d *fakeDestination) ReadPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	streams, err := d.DescribeStreams(ctx, ids)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readCount++
	results := make([]series.Points, len(ids))
	for index, stream := range streams {
		if stream == nil {
			continue
		}
		result := &results[index]
		for pointTime := range d.points[stream.Name] {
			if pointTime >= interval.Start && pointTime < interval.End {
				result.Times = append(result.Times, pointTime)
			}
		}
		slices.Sort(result.Times)
		for _, pointTime := range result.Times {
			result.Values = append(result.Values, d.points[stream.Name][pointTime])
		}
	}
	return results, err
}

func (d *fakeDestination) FindNearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	streams, err := d.DescribeStreams(ctx, ids)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readCount++
	nearest, isForward := make([]*series.Point, len(ids)), direction == series.Forward
	for index, stream := range streams {
		if stream == nil {
			continue
		}
		var found series.Point
		for pointTime := range d.points[stream.Name] {
			if pointTime >= timestamp == isForward && (nearest[index] == nil || pointTime < found.Time == isForward) {
				found.Time, nearest[index] = pointTime, &found
			}
		}
	}
	return nearest, err
}

func (d *fakeDestination) OpenStreams(_ context.Context, streams []series.Stream) (WriteFunc, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, stream := range streams {
		if err := stream.Validate(); err != nil {
			return nil, err
		}
		if d.points[stream.Name] == nil {
			d.streams[stream.ID], d.points[stream.Name] = &stream, map[int64]float64{}
		}
	}
	return func(_ context.Context, times []int64, values []float64) (Ack, error) {
		if len(values) != len(times)*len(streams) {
			return nil, errors.New("the number of values does not match the streams")
		}
		times, values = append([]int64(nil), times...), append([]float64(nil), values...)
		ack := &fakeAck{done: make(chan struct{}), store: func() {
			for index, value := range values {
				d.points[streams[index%len(streams)].Name][times[index/len(streams)]] = value
			}
		}}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.pending = append(d.pending, ack); !d.isPaused {
			d.completePending(nil)
		}
		return ack, nil
	}, nil
}

func (d *fakeDestination) completePending(err error) {
	for _, ack := range d.pending {
		if ack.err = err; err == nil {
			ack.store()
		}
		close(ack.done)
	}
	d.pending = nil
}

// setPaused first completes the pending writes with err.
func (d *fakeDestination) setPaused(isPaused bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.completePending(err)
	d.isPaused = isPaused
}

func (d *fakeDestination) getPoints(name string) map[int64]float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.points[name])
}

// requireFrames waits until the stream has the frames [start, end), and checks that their values are index*scale.
func (d *fakeDestination) requireFrames(t *testing.T, name string, start, end int, scale float64) {
	t.Helper()
	waitUntil(t, "the last frame of "+name+" is stored", func() bool {
		_, exists := d.getPoints(name)[getFrameTime(end-1)]
		return exists
	})
	points := d.getPoints(name)
	for index := start; index < end; index++ {
		if actual, exists := points[getFrameTime(index)]; !exists || actual != float64(index)*scale {
			t.Fatalf("frame %d of %s has value %v (stored=%t), expected %v", index, name, actual, exists, float64(index)*scale)
		}
	}
}

// harness is a running Collector.
type harness struct {
	*Collector
	destination *fakeDestination
	// stop ends Run and returns its error. After it, log is complete.
	stop func() error
	log  bytes.Buffer
}

// startCollector runs a collector with short intervals. adjust may be nil.
func startCollector(t testing.TB, disk *memfs.Disk, adjust func(*Options), devices ...Device) *harness {
	t.Helper()
	spool, err := disk.Open()
	require.NoError(t, err)
	h := &harness{destination: newFakeDestination()}
	options := Options{
		Devices: devices, Destination: h.destination, Logger: slog.New(slog.NewTextHandler(&h.log, nil)),
		Spool: spool, SpoolDelay: 20 * time.Millisecond, MaxSpoolBytes: 1 << 30, MaxMemoryBytes: 1 << 30,
		BatchInterval: 2 * time.Millisecond, SilenceTimeout: testDeadline, DrainTimeout: 50 * time.Millisecond,
	}
	if adjust != nil {
		adjust(&options)
	}
	h.Collector, err = New(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- h.Run(ctx) }()
	h.stop = sync.OnceValue(func() error {
		defer spool.Close()
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = h.stop() })
	return h
}

// startDispatcher returns a dispatcher of c, whose task runs until the test ends.
func startDispatcher(t *testing.T, c *Collector) *dispatcher {
	d := c.newDispatcher()
	go d.writeDeferredBatches(t.Context())
	return d
}

func (h *harness) getCount(kind counter) int { return int(h.receivers[0].counters.totals[kind].Load()) }

// tcpDevice is the device's end of TCP connections, which a test drives step by step.
type tcpDevice struct {
	t        testing.TB
	listener net.Listener
	conn     net.Conn
}

func listenTCP(t testing.TB) (*tcpDevice, Device) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return &tcpDevice{t: t, listener: listener}, Device{Name: "site", IDCode: testIDCode, Address: "tcp://" + listener.Addr().String()}
}

func (d *tcpDevice) accept() {
	conn, err := d.listener.Accept()
	require.NoError(d.t, err)
	require.NoError(d.t, conn.SetDeadline(time.Now().Add(testDeadline)))
	d.t.Cleanup(func() { conn.Close() })
	d.conn = conn
}

func (d *tcpDevice) send(streams ...[]byte) {
	_, err := d.conn.Write(bytes.Join(streams, nil))
	require.NoError(d.t, err)
}

// waitForCommand skips other commands.
func (d *tcpDevice) waitForCommand(expected c37118.Command) {
	d.t.Helper()
	waitForCommand(d.t, expected, d.conn.Read)
}

func waitForCommand(t testing.TB, expected c37118.Command, read func([]byte) (int, error)) {
	t.Helper()
	var splitter c37118.Splitter
	for isReceived, buffer := false, make([]byte, len(c37118.EncodeCommand(expected, 0, 0))); !isReceived; {
		size, err := read(buffer)
		require.NoError(t, err)
		splitter.Push(buffer[:size], func(frame c37118.Frame) {
			isReceived = frame.Type == c37118.TypeCommand && bytes.Equal(frame.Body, c37118test.Pack(expected))
		})
	}
}

// startStreaming accepts a connection, and completes the exchange that precedes data frames.
func (d *tcpDevice) startStreaming(config *c37118.Config) {
	d.t.Helper()
	d.accept()
	d.waitForCommand(c37118.CommandSendConfig2)
	d.send(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config))
	d.waitForCommand(c37118.CommandStart)
}
