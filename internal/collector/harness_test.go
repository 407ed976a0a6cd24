package collector

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/sender"
	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

const (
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

// fakeDestination is a Store in memory. While it is paused, writes stay unacknowledged.
type fakeDestination struct {
	mutex   sync.Mutex
	streams map[series.StreamID]*series.Stream
	// points has the versions of each stream name and time.
	points   map[string]map[int64]map[series.RunID]float64
	isPaused bool
	// ClaimStreams fails for the names with damagedPrefix, and writes to those with refusedPrefix fail.
	damagedPrefix, refusedPrefix string
	pending                      []*fakeAck
}

type fakeAck struct {
	done  chan struct{}
	err   error
	store func()
}

func (a *fakeAck) Done() <-chan struct{} { return a.done }
func (a *fakeAck) Err() error            { return a.err }

func newFakeDestination() *fakeDestination {
	return &fakeDestination{streams: map[series.StreamID]*series.Stream{}, points: map[string]map[int64]map[series.RunID]float64{}}
}

func (d *fakeDestination) Connect(context.Context) error { return nil }

func (d *fakeDestination) CombineWrites(submit func()) { submit() }

func (d *fakeDestination) GetOwnerName(id series.StreamID) string {
	return fmt.Sprint(series.RangeOf(id, 64))
}

func (d *fakeDestination) ReportDevices(context.Context, series.CollectorReport) error { return nil }

func (d *fakeDestination) ClaimStreams(_ context.Context, streams []series.Stream) (stored []*series.Stream, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, stream := range streams {
		if d.damagedPrefix != "" && strings.HasPrefix(stream.Name, d.damagedPrefix) {
			return nil, series.Errorf(series.CodeDataLoss, "the metadata is missing")
		}
		if stream.Tags != nil {
			d.streams[stream.ID] = cmp.Or(d.streams[stream.ID], &stream)
		}
		stored = append(stored, d.streams[stream.ID])
	}
	return stored, nil
}

func (d *fakeDestination) setFaults(damagedPrefix, refusedPrefix string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.damagedPrefix, d.refusedPrefix = damagedPrefix, refusedPrefix
}

func (d *fakeDestination) OpenStreams(streams []series.Stream) (WriteRunFunc, error) {
	return func(_ context.Context, run series.RunID, times []int64, values []float64) (sender.Ack, error) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.refusedPrefix != "" && strings.HasPrefix(streams[0].Name, d.refusedPrefix) {
			return nil, series.Errorf(series.CodeUnavailable, "the write is refused")
		}
		times, values = slices.Clone(times), slices.Clone(values)
		ack := &fakeAck{done: make(chan struct{}), store: func() {
			for _, stream := range streams {
				d.streams[stream.ID] = cmp.Or(d.streams[stream.ID], &stream)
			}
			for index, value := range values {
				d.storePoint(streams[index%len(streams)].Name, times[index/len(streams)], run, value)
			}
		}}
		if d.pending = append(d.pending, ack); !d.isPaused {
			d.completePending(nil)
		}
		return ack, nil
	}, nil
}

func (d *fakeDestination) storePoint(name string, pointTime int64, run series.RunID, value float64) {
	if d.points[name] == nil {
		d.points[name] = map[int64]map[series.RunID]float64{}
	}
	if d.points[name][pointTime] == nil {
		d.points[name][pointTime] = map[series.RunID]float64{}
	}
	if stored, exists := d.points[name][pointTime][run]; run.IsZero() || exists && math.Float64bits(stored) != math.Float64bits(value) {
		panic(fmt.Sprintf("run %s has the values %v and %v at %d in %s", run, stored, value, pointTime, name))
	}
	d.points[name][pointTime][run] = value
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

// getVersions returns the distinct values of each time, the preferred one first.
func (d *fakeDestination) getVersions(name string) map[int64][]float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	versions := map[int64][]float64{}
	for pointTime, values := range d.points[name] {
		for _, run := range slices.SortedFunc(maps.Keys(values), series.RunID.Compare) {
			if !slices.Contains(versions[pointTime], values[run]) {
				versions[pointTime] = append(versions[pointTime], values[run])
			}
		}
	}
	return versions
}

// getPoints returns the preferred values.
func (d *fakeDestination) getPoints(name string) map[int64]float64 {
	points := map[int64]float64{}
	for pointTime, values := range d.getVersions(name) {
		points[pointTime] = values[0]
	}
	return points
}

// requireFrames waits until the stream has the frames [start, end), and checks that their values are index*scale.
func (d *fakeDestination) requireFrames(t *testing.T, name string, start, end int, scale float64) {
	t.Helper()
	var points map[int64]float64
	waitUntil(t, "the frames of "+name+" are stored", func() bool {
		points = d.getPoints(name)
		for index := start; index < end; index++ {
			if _, exists := points[testframes.GetTime(index)]; !exists {
				return false
			}
		}
		return true
	})
	for index := start; index < end; index++ {
		if actual, exists := points[testframes.GetTime(index)]; !exists || actual != float64(index)*scale {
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
func startCollector(t testing.TB, disk *memfs.Disk, adjust func(*Options), devices ...c37118source.Device) *harness {
	t.Helper()
	spool, err := disk.Open()
	require.NoError(t, err)
	h := &harness{destination: newFakeDestination()}
	options := Options{
		Devices: devices, Store: h.destination, Logger: slog.New(slog.NewTextHandler(&h.log, nil)),
		Spool: spool, SyncDelay: 20 * time.Millisecond, MaxSpoolBytes: 1 << 30, MaxMemoryBytes: 1 << 30,
		BatchInterval: 2 * time.Millisecond, SilenceTimeout: testDeadline, DrainTimeout: 50 * time.Millisecond, Dial: new(net.Dialer).DialContext,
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

func (h *harness) getCount(kind source.Counter) int {
	return int(h.devices.ListReceivers()[0].GetCounters().Get(kind))
}

// tcpDevice is the device's end of TCP connections, which a test drives step by step.
type tcpDevice struct {
	t        testing.TB
	listener net.Listener
	conn     net.Conn
}

// listenTCP returns a device that need not confirm its configuration.
func listenTCP(t testing.TB) (*tcpDevice, c37118source.Device) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return &tcpDevice{t: t, listener: listener}, c37118source.Device{
		Name: "site", IDCode: testframes.IDCode, Address: "tcp://" + listener.Addr().String(),
	}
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
	d.send(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config))
	d.waitForCommand(c37118.CommandStart)
}
